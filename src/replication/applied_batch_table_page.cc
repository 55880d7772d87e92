#include "replication/applied_batch_table_page.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"

namespace neurocut::replication {
namespace {

// Part of the disk format.
struct Entry {
  Hash128 id_hash;
  uint32_t state_offset = 0;  // From the start of the page.
  uint32_t state_size = 0;
};
static_assert(sizeof(Entry) == 24);

uint64_t ReadEntryCount(std::string_view page) { return ByteReader(page).ReadValue<uint64_t>(); }

size_t GetEntryOffset(size_t index) { return sizeof(uint64_t) + index * sizeof(Entry); }

// `page` must be long enough for its count of entries.
auto ViewEntries(std::string_view page) {
  return std::views::iota(uint32_t{0}, static_cast<uint32_t>(ReadEntryCount(page))) |
         std::views::transform([page](uint32_t index) {
           return ByteReader(page.substr(GetEntryOffset(index))).ReadValue<Entry>();
         });
}

std::string EncodePage(std::vector<ArchivedProducer> producers) {
  std::ranges::sort(producers, {}, &ArchivedProducer::id_hash);
  std::string page;
  AppendValue(page, uint64_t{producers.size()});
  size_t offset = GetEntryOffset(producers.size());
  for (const auto& [id_hash, state] : producers) {
    AppendValue(page,
                Entry{id_hash, static_cast<uint32_t>(offset), static_cast<uint32_t>(state.size())});
    offset += state.size();
  }
  for (const ArchivedProducer& producer : producers) page += producer.state;
  page.shrink_to_fit();
  return page;
}

}  // namespace

AppliedBatchTablePage::AppliedBatchTablePage(std::vector<ArchivedProducer> producers)
    : AppliedBatchTablePage(EncodePage(std::move(producers))) {}

AppliedBatchTablePage::AppliedBatchTablePage(std::span<const RowGroup> groups,
                                             std::span<const runtime::RowKey> keys)
    : AppliedBatchTablePage(EncodeRowKeyPage(groups, keys)) {}

AppliedBatchTablePage::AppliedBatchTablePage(std::string bytes)
    : bytes_(std::move(bytes)), hash_(HashBytes(bytes_)) {
  for (const Entry entry : ViewEntries(bytes_)) filter_[entry.id_hash.low % kFilterBits] = true;
  const std::optional<RowKeyPageView> view = RowKeyPageView::Parse(bytes_);
  if (!view) return;
  for (size_t index = 0; index < view->group_count(); ++index) {
    const RowGroup group = view->GetGroup(index);
    AddToSummaries(group, run_summaries_);
    last_version_ = group.last_version;
  }
  for (size_t index = 0; index < view->key_count(); ++index) {
    filter_[GetFilterIndex(view->GetKey(index).id)] = true;
  }
}

StatusOr<std::shared_ptr<const AppliedBatchTablePage>> AppliedBatchTablePage::FromBytes(
    std::string_view bytes) {
  const uint64_t count = ReadEntryCount(bytes);
  if (count > kProducersPerPage || bytes.size() < GetEntryOffset(count) ||
      std::ranges::any_of(ViewEntries(bytes), [bytes](const Entry& entry) {
        return uint64_t{entry.state_offset} + entry.state_size > bytes.size();
      })) {
    return MakeError(StatusCode::kDataLoss,
                     "a page of archived producers has the invalid size of {} bytes", bytes.size());
  }
  return std::make_shared<const AppliedBatchTablePage>(AppliedBatchTablePage(std::string(bytes)));
}

std::optional<wire::ProducerState> AppliedBatchTablePage::FindProducer(Hash128 id_hash) const {
  if (has_row_keys() || !filter_[id_hash.low % kFilterBits]) return std::nullopt;
  const auto entries = ViewEntries(bytes_);
  const auto found = std::ranges::partition_point(
      entries, [id_hash](const Entry& entry) { return entry.id_hash < id_hash; });
  if (found == entries.end() || (*found).id_hash != id_hash) return std::nullopt;
  const Entry entry = *found;
  wire::ProducerState state;
  // The page's hash has been checked. Reporting no producer could apply its batches again.
  NEUROCUT_CHECK(state.ParseFromString(bytes_.substr(entry.state_offset, entry.state_size)));
  return state;
}

}  // namespace neurocut::replication
