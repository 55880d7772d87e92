// What earlier runs have done with the same bytes as a file, or with their start.
//
// Each run that sends rows of a file creates one producer. Its id follows from the file's first row
// and a counter, so a copy or a longer file finds it too. Its metadata is a RunRecord, and its
// sequences are the offsets, in the order of sending, of the rows that it has sent or skipped.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tools/client/blocking_client.h"
#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

// Stored as it is (docs/disk-formats.md), but in kFormat without order_hash.
struct RunRecord {
  static constexpr uint32_t kFormat = 5;
  // With order_hash. A release that would misread the sequences ignores such a record.
  static constexpr uint32_t kSortedFormat = 6;

  static std::optional<RunRecord> Parse(std::string_view bytes);
  std::string Serialize() const;

  uint32_t format = kFormat;
  uint8_t is_shuffled = 0;
  uint8_t relies_on_statement = 0;  // Some rows of the command were new only by a statement.
  // The command skipped no row because of an id or a statement. So each row that it has not sent
  // was new at searched_version.
  uint16_t has_only_new_rows = 0;
  uint64_t row_count = 0;
  uint64_t prefix_hash = 0;  // RowSpool::GetPrefixHash of row_count.
  uint64_t name_hash = 0;
  uint64_t command = 0;  // As in wire::FileRows.
  uint64_t searched_version = 0;
  uint64_t order_hash = 0;  // Of ListSendOrder, if the run has sorted the rows by time.
};
static_assert(sizeof(RunRecord) == 56);

struct SourceHistory {
  std::vector<bool> handled_rows;  // By index in the file: an earlier run has sent or skipped it.
  // The model has an unknown part of a run: the cluster no longer knows what a rollback has undone,
  // or the run was sorted by another time column.
  bool has_unknown_rows = false;
  // The model has rows of a longer file with the same name and first row.
  bool has_longer_run = false;
  // The newest run of this source that the model has. Absent with has_unknown_rows.
  std::optional<RunRecord> last_run;
  std::string last_producer_id;
  uint64_t next_run_index = 0;
  // The model may have rows of this source that are not handled_rows.
  bool has_other_rows = false;
  // A file of another name, of which the model has rows, equals the start of this one.
  bool has_similar_prefix = false;
  // The most rows at the file's start that equal a wholly learned file of another name.
  uint64_t similar_prefix_row_count = 0;
};

// The wire::FileRows::source of `file`.
uint64_t ComputeSourceHash(const RowSpool& spool, const SpooledFile& file);
std::string FormatProducerId(uint64_t source_hash, uint64_t run_index);

// Whether the first record.row_count rows of `file` are those of `record`.
bool StartsWithRows(const RowSpool& spool, const SpooledFile& file, const RunRecord& record);

StatusOr<SourceHistory> FetchSourceHistory(BlockingClient& client, const RowSpool& spool,
                                           const SpooledFile& file, uint64_t name_hash);

// Makes `record` that of a run that sorts its rows by `times`, unless they ascend already.
void SetTimeOrder(std::span<const EventTime> times, RunRecord& record);

// For each offset, the index in the file of the row that a run sends there. `times` are the file's,
// and only a sorted run needs them. Later runs decode the sequences of earlier ones with this, so
// it must never change.
std::vector<uint64_t> ListSendOrder(const RunRecord& record, std::span<const EventTime> times = {});

}  // namespace neurocut::tools
