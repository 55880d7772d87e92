#include "tools/cli/client_options.h"

namespace neurocut::tools {

void AddClientOptions(CLI::App& command, ClientOptions& options) {
  command
      .add_option("--url", options.urls,
                  fmt::format("Gateway URL; repeat it for failover (default: $NEUROCUT_URL, or {})",
                              kDefaultUrl))
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--ca-file", options.ca_file,
                     "PEM file of the authority that signed the gateways' certificates "
                     "(default: $NEUROCUT_CA_FILE)");
  command.add_option("--token-file", options.token_file,
                     "File with a bearer token (default: the token in $NEUROCUT_TOKEN)");
}

}  // namespace neurocut::tools
