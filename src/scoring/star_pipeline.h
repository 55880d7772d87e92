#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "dataflow/routing.h"
#include "scoring/delegator.h"
#include "scoring/latency_window.h"
#include "scoring/server_selector.h"
#include "scoring/star_pass.h"

namespace neurocut::scoring {

// What the pipelines of a gateway share.
struct StarContext {
  runtime::Environment& environment;
  const model::ModelSettings& settings;
  const replication::VersionReader& versions;
  Delegator delegator;
  uint32_t depth_factor = dataflow::GetStarDepthFactor(settings);
  ServerMonitor monitor{environment};
  ServerSelector selector{environment, monitor};
  LatencyWindow round_durations{5ms};
  // Each round earns a part of a hedge for each partition, which bounds the extra load.
  double hedge_credit = environment.topology().partition_count;
};

// Passes that advance together in rounds. A round is one request to one server of each partition,
// and carries the next stage of every pass, so a further pass adds no message. A partition whose
// reply is late is also requested from another server, and the first reply counts.
class StarPipeline {
 public:
  // `context` must outlive this object. See ServerSelector::ChooseServer for `server_offset`.
  // `is_shared` is false for a pipeline that runs one large pass.
  StarPipeline(StarContext& context, uint32_t server_offset, bool is_shared);

  uint64_t id() const { return id_; }
  bool is_empty() const { return passes_.empty() && new_work_.empty(); }
  // kDistantFuture during a round.
  TimePoint GetNextRoundTime() const;

  // The work starts with the next round.
  void AddWork(const std::shared_ptr<ScoringWork>& work) { new_work_.push_back(work); }
  void HandleReply(NodeId server, const wire::RoundReply& reply);
  // `server` will not answer the present round.
  void HandleFailure(NodeId server);
  TimePoint Advance();

 private:
  struct PartitionCall {
    std::optional<NodeId> holder;  // The server whose reply counted in the last round.
    // Of the present round.
    bool is_answered = true;
    std::vector<NodeId> requested_servers;
    std::vector<NodeId> pending_servers;
  };

  std::vector<uint32_t> ListSlowestPartitionsFirst() const;
  void StartRound();
  void SendRequest(PartitionId partition, NodeId server, bool is_holder);
  // Returns false if every usable server of the partition has had a request in this round.
  bool RequestNextServer(PartitionId partition);
  void FinishRound();
  // Restarts the passes on the newest version, and drops those whose version is fixed.
  void AbortRound();
  TimePoint CheckRound();

  StarContext& context_;
  uint64_t id_;
  uint32_t server_offset_;
  bool is_shared_;
  std::vector<std::weak_ptr<ScoringWork>> new_work_;
  std::vector<StarPass> passes_;  // Fixed during a round.
  uint64_t pass_count_ = 0;
  std::vector<PartitionCall> calls_;  // By partition.

  uint64_t round_index_ = 0;
  uint64_t row_count_ = 0;
  uint32_t unanswered_count_ = 0;  // 0 between rounds.
  TimePoint round_start_time_ = kDistantPast;
  TimePoint hedge_time_;
  TimePoint resend_time_;
};

}  // namespace neurocut::scoring
