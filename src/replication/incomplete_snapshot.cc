#include "replication/incomplete_snapshot.h"

#include "base/bytes.h"

namespace neurocut::replication {

IncompleteSnapshot::IncompleteSnapshot(wire::AppliedBatchTableSnapshot snapshot)
    : snapshot_(std::move(snapshot)) {
  for (int index = 0; index < snapshot_.pages_size(); ++index) {
    page_indices_[HashBytes(snapshot_.pages(index))] = index;
  }
  for (const uint64_t hash : snapshot_.page_hashes()) {
    if (!page_indices_.contains(hash)) missing_page_hashes_.insert(hash);
  }
}

std::optional<std::string_view> IncompleteSnapshot::FindPage(uint64_t hash) const {
  const auto found = page_indices_.find(hash);
  if (found == page_indices_.end()) return std::nullopt;
  return snapshot_.pages(found->second);
}

bool IncompleteSnapshot::AddPage(std::string_view page) {
  const uint64_t hash = HashBytes(page);
  if (missing_page_hashes_.erase(hash) == 0) return false;
  page_indices_[hash] = snapshot_.pages_size();
  snapshot_.add_pages()->assign(page);
  return true;
}

}  // namespace neurocut::replication
