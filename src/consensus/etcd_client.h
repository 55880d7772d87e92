#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "transport/stream.h"

namespace neurocut::consensus {

struct EtcdMember {
  uint64_t id = 0;
  std::string name;  // Empty until the member has started.
  std::string peer_url;
  bool is_learner = false;
};

// The fields of all replies that are used. Those that a reply lacks keep their defaults.
struct EtcdReply {
  // Of a transaction. `version` counts the key's writes; it and `value` are set unless is_swapped.
  bool is_swapped = false;
  int64_t version = 0;
  std::string value;
  // Of a status request.
  uint64_t leader_id = 0;
  uint64_t term = 0;
  bool is_learner = false;
  // Of a membership request.
  uint64_t added_member_id = 0;
  std::vector<EtcdMember> members;
};

struct EtcdRequest {
  // Writes `value` if `key` has `expected_version`, and reads the key otherwise. It passes through
  // the raft log either way, so a negative `expected_version` gives a linearizable read.
  static EtcdRequest EncodeSwap(std::string_view key, int64_t expected_version, std::string value);
  static EtcdRequest EncodeStatus();
  static EtcdRequest EncodeListMembers();
  static EtcdRequest EncodeAddLearner(const std::string& peer_url);
  static EtcdRequest EncodePromote(uint64_t member_id);
  static EtcdRequest EncodeRemove(uint64_t member_id);
  static EtcdRequest EncodeUpdate(uint64_t member_id, const std::string& peer_url);
  // Only the raft leader accepts it.
  static EtcdRequest EncodeTransferLeadership(uint64_t member_id);

  // For the peer port. A voter whose term is at most `term` starts an election in the next one, as
  // for a transfer of the leadership. Raft is safe whenever that happens.
  static EtcdRequest EncodeCampaign(uint64_t etcd_cluster_id, uint64_t member_id, uint64_t term);

  std::string_view path;
  std::string body;
  std::string header_lines;
};

// Calls one etcd member's JSON gateway over kept-alive connections, one for each open request.
// Runs on the io_context's thread. A handler runs at most once and never before Send returns; it
// may call Send, but not destroy the client. Destruction calls no handler.
class EtcdClient {
 public:
  using Handler = std::move_only_function<void(StatusOr<EtcdReply>)>;

  // A reply from any member but `member_id` is an error.
  EtcdClient(boost::asio::io_context& io_context, transport::Address address,
             std::optional<transport::TlsContext> tls, uint64_t member_id);
  ~EtcdClient();

  void Send(const EtcdRequest& request, TimePoint deadline, Handler on_reply);

  // Fails the requests whose deadline has passed, and the oldest if too many are open.
  void ExpireRequests(TimePoint now);

  const transport::Address& address() const { return address_; }
  uint64_t member_id() const { return member_id_; }

 private:
  struct Connection;

  Connection& AcquireConnection();
  size_t HandleInput(Connection& connection, std::string_view input);
  void CloseConnection(Connection& connection, Status cause);

  boost::asio::io_context& io_context_;
  const transport::Address address_;
  const std::optional<transport::TlsContext> tls_;
  const uint64_t member_id_;
  std::list<Connection> connections_;
};

}  // namespace neurocut::consensus
