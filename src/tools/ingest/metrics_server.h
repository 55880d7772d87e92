// Serves GET /metrics for a command. Debian 12's build of prometheus-cpp's own server crashes.
#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "transport/address.h"

namespace neurocut::tools::ingest {

// It has a thread of its own. Thread-safe.
class MetricsServer {
 public:
  // The host must be an IP address. Port 0 selects a free port.
  static StatusOr<std::unique_ptr<MetricsServer>> Start(const transport::Address& address);
  ~MetricsServer();

  transport::Address GetAddress() const;
  // Sets the body of the next responses.
  void SetText(std::string text);

 private:
  struct State;
  explicit MetricsServer(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace neurocut::tools::ingest
