#include "tools/file_training/source_history.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <set>

#include "base/bytes.h"
#include "base/random.h"
#include "tools/file_training/cluster_queries.h"

namespace neurocut::tools {
namespace {

constexpr size_t kMaxPipelinedQueries = 256;

// Returns the producers of `source_hash` up to the first unused id.
StatusOr<std::vector<ProducerDescription>> FetchRuns(BlockingClient& client, uint64_t source_hash) {
  std::vector<ProducerDescription> runs;
  while (true) {
    std::vector<std::string> ids(std::min(runs.size() + 1, kMaxPipelinedQueries));
    for (size_t index = 0; index < ids.size(); ++index) {
      ids[index] = FormatProducerId(source_hash, runs.size() + index);
    }
    ASSIGN_OR_RETURN(std::vector<ProducerDescription> producers, FetchProducers(client, ids));
    for (ProducerDescription& producer : producers) {
      if (producer.ranges.empty()) return runs;
      runs.push_back(std::move(producer));
    }
  }
}

size_t GetRecordSize(uint32_t format) {
  return format == RunRecord::kSortedFormat ? sizeof(RunRecord) : offsetof(RunRecord, order_hash);
}

uint64_t HashOrder(const std::vector<uint64_t>& order) { return HashBytes(ViewBytes(order)); }

bool IsComplete(const ProducerDescription& producer, const RunRecord& record) {
  return producer.undone_ranges.empty() && producer.possibly_undone_ranges.empty() &&
         producer.ranges.front().first == 0 && producer.ranges.front().last >= record.row_count - 1;
}

// Marks the rows whose sequences the model certainly has. Returns whether it lacks all others.
bool MarkHandledRows(const ProducerDescription& producer, const RunRecord& record,
                     std::span<const EventTime> times, std::vector<bool>& handled_rows) {
  if (IsComplete(producer, record)) {
    std::fill_n(handled_rows.begin(), record.row_count, true);
    return true;
  }
  const std::vector<uint64_t> order = ListSendOrder(record, times);
  if (record.format == RunRecord::kSortedFormat && HashOrder(order) != record.order_hash)
    return false;
  std::vector<bool> offsets(record.row_count);
  const auto fill_offsets = [&offsets](std::span<const ProducerDescription::Range> ranges,
                                       bool value) {
    for (const auto [first, last] : ranges) {
      for (uint64_t offset = first; offset <= last && offset < offsets.size(); ++offset) {
        offsets[offset] = value;
      }
    }
  };
  fill_offsets(producer.ranges, true);
  fill_offsets(producer.undone_ranges, false);
  fill_offsets(producer.possibly_undone_ranges, false);
  for (uint64_t offset = 0; offset < order.size(); ++offset) {
    if (offsets[offset]) handled_rows[order[offset]] = true;
  }
  return producer.possibly_undone_ranges.empty();
}

}  // namespace

std::optional<RunRecord> RunRecord::Parse(std::string_view bytes) {
  std::string padded_bytes(bytes);
  padded_bytes.resize(sizeof(RunRecord));
  const auto record = ByteReader(padded_bytes).ReadValue<RunRecord>();
  const bool is_valid = (record.format == kFormat || record.format == kSortedFormat) &&
                        bytes.size() == GetRecordSize(record.format) && record.row_count > 0;
  return is_valid ? std::optional(record) : std::nullopt;
}

std::string RunRecord::Serialize() const {
  return std::string(ViewBytes(std::array{*this}).substr(0, GetRecordSize(format)));
}

uint64_t ComputeSourceHash(const RowSpool& spool, const SpooledFile& file) {
  return spool.GetPrefixHash(file, /*row_count=*/1) | 1;
}

std::string FormatProducerId(uint64_t source_hash, uint64_t run_index) {
  return fmt::format("file-{:016x}-{}", source_hash, run_index);
}

bool StartsWithRows(const RowSpool& spool, const SpooledFile& file, const RunRecord& record) {
  return record.row_count <= file.row_count() &&
         spool.GetPrefixHash(file, record.row_count) == record.prefix_hash;
}

StatusOr<SourceHistory> FetchSourceHistory(BlockingClient& client, const RowSpool& spool,
                                           const SpooledFile& file, uint64_t name_hash) {
  const uint64_t source_hash = ComputeSourceHash(spool, file);
  ASSIGN_OR_RETURN(const std::vector<ProducerDescription> runs, FetchRuns(client, source_hash));
  SourceHistory history{.handled_rows = std::vector<bool>(file.row_count()),
                        .next_run_index = runs.size()};
  std::set<uint64_t> name_hashes = {name_hash};  // A copy takes over the history of its original.
  uint64_t complete_row_count = 0;               // Of the newest complete run.
  for (size_t index = runs.size(); index-- > 0;) {
    const ProducerDescription& producer = runs[index];
    const std::optional<RunRecord> record = RunRecord::Parse(producer.metadata);
    const bool is_prefix = record && StartsWithRows(spool, file, *record);
    history.has_other_rows |= !is_prefix && !producer.is_wholly_undone;
    // A run skips what earlier runs have handled, so its sequences include those rows.
    if (complete_row_count != 0) {
      history.has_other_rows |=
          is_prefix && record->row_count > complete_row_count && !producer.is_wholly_undone;
      continue;
    }
    history.has_longer_run |= record && record->name_hash == name_hash &&
                              record->row_count > file.row_count() && !producer.is_wholly_undone;
    if (!is_prefix) continue;
    // Different events can have equal rows, so a short file may start an unrelated one.
    if (record->row_count < file.row_count() && !name_hashes.contains(record->name_hash)) {
      history.has_similar_prefix |= !producer.is_wholly_undone;
      if (IsComplete(producer, *record)) {
        history.similar_prefix_row_count =
            std::max(history.similar_prefix_row_count, record->row_count);
      }
      continue;
    }
    name_hashes.insert(record->name_hash);
    if (producer.is_wholly_undone) continue;
    if (!history.last_run) {
      history.last_run = record;
      history.last_producer_id = FormatProducerId(source_hash, index);
    }
    history.has_unknown_rows |=
        !MarkHandledRows(producer, *record, spool.GetTimes(file), history.handled_rows);
    if (IsComplete(producer, *record)) complete_row_count = record->row_count;
  }
  history.has_other_rows |= history.has_unknown_rows || history.has_similar_prefix;
  if (history.has_unknown_rows) history.last_run.reset();
  return history;
}

void SetTimeOrder(std::span<const EventTime> times, RunRecord& record) {
  if (std::ranges::is_sorted(times, {}, &EventTime::first)) return;
  record.format = RunRecord::kSortedFormat;
  record.order_hash = HashOrder(ListSendOrder(record, times));
}

std::vector<uint64_t> ListSendOrder(const RunRecord& record, std::span<const EventTime> times) {
  // Rows with equal times are shuffled, because such a file may be sorted by label.
  const bool is_sorted = record.format == RunRecord::kSortedFormat && !times.empty();
  std::vector<uint64_t> indices(record.row_count);
  Random random(1);
  for (uint64_t index = 0; index < record.row_count; ++index) {
    indices[index] = index;
    if (record.is_shuffled != 0 || is_sorted)
      std::swap(indices[index], indices[random.DrawBelow(index + 1)]);
  }
  if (is_sorted) {
    std::ranges::stable_sort(indices, {}, [times](uint64_t index) { return times[index].first; });
  }
  return indices;
}

}  // namespace neurocut::tools
