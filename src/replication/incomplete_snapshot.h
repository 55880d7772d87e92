#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "replication/lineage.h"
#include "wire/log.pb.h"

namespace neurocut::replication {

// A stored snapshot of the applied batch table that lacks some of its pages. Every controller may
// have one, so each offers the others its intact pages.
class IncompleteSnapshot {
 public:
  explicit IncompleteSnapshot(wire::AppliedBatchTableSnapshot snapshot);

  uint64_t version() const { return snapshot_.version(); }
  const Lineage& lineage() const { return snapshot_.lineage(); }
  const std::set<uint64_t>& missing_page_hashes() const { return missing_page_hashes_; }
  std::optional<std::string_view> FindPage(uint64_t hash) const;

  // Returns whether `page` was missing.
  bool AddPage(std::string_view page);
  wire::AppliedBatchTableSnapshot TakeSnapshot() && { return std::move(snapshot_); }

 private:
  wire::AppliedBatchTableSnapshot snapshot_;
  std::map<uint64_t, int> page_indices_;  // By hash.
  std::set<uint64_t> missing_page_hashes_;
};

}  // namespace neurocut::replication
