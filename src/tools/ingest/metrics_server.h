// Serves GET /metrics for a command. Debian 12's build of prometheus-cpp's own server crashes.
#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "transport/address.h"

namespace neurocut::tools::ingest {

// All three paths are set, or none.
struct MetricsCredentials {
  std::string certificate_file;
  std::string key_file;
  std::string token_file;  // See cluster::ReadTokenFile.
};

// It has a thread of its own. Thread-safe.
class MetricsServer {
 public:
  // Port 0 selects a free port. An address beyond loopback requires `credentials`.
  static StatusOr<std::unique_ptr<MetricsServer>> Start(const transport::Address& address,
                                                        const MetricsCredentials& credentials);
  ~MetricsServer();

  std::string GetUrl() const;
  // Sets the body of the next responses.
  void SetText(std::string text);

 private:
  struct State;
  explicit MetricsServer(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace neurocut::tools::ingest
