#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>

#include "base/time.h"

namespace neurocut::transport {

// Spreads the TLS handshakes of accepted connections over the iterations of an event loop. One
// takes 0.3 to 4 ms, so a burst would otherwise stop the open connections for seconds
// (journal/bug-connection-burst-stops-scores.md).
//
// Each run of handshakes is followed by an equally long delay. A run has one handshake, and more
// for as long as other handlers have delayed it, so new connections also get a share of a busy
// thread.
//
// In a long queue, the newest and the oldest handshake take turns. The oldest one's client may be
// just about to time out, so in that order alone no connection would ever be used.
//
// Get it with boost::asio::use_service, and use it only on the io_context's thread.
class HandshakeQueue final : public boost::asio::io_context::service {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): Asio requires this name.
  static inline boost::asio::io_context::id id;

  // Returns false if it had nothing to compute, because its connection has been closed.
  using Handshake = std::move_only_function<bool()>;

  // A queue is long once its oldest handshake has waited for this time.
  static constexpr Duration kLongQueueDelay = 500ms;

  explicit HandshakeQueue(boost::asio::io_context& io_context)
      : service(io_context), timer_(io_context) {}

  // Calls `handshake` from a later handler.
  void Enqueue(Handshake handshake, TimePoint arrival_time);

 private:
  struct Entry {
    Handshake handshake;
    TimePoint arrival_time;
  };

  void shutdown() override { handshakes_.clear(); }
  void ScheduleRun();
  void RunHandshakes(TimePoint due_time);
  void RunNextHandshake(TimePoint now);

  boost::asio::steady_timer timer_;
  TimePoint next_run_time_ = kDistantPast;
  // A run is scheduled or in progress while there are any. No handshake calls Enqueue.
  std::deque<Entry> handshakes_;
  bool was_last_oldest_ = false;  // Of the handshakes that were computed.
};

}  // namespace neurocut::transport
