// Hands replies from the service's thread, and bodies from a parsing thread, to one serving thread.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "api/body_parser.h"
#include "runtime/gateway_service.h"

namespace neurocut::api {

// One StatusReply for many requests, and the response bodies that were last formatted from it.
struct SharedStatus {
  struct Body {
    std::string text;
    TimePoint formatted_at = kDistantPast;
  };

  runtime::StatusReply reply;
  Body status_body;
  Body metrics_body;
};

using ServiceReply =
    std::variant<Status, runtime::ScoreReply, runtime::TrainReply, std::shared_ptr<SharedStatus>,
                 runtime::ProducerReply, wire::ExportReply, wire::AdminReply, ParsedBody>;

// Thread-safe. Handlers share ownership of the inbox, so they may outlive the serving thread.
class ReplyInbox : public std::enable_shared_from_this<ReplyInbox> {
 public:
  struct Delivery {
    uint64_t ticket = 0;
    ServiceReply reply;
  };

  using PostTask = std::function<void(std::move_only_function<void()>)>;

  // `wake` is called, with a lock held, only when the inbox stops being empty. If `post_task` is
  // set, the call goes through it, which delays the wake-up until a burst of replies is complete.
  explicit ReplyInbox(std::function<void()> wake, PostTask post_task = nullptr)
      : post_task_(std::move(post_task)), wake_(std::move(wake)) {}

  template <typename Reply>
  runtime::ReplyHandler<Reply> MakeHandler(uint64_t ticket) {
    return [inbox = shared_from_this(), ticket](StatusOr<Reply> reply) {
      inbox->Deliver(ticket, reply.ok() ? ConvertReply(*std::move(reply)) : reply.status());
    };
  }

  std::move_only_function<void(Status)> MakeStatusHandler(uint64_t ticket) {
    return [inbox = shared_from_this(), ticket](Status status) {
      inbox->Deliver(ticket, std::move(status));
    };
  }

  // Replaces the content of `deliveries`.
  void TakeDeliveries(std::vector<Delivery>& deliveries) {
    deliveries.clear();
    const std::lock_guard lock(mutex_);
    deliveries.swap(deliveries_);
  }

  // Later replies are dropped, and `wake` is not called again.
  void Close() {
    const std::lock_guard lock(mutex_);
    wake_ = nullptr;
  }

 private:
  static ServiceReply ConvertReply(auto reply) { return reply; }
  static ServiceReply ConvertReply(runtime::StatusReply reply) {
    return std::make_shared<SharedStatus>(SharedStatus{std::move(reply)});
  }

  void Deliver(uint64_t ticket, ServiceReply reply) {
    std::unique_lock lock(mutex_);
    if (!wake_) return;
    deliveries_.push_back({ticket, std::move(reply)});
    if (deliveries_.size() > 1) return;
    lock.unlock();
    if (!post_task_) return Wake();
    post_task_([inbox = shared_from_this()] { inbox->Wake(); });
  }

  void Wake() {
    const std::lock_guard lock(mutex_);
    if (wake_) wake_();
  }

  const PostTask post_task_;
  std::mutex mutex_;
  std::function<void()> wake_;
  std::vector<Delivery> deliveries_;
};

}  // namespace neurocut::api
