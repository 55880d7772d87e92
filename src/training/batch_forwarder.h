#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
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

  struct Request {
    Phase phase = Phase::kUnwritten;
    wire::Batch batch;
    size_t byte_count = 0;  // TrainRequest::CountBytes.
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
    uint64_t byte_count = 0;
  };
  using RequestMap = std::map<uint64_t, Request>;

  Status CheckCapacity(const std::string& producer_id) const;
  // Call it before the refused request is answered.
  void LimitProducer(const std::string& producer_id);
  Version GetKnownVersion() const;
  bool AreCommitsStalled();
  TimePoint WriteSegments();
  void ExpireRequests();
  void SubmitBatches();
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
  uint64_t byte_count_ = 0;
  absl::flat_hash_map<std::string, Usage> usages_;  // Of the producers in requests_.
  // A producer that has found the coordinator's backlog full may only replace its answered requests
  // until `limit_end_time_`. Its other batches are refused before they are written to the log.
  absl::flat_hash_map<std::string, size_t> request_limits_;
  TimePoint limit_end_time_ = kDistantPast;
  // Each submit_time other than kDistantFuture, with its request's id. Scanning all requests for
  // each segment took a twelfth of a busy gateway's event loop (journal/one-machine-limits.md).
  std::set<std::pair<TimePoint, uint64_t>> submit_times_;
  std::set<uint64_t> writing_request_ids_;  // Those in Phase::kWriting.
  std::vector<uint64_t> unwritten_request_ids_;
  TimePoint write_time_ = kDistantPast;  // Of the last segment.
  Version outcome_version_;              // The newest that the coordinator has named.
  std::optional<Version> last_known_version_;
  TimePoint version_change_time_ = kDistantPast;  // When last_known_version_ became known.
};

}  // namespace neurocut::training
