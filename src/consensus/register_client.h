#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "consensus/etcd_client.h"
#include "consensus/gate.pb.h"
#include "runtime/consensus_register.h"

namespace neurocut::consensus {

// A member that has completed the bootstrap protocol.
struct ServingMember {
  transport::Address address;
  uint64_t member_id = 0;
  uint64_t leader_term = 0;  // Nonzero if it last reported that it is the raft leader.
};

// Runs CompareAndSwap on the serving members, the raft leader first. An attempt that times out is
// followed by one on another member, and stays open: the first reply completes the operation.
// Runs on the io_context's thread. Destruction calls no handler.
class RegisterClient : public runtime::ConsensusRegister {
 public:
  // etcd refuses requests over 1.5 MiB. The largest admin state must fit (training/admin_state.h).
  static constexpr size_t kMaxValueBytes = 1'500'000;

  RegisterClient(boost::asio::io_context& io_context, std::optional<transport::TlsContext> tls)
      : io_context_(io_context), tls_(std::move(tls)) {}

  void CompareAndSwap(int64_t expected_revision, std::string bytes, Handler on_done) override;

  // All `members` belong to `generation`.
  void SetMembers(const gate::Generation& generation, const std::vector<ServingMember>& members);

  // No attempt times out sooner. Before the first reply from disks that have
  // become slow, quick attempts would otherwise displace the open ones.
  void set_min_latency(Duration latency) { min_latency_ = latency; }

  // Since when operations have been open in close succession without any reply, or kDistantFuture.
  TimePoint GetWaitStartTime(TimePoint now) const;

  // Handles timeouts, and returns the time of the next one.
  TimePoint Advance(TimePoint now);

 private:
  struct Operation {
    int64_t expected_revision = 0;
    std::string bytes;
    Handler on_done;
    int attempt_count = 0;
    uint64_t member_id = 0;  // Of the latest attempt.
    TimePoint attempt_deadline;
    Status error;  // Of the latest attempt.
  };
  struct FailedWrite {
    uint64_t operation_id = 0;
    int64_t expected_revision = 0;
    std::string bytes;
  };

  void StartAttempt(uint64_t operation_id, Operation& operation, TimePoint now);
  void HandleReply(uint64_t operation_id, uint64_t member_id, StatusOr<EtcdReply> reply);
  void Complete(uint64_t operation_id, StatusOr<runtime::RegisterValue> result);
  void SelectNextMember();
  Duration GetAttemptTimeout() const;

  boost::asio::io_context& io_context_;
  const std::optional<transport::TlsContext> tls_;
  gate::Generation generation_;
  std::map<uint64_t, std::unique_ptr<EtcdClient>> clients_;  // By member id.
  uint64_t selected_id_ = 0;
  uint64_t leader_id_ = 0;
  uint64_t leader_term_ = 0;

  // Until then a write at revision 0 is sent as a read. Every disk thus has a copy before the first
  // write, and the bootstrap protocol can tell a lost disk from one that was never used.
  bool has_seen_all_members_ = false;

  std::map<uint64_t, Operation> operations_;
  uint64_t next_operation_id_ = 0;
  TimePoint wait_start_time_ = kDistantFuture;
  TimePoint last_failure_time_ = kDistantPast;
  // If the next call repeats it, that call inherits its id and so its open attempts. Otherwise no
  // write would succeed while replies take longer than an operation's timeout.
  std::optional<FailedWrite> failed_write_;
  // Of the latest successful attempts, including those that had timed out.
  std::array<Duration, 4> latencies_{};
  size_t latency_count_ = 0;
  Duration min_latency_{};
};

}  // namespace neurocut::consensus
