#pragma once

#include <cstdint>
#include <functional>

#include "base/time.h"
#include "wire/messages.pb.h"

namespace neurocut::simulation {

// The CPU time that one thread spends to send, or to receive, one message.
struct MessageCost {
  Duration per_message{};
  double nanoseconds_per_byte = 0;
};

// What events cost on a machine of median speed. The defaults describe virtual machines whose
// traffic goes through a user-space tunnel; journal/cost-model.md has the source of each value.
struct CostModel {
  MessageCost event_loop{12us, 3};  // System calls, TLS and coding.
  MessageCost network{25us, 4};     // The kernel's network stack and the tunnel.
  Duration wakeup_cost = 60us;      // Whenever an idle core gets work.
  std::function<uint64_t(const wire::Envelope&)> get_message_size = &wire::Envelope::ByteSizeLong;

  // For each unit of runtime::WorkCounters.
  double nanoseconds_per_visit = 5;
  double nanoseconds_per_gradient = 200;
  double nanoseconds_per_change = 40;

  // The first message on a closed link waits for `dial_duration`, and both event loops are charged
  // `handshake_cost`.
  Duration dial_duration = 8ms;
  Duration handshake_cost = 1ms;

  // Of the fastest machine to the slowest. At least 1.
  double max_speed_ratio = 2;
  // On the slowest 15% of the one-core machines, the network's costs are between 1 and this many
  // times as high.
  double max_network_slowdown = 1;
  // Each machine stops at Poisson times, for a log-uniform duration. An interval of 0 disables it.
  Duration mean_stall_interval = 1s;
  Duration min_stall_duration = 2ms;
  Duration max_stall_duration = 32ms;
};

}  // namespace neurocut::simulation
