// Which gateways a client talks to, and with which credentials.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "transport/address.h"
#include "transport/credentials.h"

namespace neurocut::tools {

inline constexpr std::string_view kDefaultUrl = "http://127.0.0.1:8470";

struct Url {
  bool is_https = false;
  transport::Address address;

  // Accepts http://HOST[:PORT][/] and https://HOST[:PORT][/].
  static StatusOr<Url> Parse(std::string_view text);
  std::string ToString() const;
};

// The cluster that answered a command first. Versions and applied batches of any other one, such
// as a cluster that was started from an export, must not be mixed with its own. Thread-safe.
class ClusterIdentity {
 public:
  // Empty before the first response.
  std::string GetId() const {
    const std::lock_guard lock(mutex_);
    return id_;
  }
  // Returns the id after the call.
  std::string SetIdIfUnknown(const std::string& id) {
    const std::lock_guard lock(mutex_);
    if (id_.empty()) id_ = id;
    return id_;
  }

  // The newest that this cluster has sent, or "". See runtime::CommitTokens.
  std::string GetCommitToken() const {
    const std::lock_guard lock(mutex_);
    return commit_token_;
  }
  void ObserveCommitToken(const std::string& token) {
    const uint64_t version = std::strtoull(token.c_str(), nullptr, 10);
    const std::lock_guard lock(mutex_);
    if (version <= commit_version_) return;
    commit_version_ = version;
    commit_token_ = token;
  }

 private:
  mutable std::mutex mutex_;
  std::string id_;
  uint64_t commit_version_ = 0;
  std::string commit_token_;
};

// A copyable description of one gateway.
struct Endpoint {
  Url url;
  std::optional<transport::TlsContext> tls;  // Present for https.
  std::string token;                         // Empty for none.
  std::shared_ptr<ClusterIdentity> cluster = std::make_shared<ClusterIdentity>();
};

// An empty member takes its value from the environment variable beside it.
struct ClientOptions {
  std::vector<std::string> urls;  // NEUROCUT_URL, separated by commas; else kDefaultUrl.
  std::string ca_file;            // NEUROCUT_CA_FILE; else the system's authorities.
  std::string token_file;         // NEUROCUT_TOKEN holds the token itself.
};

// Returns one endpoint for each URL, all with the same ClusterIdentity. Refuses to send a token
// over plain HTTP beyond loopback.
StatusOr<std::vector<Endpoint>> ResolveEndpoints(const ClientOptions& options);

}  // namespace neurocut::tools
