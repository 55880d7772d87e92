#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/random.h"
#include "runtime/configuration.h"
#include "runtime/environment.h"

namespace neurocut {

// Records messages, and runs jobs and moves its clock only when the test says so.
class FakeEnvironment final : public runtime::Environment {
 public:
  struct SentMessage {
    NodeId receiver;
    wire::Envelope message;
  };

  FakeEnvironment(runtime::Topology topology, NodeId self)
      : topology_(std::move(topology)), self_(self) {}

  void AdvanceTime(Duration duration) { time_ += duration; }
  std::vector<SentMessage> TakeMessages() { return std::exchange(messages_, {}); }
  // IsSending holds for the bulk messages to `peer` between these calls. They are still recorded.
  void StallLink(NodeId peer) { stalled_links_[peer]; }
  void DrainLink(NodeId peer) { stalled_links_.erase(peer); }
  void RunAllJobs() {
    for (; !callbacks_.empty(); callbacks_.pop_front()) callbacks_.front()();
  }
  const Status& halt_error() const { return halt_error_; }

  NodeId self() const override { return self_; }
  const runtime::Topology& topology() const override { return topology_; }
  void AdoptConfiguration(const wire::Configuration& changes) override {
    halt_error_.Update(runtime::ApplyConfiguration(changes, topology_));
  }
  const runtime::Tuning& tuning() const override { return tuning_; }
  runtime::Tuning& mutable_tuning() { return tuning_; }
  TimePoint GetTime() const override { return time_; }
  uint64_t DrawRandomBits() override { return random_.DrawBits(); }
  void Multicast(std::span<const NodeId> peers, const wire::Envelope& message) override {
    for (const NodeId peer : peers) messages_.push_back({peer, message});
  }
  void MulticastBulk(std::span<const NodeId> peers,
                     std::shared_ptr<const wire::Envelope> message) override {
    for (const NodeId peer : peers) {
      if (const auto link = stalled_links_.find(peer); link != stalled_links_.end()) {
        link->second.push_back(message);
      }
    }
    Multicast(peers, *message);
  }
  bool IsSending(NodeId peer, const wire::Envelope& message) const override {
    const auto link = stalled_links_.find(peer);
    return link != stalled_links_.end() && std::ranges::any_of(link->second, [&](const auto& held) {
             return held.get() == &message;
           });
  }
  void KeepConnected(std::span<const NodeId> /*peers*/) override {}
  void RunJob(runtime::JobQueue /*queue*/, runtime::Callback job,
              runtime::Callback on_done) override {
    callbacks_.push_back(std::move(job));
    callbacks_.push_back(std::move(on_done));
  }
  void Log(runtime::Severity /*severity*/, std::string_view /*message*/) override {}
  void Halt(Status error) override { halt_error_ = std::move(error); }

 private:
  runtime::Topology topology_;
  runtime::Tuning tuning_;
  const NodeId self_;
  TimePoint time_{1000s};
  Random random_{1};
  std::vector<SentMessage> messages_;
  std::map<NodeId, std::vector<std::shared_ptr<const wire::Envelope>>> stalled_links_;
  std::deque<runtime::Callback> callbacks_;
  Status halt_error_;
};

}  // namespace neurocut
