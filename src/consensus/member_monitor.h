#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>

#include "consensus/bootstrap_protocol.h"
#include "consensus/etcd_client.h"
#include "consensus/membership.h"

namespace neurocut::consensus {

// Talks to this controller's own running member: polls its status, checks that transactions
// complete, and changes the membership while this controller is the reconfiguration leader.
// Lives as long as that member. Runs on the node's thread.
class MemberMonitor {
 public:
  // `gate` and `host` must outlive the monitor.
  MemberMonitor(std::unique_ptr<EtcdClient> client, const BootstrapProtocol& gate,
                const GateHost& host, TimePoint now);

  // Returns the time of the next call.
  TimePoint Advance(TimePoint now);

  // True if a request has ended since the last Advance.
  bool has_new_reply() const { return has_new_reply_; }
  const MemberStatus& status() const { return status_; }
  // The time of the last complete transaction through this member, or else of its start.
  TimePoint progress_time() const { return progress_time_; }
  // Since when the member has known no raft leader, or kDistantFuture.
  TimePoint leader_loss_time() const { return leader_loss_time_; }
  // How long the member takes for a request that needs no disk and no peer, as on a busy host. A
  // single pause counts only until shortly after its end. It is 0 until the member serves, since a
  // new one votes before it answers.
  Duration GetResponseTime(TimePoint now) const;
  const Status& last_error() const { return last_error_; }

 private:
  using Continuation = std::move_only_function<void(EtcdReply)>;
  struct Poll {
    TimePoint reply_time;
    Duration duration;
  };

  // Calls `on_success` only. One request is open at a time; a failure ends the round.
  void Send(const EtcdRequest& request, Continuation on_success);
  void HandleStatus(const EtcdReply& reply);
  void ApplyChange(const EtcdReply& mark, std::vector<EtcdMember> members);
  void AddLearner(const Candidate& candidate);
  // Returns whether it has sent a request.
  bool TransferLeadershipIfNeeded();

  const std::unique_ptr<EtcdClient> client_;
  const BootstrapProtocol& gate_;
  const GateHost& host_;
  MemberStatus status_;
  bool has_open_request_ = false;
  bool has_new_reply_ = false;
  TimePoint request_deadline_;
  TimePoint reply_time_ = kDistantPast;
  TimePoint poll_start_time_ = kDistantFuture;  // Of the first status request since a reply to one.
  std::array<Poll, 3> polls_{};                 // The last answered ones, the newest first.
  TimePoint progress_time_;
  TimePoint leader_loss_time_ = kDistantFuture;
  // Since when this raft leader has not reached a rejoining controller that another voter reaches.
  std::optional<TimePoint> blocking_start_time_;
  Status last_error_;
  int timeout_count_ = 0;  // Since the last fast transaction.
};

}  // namespace neurocut::consensus
