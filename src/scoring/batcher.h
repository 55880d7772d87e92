#pragma once
#include "base/knob_trace.h"

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <optional>
#include <stop_token>
#include <vector>

#include "scoring/micro_batch.h"
#include "scoring/usual_value.h"

namespace neurocut::scoring {

// A gateway's scoring requests, from admission to reply (docs/protocol.md). It collects them into
// micro-batches, and decides when the passes of those start. Sizes are in standard rows.
//
// Large requests, and those whose rows may be very costly, form the bulk class. It has its own
// admission and passes, and gets only as much work in flight as leaves live requests on time.
// A request that is pipelined behind one of them is bulk too. Its reply cannot be written earlier,
// and would have too old a version by then.
class Batcher {
 public:
  // The arguments must outlive this object.
  Batcher(runtime::Environment& environment, replication::VersionReader& versions,
          const PartitionMonitor& partitions, dataflow::Router& router);

  replication::VersionReader& versions() { return versions_; }

  void Score(runtime::ScoreRequest request, runtime::ReplyHandler<runtime::ScoreReply> on_reply);
  TimePoint last_cut_time() const { return live_.cut_time; }
  bool IsBulk(const runtime::ScoreRequest& request) const;
  // The median of live passes. Absent before the first.
  std::optional<Duration> GetPassDuration() const {
    if (Knob("q", 0) && live_.context.median_pass_duration.value()) return live_.context.mean_pass_duration;
    return live_.context.median_pass_duration.value();
  }
  bool is_overloaded() const { return live_.context.admission.is_overloaded(); }
  // VersionReader::Advance and Router::Advance must follow.
  TimePoint Advance();

 private:
  struct ClassQueue {
    double GetFullBatchSize() const;

    BatchContext context;
    const double max_batch_size;
    std::vector<PendingScore> waiting;  // For the next cut.
    double waiting_size = 0;
    TimePoint cut_time = kDistantPast;
    std::list<MicroBatch> batches;  // In the order in which their passes start.
  };

  bool IsCostly(const runtime::ScoreRequest& request) const;
  // Keeps `request` in costly_pipelines_ until it is answered.
  void TrackCostlyRequest(PendingScore& request);
  ClassQueue& ChooseQueue(const runtime::ScoreRequest& request, TimePoint now);
  // With `is_in_burst`, `request` counts as costly whatever its rows.
  void AdmitRequest(PendingScore request, TimePoint now, bool is_in_burst = false);
  // Returns when to call it again.
  TimePoint AdvanceDeferredRequests(TimePoint now);
  void AdvanceQueue(ClassQueue& queue, TimePoint now);
  // Returns whether it has started one.
  bool StartBulkPass(TimePoint now);
  // The limit on the size of the passes in flight.
  uint64_t GetWindow(const ClassQueue& queue, bool is_dominant = false) const;
  void StartLivePasses();
  TimePoint GetNextCutTime(const ClassQueue& queue) const;
  void CutMicroBatches(ClassQueue& queue, TimePoint now);
  void RemoveFinishedBatches(ClassQueue& queue, TimePoint now);

  runtime::Environment& environment_;
  const runtime::Tuning& tuning_ = environment_.tuning();
  replication::VersionReader& versions_;
  const double interval_factor_;  // Scales the time between cuts. At most 1.
  const uint32_t max_live_pass_size_ =
      tuning_.scoring.GetMaxLivePassSize(environment_.topology().partition_count);
  ClassQueue live_;
  ClassQueue bulk_;
  double bulk_window_ = tuning_.scoring.max_live_request_size;  // While there is live traffic.
  TimePoint backoff_time_ = kDistantPast;
  UsualValue usual_input_magnitude_;
  UsualValue usual_row_bytes_;
  // By connection id: the `cancellation` of each costly request in flight, which names its
  // pipeline.
  absl::flat_hash_map<uint64_t, std::vector<std::stop_token>> costly_pipelines_;

  // These wait for their min_version, and hold no admission ticket.
  std::vector<PendingScore> deferred_;
  std::optional<replication::ReadId> poll_read_id_;
  TimePoint next_poll_time_ = kDistantPast;
};

}  // namespace neurocut::scoring
