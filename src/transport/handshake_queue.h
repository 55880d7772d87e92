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
// Get it with boost::asio::use_service, and use it only on the io_context's thread.
class HandshakeQueue final : public boost::asio::io_context::service {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): Asio requires this name.
  static inline boost::asio::io_context::id id;

  explicit HandshakeQueue(boost::asio::io_context& io_context)
      : service(io_context), timer_(io_context) {}

  // Calls `handshake` from a later handler, in the order of these calls.
  void Enqueue(std::move_only_function<void()> handshake);

 private:
  void shutdown() override { handshakes_.clear(); }
  void ScheduleRun();
  void RunHandshakes(TimePoint due_time);

  boost::asio::steady_timer timer_;
  TimePoint next_run_time_ = kDistantPast;
  // A run is scheduled or in progress while there are any.
  std::deque<std::move_only_function<void()>> handshakes_;
};

}  // namespace neurocut::transport
