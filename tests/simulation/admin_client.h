#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tests/simulation/simulation.h"

namespace neurocut::simulation {

wire::AdminRequest MakeAdminRequest(wire::AdminRequest::Kind kind, uint64_t version = 0);

// Sends admin requests, and checks their replies against the committed records. HistoryChecker
// checks what the actions do to the model.
class AdminClient final : public Observer {
 public:
  // `run` must outlive this object, and must not run after its destruction unless is_idle().
  explicit AdminClient(Simulation& run) : run_(run) { run.cluster.AddObserver(*this); }
  ~AdminClient() override { run_.cluster.RemoveObserver(*this); }

  const wire::AdminState& state() const { return states_.rbegin()->second; }
  bool is_idle() const { return open_request_count_ == 0; }
  // The patterns of kAdminBranches that nodes have logged.
  const std::set<std::string_view>& reached_branches() const { return reached_branches_; }

  // Resends `request` through random gateways until it has a final answer. It gets a new request_id
  // unless it has one.
  void Start(wire::AdminRequest request,
             std::function<void(const StatusOr<wire::AdminReply>&)> on_done = {});
  // Start, and then runs until the answer. Records a failure if that takes a minute.
  StatusOr<wire::AdminReply> Call(wire::AdminRequest request);
  // Call, and records a failure for a refusal.
  wire::AdminAction Commit(wire::AdminRequest request);

  // Sends `request` once through `gateway`, as from a buffer after its sender has given up. Records
  // a failure if it takes effect.
  void SendAbandoned(NodeId gateway, wire::AdminRequest request, Version seen_version);

  // Starts random requests, also concurrent, invalid and abandoned ones, until `end_time`.
  void StartRandomRequests(Duration max_gap, TimePoint end_time);
  // No later random rollback allows downtime.
  void ForbidDowntime() { allows_downtime_ = false; }
  // Waits for every answer, and ends all pauses.
  void FinishRequests();

  void OnDecision(const wire::Decision& decision, bool is_late) override;
  void OnLog(NodeId node, std::string_view message) override;

 private:
  struct OpenRequest {
    wire::AdminRequest request;
    std::function<void(const StatusOr<wire::AdminReply>&)> on_done;
    bool is_done = false;
  };

  struct DelayedRequest {
    wire::AdminRequest request;
    Version seen_version;
    std::optional<TimePoint> arrival_time;
  };

  void Send(const std::shared_ptr<OpenRequest>& open_request);
  void CheckReply(wire::AdminRequest request, Version floor,
                  const StatusOr<wire::AdminReply>& reply);
  wire::AdminRequest DrawRequest();
  void SendDelayedRequests(Version head_version);
  void PublishPause();

  Simulation& run_;
  bool allows_downtime_ = true;
  uint64_t request_count_ = 0;
  uint64_t finished_request_count_ = 0;  // As of the last FinishRequests.
  size_t open_request_count_ = 0;
  size_t open_rollback_count_ = 0;
  std::map<uint64_t, wire::AdminState> states_ = {{0, {}}};  // By the version of their record.
  std::map<std::string, wire::AdminAction> actions_;         // By request id.
  std::vector<DelayedRequest> delayed_requests_;
  std::set<std::string_view> reached_branches_;
};

inline constexpr auto kAdminBranches = std::to_array<std::string_view>({
    "admin action pause",
    "admin action set_rates",
    "admin action delete_snapshot",
    "admin action rollback",
    "refused: no snapshot has version",
    "refused: this snapshot and the manual ones need",
    "or allow downtime",
    "it restores the snapshot of a rollback",
    "all servers restore the snapshot",
    "abandoned a rollback",
    "committed the restored model",
    "replaced a lost copy",
});

}  // namespace neurocut::simulation
