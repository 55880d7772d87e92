#pragma once

#include <cstdint>
#include <span>

#include "tools/bench/outcome_recorder.h"
#include "tools/bench/poisson_schedule.h"
#include "tools/bench/row_source.h"
#include "tools/client/endpoint.h"
#include "transport/stream.h"

namespace neurocut::tools {

// Requests that are due in the same tick share a write. The wait counts as latency.
inline constexpr Duration kTickInterval = 1ms;

// What a ScoreDriver or a TrainDriver works with. The referenced objects must outlive the driver.
struct DriverContext {
  boost::asio::io_context& io_context;
  std::span<const Endpoint> endpoints;
  const RowSource& rows;
  OutcomeRecorder& recorder;
  TrafficStream stream;
  PoissonSchedule schedule;
};

// Appends `stream` to history.streams and returns its index.
inline uint32_t AddStream(TrafficStream stream, history::History& history) {
  history::Stream& added = *history.add_streams();
  added.set_id(stream.id);
  added.set_drift_period(stream.drift_period);
  return history.streams_size() - 1;
}

}  // namespace neurocut::tools
