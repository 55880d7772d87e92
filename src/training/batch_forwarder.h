#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "replication/coordinator_locator.h"
#include "replication/version_reader.h"
#include "runtime/environment.h"
#include "runtime/gateway_service.h"
#include "training/segment_writer.h"

namespace neurocut::training {

// Writes training batches to the log, and then submits their headers to the coordinator, and again
// to each new one, until they are answered.
class BatchForwarder {
 public:
  // The arguments must outlive this object.
  BatchForwarder(runtime::Environment& environment, const replication::CoordinatorLocator& locator,
                 const replication::VersionReader& versions)
      : environment_(environment),
        locator_(locator),
        versions_(versions),
        segments_(environment),
        next_request_id_(environment.DrawRandomBits() >> 1) {}

  void Train(runtime::TrainRequest request, runtime::ReplyHandler<runtime::TrainReply> on_reply);
  void HandleSegmentStored(NodeId controller, const wire::SegmentId& id);
  void HandleOutcomes(const wire::Outcomes& outcomes);
  // Submits every open batch again, because the coordinator or the link to it has changed.
  void ResubmitAll();
  // Submissions go to `relay`, if it is set, instead of the coordinator.
  void set_relay(std::optional<NodeId> relay) { relay_ = relay; }
  // Whether a batch has waited for several steps, or has lately found the backlog full.
  bool HasBacklog() const;
  TimePoint Advance();

 private:
  enum class Phase { kUnwritten, kWriting, kDurable };

  // Large batches have a queue of their own, so that they delay no other producer's small ones.
  struct WriteQueue {
    // The requests in Phase::kUnwritten, as virtual finish times and ids. So all producers get the
    // same rate of busy links.
    std::set<std::pair<uint64_t, uint64_t>> entries;
    uint64_t virtual_time = 0;  // In bytes.
    uint64_t unwritten_byte_count = 0;
    std::weak_ptr<const wire::Envelope> last_message;
    TimePoint blocked_since = kDistantFuture;  // Since then, each write has left requests behind.
    uint64_t byte_count = 0;                   // Of its requests in all phases.
  };
  struct Request {
    Phase phase = Phase::kDurable;  // Only SetPhase changes it. No index has this phase.
    WriteQueue* queue = nullptr;
    uint64_t virtual_finish_time = 0;
    wire::Batch batch;                              // Until the first write.
    std::shared_ptr<const wire::Envelope> segment;  // Has the batch from then on.
    size_t byte_count = 0;                          // About what the batch adds to a segment.
    wire::Submission submission;
    runtime::ReplyHandler<runtime::TrainReply> on_reply;
    TimePoint deadline;
    TimePoint submit_time = kDistantFuture;  // Of the next submission, or rewrite.
    // Submissions that have had no answer. Any of them may still be applied.
    uint32_t open_submission_count = 0;
    // Multiplies its segment's lifetime, since steps may commit faster than a large write
    // completes.
    uint32_t lifetime_scale = 1;
  };
  // Of one producer's requests.
  struct Usage {
    size_t request_count = 0;
    // In small_queue_ and large_queue_.
    std::array<uint64_t, 2> byte_counts{};
    std::array<uint64_t, 2> virtual_finish_times{};
    size_t unwritten_small_queue_count = 0;
    size_t unstored_large_queue_count = 0;  // Before Phase::kDurable.
  };
  // A slow link may need several timeouts for a large batch. So its write goes on, for a resend.
  struct TimedOutWrite {
    wire::Submission submission;
    bool is_stored = false;
  };
  // The newest write of large_queue_.
  struct LargeWrite {
    std::weak_ptr<const wire::Envelope> last_message;
    uint64_t byte_count = 1;
    Version start_version;
    uint64_t version_count = 0;  // The versions that have committed while the links sent it.
  };
  using RequestMap = std::map<uint64_t, Request>;

  WriteQueue& ChooseQueue(const std::string& producer_id, size_t byte_count);
  bool IsOverloaded(const WriteQueue& queue) const;
  Status CheckCapacity(const runtime::TrainRequest& request, size_t byte_count,
                       const WriteQueue& queue) const;
  void SetPhase(Request& request, Phase phase);
  // Call it before the refused request is answered.
  void LimitProducer(const std::string& producer_id);
  Version GetKnownVersion() const;
  bool AreCommitsStalled();
  TimePoint WriteSegments();
  // Writes the first requests of `queue`, unless its links are busy.
  void WriteQueuedBatches(WriteQueue& queue);
  void WriteSegment(std::span<Request* const> requests);
  // The lifetime scale for a write of `byte_count` bytes at the rate of large_write_.
  uint32_t EstimateLifetimeScale(uint64_t byte_count) const;
  void MeasureLargeWrite();
  void ExpireRequests();
  void DropTimedOutWrite();
  // Has no effect unless timed_out_write_ has the same batch.
  void ResumeTimedOutWrite(Request& request);
  void SubmitBatches();
  void ScheduleRewrite(Request& request);
  void Rewrite(Request& request);
  void HandleOutcome(const wire::Outcome& outcome, std::optional<Version> last_rollback_version);
  void ScheduleSubmission(Request& request, TimePoint time);
  void Answer(RequestMap::iterator request, StatusOr<runtime::TrainReply> reply);

  runtime::Environment& environment_;
  const replication::CoordinatorLocator& locator_;
  const replication::VersionReader& versions_;
  std::optional<NodeId> relay_;
  SegmentWriter segments_;
  uint64_t next_request_id_;
  RequestMap requests_;  // By id, and so by age.
  WriteQueue small_queue_;
  WriteQueue large_queue_;
  std::optional<TimedOutWrite> timed_out_write_;
  LargeWrite large_write_;
  size_t writing_large_queue_count_ = 0;            // Requests of large_queue_ in Phase::kWriting.
  absl::flat_hash_map<std::string, Usage> usages_;  // Of the producers in requests_.
  // A producer that has found the coordinator's backlog full may only replace its answered requests
  // until `limit_end_time_`. Its other batches are refused before they are written to the log.
  absl::flat_hash_map<std::string, size_t> request_limits_;
  TimePoint limit_end_time_ = kDistantPast;
  // Each submit_time other than kDistantFuture, with its request's id. Scanning all requests for
  // each segment took a twelfth of a busy gateway's event loop (journal/one-machine-limits.md).
  std::set<std::pair<TimePoint, uint64_t>> submit_times_;
  std::set<uint64_t> writing_request_ids_;  // Those in Phase::kWriting.
  TimePoint write_time_ = kDistantPast;     // Of the last segment.
  Version outcome_version_;                 // The newest that the coordinator has named.
  std::optional<Version> last_known_version_;
  TimePoint version_change_time_ = kDistantPast;  // When last_known_version_ became known.
  uint64_t written_byte_count_ = 0;               // Since then.
};

}  // namespace neurocut::training
