#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "consensus/etcd_options.h"
#include "runtime/consensus_register.h"
#include "runtime/environment.h"
#include "transport/event_loop.h"

namespace neurocut::consensus {

// The consensus register of one controller, on etcd. It runs this controller's etcd member as a
// child process, behind the bootstrap protocol of docs/protocol.md.
//
// The owner passes it every Envelope with `bootstrap_protocol` set, and calls Advance as for any
// Node. CompareAndSwap may be called at any time, and fails with kUnavailable while no member has
// completed the bootstrap protocol. An error that needs an operator, such as a full disk, is logged
// with its cause.
//
// Not thread-safe. Create it on the thread that calls EventLoop::Run, and destroy it after Run
// returns and before the loop. Destruction kills the member and calls no pending handler.
class EtcdConsensus : public runtime::ConsensusRegister, public runtime::Node {
 public:
  // Fails on invalid options, a missing etcd binary, or an unusable data directory.
  static StatusOr<std::unique_ptr<EtcdConsensus>> Create(transport::EventLoop& loop,
                                                         EtcdOptions options);

  // `addresses` is as in EtcdOptions.
  virtual void UpdateAddresses(std::vector<transport::Address> addresses) = 0;

  // Ends the member, and calls `on_done` within a few seconds, once another controller knows what
  // the disk holds. A restart then needs only that controller. Call it once, before a planned exit.
  virtual void HandOver(runtime::Callback on_done) = 0;

  // One line for operators: what the bootstrap protocol does or waits for.
  virtual std::string DescribeState() const = 0;
};

}  // namespace neurocut::consensus
