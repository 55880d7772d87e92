// Which gateways a client talks to, and with which credentials.
#pragma once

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

// A copyable description of one gateway.
struct Endpoint {
  Url url;
  std::optional<transport::TlsContext> tls;  // Present for https.
  std::string token;                         // Empty for none.
};

// An empty member takes its value from the environment variable beside it.
struct ClientOptions {
  std::vector<std::string> urls;  // NEUROCUT_URL, separated by commas; else kDefaultUrl.
  std::string ca_file;            // NEUROCUT_CA_FILE; else the system's authorities.
  std::string token_file;         // NEUROCUT_TOKEN holds the token itself.
};

// Returns one endpoint for each URL. Refuses to send a token over plain HTTP beyond loopback.
StatusOr<std::vector<Endpoint>> ResolveEndpoints(const ClientOptions& options);

}  // namespace neurocut::tools
