// What the neurocut cluster records about a stream, in the producers "kafka:NAME:...".
//
//   kafka::any                   Exists once any stream may have sent rows.
//   kafka:NAME:options           Its metadata are the StreamOptions. Each change takes a sequence.
//   kafka:NAME                   Its metadata identifies the broker cluster.
//   kafka:NAME:unused            Has the sequence 0 if the stream began with this record, and the
//                                sequence 1 from just before its first batch with rows.
//   kafka:NAME:P:start           Claims the offsets that were deleted before the stream began.
//   kafka:NAME:P:skipped         Claims the offsets that --skip-offsets and --skip-undone have
//                                skipped, so that no replay learns them. Through
//                                unless_claimed_by, an offset is either learned or recorded here.
//   kafka:NAME:P:first           Its metadata identifies the partition by an early message.
//   kafka:NAME:labels:P:first    The same for a partition of the labels topic.
//   kafka:NAME:labels:T:P:first  The same with --labels-complete-from, whose Unix time is T.
//   kafka:NAME:P                 Generation 0: the offsets are its sequences. Its metadata is the
//                                ReadMark of its highest batch, followed by the first
//                                kMaxStoredWeightFieldBytes of that batch's weight field, if any.
//                                Through previous_metadata, no mark passes another client's claim.
//   kafka:NAME:P:G               Generation G: offsets that rollbacks have undone in all before it.
//                                A pause of generation 0 applies to it too.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "runtime/producer_metadata.h"
#include "tools/client/blocking_client.h"
#include "tools/file_training/cluster_queries.h"
#include "tools/ingest/read_mark.h"
#include "tools/ingest/stream_options.h"

namespace neurocut::tools::ingest {

inline constexpr size_t kMaxStoredWeightFieldBytes =
    runtime::kMaxProducerMetadataBytes - sizeof(ReadMark);

// The error name of MakeRecreatedError for the labels topic. Its receiver adds the advice.
inline constexpr std::string_view kLabelsTopicReplaced = "labels_topic_replaced";

// Consecutive offsets that the model lacks.
struct Segment {
  OffsetRange offsets;
  uint32_t generation = 0;  // The first that has not used them. Above 0 after a rollback.
  bool is_skipped = false;

  bool operator==(const Segment&) const = default;
  // Undone offsets are learned first.
  std::pair<bool, int64_t> GetOrder() const { return {generation == 0, offsets.begin}; }
};

struct PartitionPlan {
  bool HasUndoneOffsets() const { return segments.front().generation > 0; }

  uint64_t version = 0;            // The plan holds until a rollback has a higher version.
  std::vector<Segment> segments;   // In order. The last is unbounded.
  OffsetRanges uncertain_offsets;  // Undone ones that the model may still have.
};

// Returns the offsets from `start_offset` on that no generation holds. `generations` must end with
// one that has no undone offsets. A rollback does not undo `skipped_offsets`.
PartitionPlan PlanPartition(int64_t start_offset,
                            const std::vector<ProducerDescription>& generations,
                            const OffsetRanges& skipped_offsets = {});

// Errors are transient if IsTransient says so. Not thread-safe.
class StreamRecord {
 public:
  // The arguments must outlive this object.
  StreamRecord(const IngestOptions& options, BlockingClient& client, BrokerQueries& brokers)
      : options_(options), client_(client), brokers_(brokers) {}

  // Records a new stream. For a known one, fails if the brokers belong to another cluster. It
  // includes CheckOptions.
  Status CheckBrokerCluster();
  // Stores the options of a new stream, but fails if that stream may repeat learned rows. For a
  // known one, fails if the stored options differ, unless a first call is entitled to change them.
  // That call also stores any --start-time.
  Status CheckOptions();
  // Rows before it are skipped. Requires a successful CheckOptions.
  int64_t GetStartTime() const { return options_.start_time.value_or(stored_options_->start_time); }
  // Whether that is a stored time, and rows may have been learned under an earlier one.
  bool HasUncertainStartTime() const { return !options_.start_time && has_changed_options_; }
  // Whether a rollback that the options do not decide has undone offsets of any partition.
  StatusOr<bool> FetchHasUndecidedRollback();
  // Fails if a partition was last learned with a weight field, and the options have neither one nor
  // omits_weight_field.
  Status CheckWeightField();
  // A stream that exists but has no applied offsets needs the evidence that a new one needs.
  Status CheckUnusedStream();
  // Call it before a batch with rows is sent. A file may have been trained since the stream began,
  // so its first rows need that evidence too. Requires a successful CheckOptions.
  Status CheckFirstRows();
  // Fails if `partition` is not the one that the stream began with. Returns false if it has had no
  // message to identify it by.
  StatusOr<bool> CheckPartitionIdentity(const TopicPartition& partition);
  // Both fail if the partition's offsets that were read now have other messages.
  Status CheckLearnedMessages(int32_t partition_index);
  Status CheckReadMark(const TopicPartition& partition, const ReadMark& mark, int64_t end_offset);
  StatusOr<PartitionPlan> FetchPlan(int32_t partition_index);
  // Call it before `segment` is claimed. It fails transiently if another process has claimed some
  // of it, or after a rollback above `no_rollback_after`.
  Status RecordSkippedOffsets(int32_t partition_index, const Segment& segment,
                              uint64_t no_rollback_after);

  // Whether batches should have previous_metadata and unless_claimed_by, which need cluster
  // version 5.
  bool UsesConditions(TimePoint now) const { return now >= condition_retry_time_; }
  // Returns whether `error` is a refusal of those keys. They are then omitted for some time.
  bool HandleUnsupportedConditions(const Status& error);

  std::string GetProducerId(int32_t partition_index, uint32_t generation) const;
  std::string GetSkipProducerId(int32_t partition_index) const {
    return GetProducerId(partition_index, 0) + ":skipped";
  }
  Status MakeRecreatedError(const TopicPartition& partition, std::string_view evidence) const;

 private:
  Status CheckRowsAreNew();
  std::string GetUnusedProducerId() const { return "kafka:" + options_.stream_name + ":unused"; }
  StatusOr<ProducerDescription> FetchProducer(const std::string& producer_id);
  // Creates the producer with a batch without rows, unless it exists.
  Status CreateProducer(const std::string& producer_id, int64_t last_sequence,
                        std::string_view metadata) {
    return ClaimSequences(producer_id, 0, last_sequence, metadata);
  }
  // Sends a batch without rows, which changes nothing if one of the sequences is applied.
  // `conditions` are further members of its JSON object, each after a comma.
  Status ClaimSequences(const std::string& producer_id, int64_t first_sequence,
                        int64_t last_sequence, std::string_view metadata,
                        std::string_view conditions = "");

  const IngestOptions& options_;
  BlockingClient& client_;
  BrokerQueries& brokers_;
  std::optional<StreamOptions> stored_options_;  // Set by a successful CheckOptions.
  bool has_changed_options_ = false;
  bool has_checked_first_rows_ = false;
  uint64_t checked_rollback_version_ = 0;  // It has left no undone offsets.
  TimePoint condition_retry_time_ = kDistantPast;
};

// Whether the same action may succeed later, with no change of this process's options.
bool IsTransient(const Status& error);

}  // namespace neurocut::tools::ingest
