#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "runtime/timestamp_clock.h"
#include "scoring/score_dispatcher.h"

namespace neurocut::scoring {

// Moves the work of a gateway whose rounds are slow to faster neighbours, and runs theirs. A round
// costs the gateway a message for each partition, and a delegated pass only one.
//
// The delegating gateway chooses the version and makes the version read, so a neighbour affects
// only the latency. Work that is not answered in time runs locally.
class Delegator {
 public:
  using LocalRunner = std::function<void(const std::shared_ptr<ScoringWork>&)>;

  // `environment` and `versions` must outlive this object. See GetStarDepthFactor.
  Delegator(runtime::Environment& environment, const replication::VersionReader& versions,
            uint32_t depth_factor, LocalRunner run_locally);

  bool HasFasterNeighbour() const { return !faster_neighbours_.empty(); }
  // Runs `work` on a faster neighbour if there is one, and otherwise locally.
  void Submit(const std::shared_ptr<ScoringWork>& work);
  void HandleMessage(NodeId gateway, wire::Envelope& message);
  void ObserveRound(Duration duration);
  TimePoint Advance();

 private:
  struct Report {
    Duration round_duration;
    TimePoint arrival_time;
    wire::Timestamp timestamp;
  };
  struct SentWork {
    NodeId gateway;
    std::weak_ptr<ScoringWork> work;
    replication::VersionSnapshot version;
    TimePoint fallback_time;  // kDistantFuture once it also runs locally.
  };
  struct ReceivedWork {
    NodeId gateway;
    uint64_t id;
    std::shared_ptr<ScoringWork> work;
    TimePoint deadline;
  };

  void HandlePass(NodeId gateway, wire::DelegatedPass& pass);
  void HandleResult(const wire::DelegatedResult& result);
  void SendResult(const ReceivedWork& received);
  void UpdateFasterNeighbours();

  runtime::Environment& environment_;
  const replication::VersionReader& versions_;
  uint32_t depth_factor_;
  LocalRunner run_locally_;
  runtime::TimestampClock clock_{environment_};
  std::vector<NodeId> neighbours_;
  std::vector<NodeId> faster_neighbours_;
  std::map<NodeId, Report> reports_;
  Duration round_duration_{};  // A moving average.
  TimePoint next_report_time_ = kDistantPast;
  TimePoint next_local_time_ = kDistantPast;
  std::map<uint64_t, SentWork> sent_work_;  // By id.
  std::vector<ReceivedWork> received_work_;
};

}  // namespace neurocut::scoring
