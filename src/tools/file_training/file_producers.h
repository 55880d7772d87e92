// How the rows of a file map to producers (journal/file-producer-ids.md).
//
// A part is a run of consecutive rows with one producer. The producer's id follows from the part
// before it and from its own first row, so a longer file finds it too. Its metadata says where the
// part ends, and has the hash of the rows up to there.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash128.h"
#include "tools/client/blocking_client.h"
#include "tools/file_training/row_spool.h"

namespace neurocut::tools {

inline constexpr uint32_t kDefaultBatchRows = 100;
inline constexpr std::string_view kDerivedIdPrefix = "file-";
// From the probe whose key has all rows on, only another program can have taken the id.
inline constexpr int kMaxProbeCount = 48;

// The reply to GET /v1/producers/ID.
struct ProducerDescription {
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
  };
  enum class UndoneBatches { kNone, kSome, kAll };  // By rollbacks. kSome also stands for unknown.

  bool is_used() const { return !ranges.empty(); }
  bool HasApplied(Range sequences) const;

  uint64_t version = 0;
  std::vector<Range> ranges;
  std::string metadata;  // Bytes; empty if absent.
  UndoneBatches undone_batches = UndoneBatches::kNone;
  bool may_have_unrecorded_rollback = false;
  bool has_unknown_versions = false;  // That is why undone_batches is kSome.
};

StatusOr<ProducerDescription> FetchProducer(BlockingClient& client, const std::string& producer_id);
// Pipelines the queries.
StatusOr<std::vector<ProducerDescription>> FetchProducers(
    BlockingClient& client, std::span<const std::string> producer_ids);

// The sequences of a part record its batch size, so that a later run can cut the file at the same
// rows. They start at 0 for the default size, and at batch_rows * 2^32 for any other.
uint64_t GetFirstSequence(uint32_t batch_rows);

struct FilePart {
  // These require a used producer.
  uint32_t GetBatchRows() const;
  // Whether all applied sequences belong to the part's batches.
  bool OwnsAllSequences() const;
  bool IsComplete() const;
  std::vector<RowInterval> ListAppliedRows() const;

  std::string producer_id;
  RowInterval rows;
  bool is_shuffled = false;
  ProducerDescription producer;
  uint64_t previous_part_tag = 0;  // Set only for an appended part that this run starts.
};

std::string FormatDerivedId(Hash128 hash);

// Different files can start alike, so a file's first part has a series of candidate ids, and takes
// the first that is unused or its own. The id of `probe_index` depends on the part's first
// 2^probe_index rows. `previous_part_id` is empty for the first part.
std::string ComputePartId(const RowSpool& spool, std::string_view previous_part_id,
                          uint64_t first_row_index, int probe_index);

// Stored as it is. The hashes are of the rows from the file's first on.
struct PartMetadata {
  static StatusOr<PartMetadata> Create(RowSpool& spool, RowInterval rows, bool is_shuffled);
  static std::optional<PartMetadata> Parse(std::string_view bytes);

  RowInterval rows;
  RowHashes hashes;
  OtherColumnHashes other_columns;
  uint32_t second_row_hash = 0;  // Of the part; 0 if it has one row.
  uint32_t is_shuffled = 0;
  uint64_t unlabeled_hash = 0;  // Of the part's own rows, without their labels.
};
static_assert(sizeof(PartMetadata) == 64);

// The order in which a shuffled part sends its rows. A later run completes the part in the same
// order, so this must never change.
std::vector<uint64_t> MakePartPermutation(uint64_t row_count);

// The order in which a part sends its rows. Immutable, and so thread-safe.
class SendOrder {
 public:
  explicit SendOrder(const FilePart& part)
      : first_row_index_(part.rows.begin),
        permutation_(MakePartPermutation(part.is_shuffled ? part.rows.size() : 0)) {}

  uint64_t GetRowIndex(uint64_t offset) const {
    return first_row_index_ + (permutation_.empty() ? offset : permutation_[offset]);
  }

 private:
  uint64_t first_row_index_;
  std::vector<uint64_t> permutation_;
};

}  // namespace neurocut::tools
