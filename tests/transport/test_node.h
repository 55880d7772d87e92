#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <thread>

#include "tests/support/temporary_directory.h"
#include "transport/event_loop.h"

namespace neurocut::transport {

class ScratchDirectory : public TemporaryDirectory {
 public:
  // Writes a certificate for `name` that `issuer` signed, in files that trust `authority`.
  TlsFiles WriteTlsFiles(const Credential& authority, const Credential& issuer,
                         const std::string& name) {
    const Credential node = IssueNodeCertificate(issuer, name, {}).value();
    return {AddFile(authority.certificate_pem), AddFile(node.certificate_pem),
            AddFile(node.key_pem)};
  }

 private:
  std::filesystem::path AddFile(std::string_view content) {
    return WriteFile(std::to_string(file_count_++), content);
  }

  int file_count_ = 0;
};

// For a cluster of three nodes, whose addresses come later through UpdateAddresses.
inline EventLoopOptions MakeLoopOptions(uint32_t index) {
  const Address address{"127.0.0.1", 0};
  return {.self = NodeId(index),
          .topology = {.names = {"node-0", "node-1", "node-2"}},
          .addresses = {address, address, address},
          .listen_address = address,
          .cluster_id = "test",
          .stop_on_signals = false};
}

inline wire::Envelope MakeEnvelope(std::string payload) {
  wire::Envelope message;
  message.set_bootstrap_protocol(std::move(payload));
  return message;
}

// Records events, and runs its loop on a thread from Start until its destruction.
class TestNode : public runtime::Node {
 public:
  struct Events {
    std::vector<std::string> payloads;
    size_t failure_count = 0;
  };

  explicit TestNode(EventLoopOptions options)
      : loop_(EventLoop::Create(std::move(options)).value()) {}
  ~TestNode() override { loop_->Stop(); }

  EventLoop& loop() { return *loop_; }
  void Start() {
    thread_ = std::jthread([this] { NEUROCUT_CHECK(loop_->Run(*this).ok()); });
  }
  // A subclass that overrides a handler must call this in its destructor.
  void Stop() {
    loop_->Stop();
    if (thread_.joinable()) thread_.join();
  }
  void SetPeerAddress(const Address& address) {
    loop_->UpdateAddresses({address, address, address});
  }
  void Send(uint32_t peer, std::vector<std::string> payloads) {
    loop_->Post([this, peer, payloads = std::move(payloads)] {
      for (const std::string& payload : payloads) loop_->Send(NodeId(peer), MakeEnvelope(payload));
    });
  }

  // For the node's thread.
  void SendBulk(uint32_t peer, std::string payload) {
    loop_->SendBulk(NodeId(peer), MakeEnvelope(std::move(payload)));
  }

  void WaitForQueuedHandlers() {
    boost::asio::post(loop_->io_context(), boost::asio::use_future).wait();
  }

  // Returns the events once there are this many of either kind, or after `timeout`.
  Events WaitForEvents(size_t payload_count, size_t failure_count = 1, Duration timeout = 60s) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, timeout, [&] {
      return events_.payloads.size() >= payload_count || events_.failure_count >= failure_count;
    });
    return events_;
  }

  void HandleMessage(NodeId, wire::Envelope& message) override {
    const std::lock_guard lock(mutex_);
    events_.payloads.push_back(message.bootstrap_protocol());
    changed_.notify_all();
  }
  void HandleLinkFailure(NodeId) override {
    const std::lock_guard lock(mutex_);
    ++events_.failure_count;
    changed_.notify_all();
  }
  TimePoint Advance() override { return kDistantFuture; }

 private:
  std::unique_ptr<EventLoop> loop_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Events events_;
  std::jthread thread_;
};

}  // namespace neurocut::transport
