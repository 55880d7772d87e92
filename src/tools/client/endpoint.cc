#include "tools/client/endpoint.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <fstream>

#include "api/http/json_text.h"

namespace neurocut::tools {
namespace {

std::string GetEnvironmentVariable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

StatusOr<std::string> LoadToken(const std::string& token_file) {
  std::string token = GetEnvironmentVariable("NEUROCUT_TOKEN");
  if (!token_file.empty()) {
    std::ifstream file(token_file);
    if (!file) {
      return MakeError(StatusCode::kInvalidArgument, "cannot open the token file {}: {}",
                       token_file, std::strerror(errno));
    }
    if (!std::getline(file, token, '\0')) {
      return MakeError(StatusCode::kInvalidArgument, "the token file {} is empty or unreadable",
                       token_file);
    }
  }
  absl::StripAsciiWhitespace(&token);
  if (!std::ranges::all_of(token, absl::ascii_isgraph)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} must hold one token of printable ASCII characters",
                     token_file.empty() ? "NEUROCUT_TOKEN" : token_file);
  }
  return token;
}

}  // namespace

StatusOr<Url> Url::Parse(std::string_view text) {
  const bool is_https = text.starts_with("https://");
  if (is_https || text.starts_with("http://")) {
    std::string authority(text.substr(text.find("//") + 2));
    if (authority.ends_with('/')) authority.pop_back();
    if (authority.ends_with(']') || !authority.contains(':'))
      authority += is_https ? ":443" : ":80";
    StatusOr<transport::Address> address = transport::Address::Parse(authority);
    if (address.ok() && address->port != 0) return Url{is_https, *std::move(address)};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "the URL {} must have the form http://HOST:PORT or https://HOST:PORT",
                   api::QuoteExcerpt(text));
}

std::string Url::ToString() const {
  return (is_https ? "https://" : "http://") + address.ToString();
}

StatusOr<std::vector<Endpoint>> ResolveEndpoints(const ClientOptions& options) {
  std::vector<std::string> urls = options.urls;
  if (urls.empty()) {
    urls = absl::StrSplit(GetEnvironmentVariable("NEUROCUT_URL"), absl::ByAnyChar(", "),
                          absl::SkipEmpty());
  }
  if (urls.empty()) urls.emplace_back(kDefaultUrl);
  const std::string ca_file =
      options.ca_file.empty() ? GetEnvironmentVariable("NEUROCUT_CA_FILE") : options.ca_file;
  ASSIGN_OR_RETURN(const std::string token, LoadToken(options.token_file));

  std::optional<transport::TlsContext> tls;
  const auto cluster = std::make_shared<ClusterIdentity>();
  std::vector<Endpoint> endpoints;
  for (const std::string& text : urls) {
    ASSIGN_OR_RETURN(const Url url, Url::Parse(text));
    if (url.is_https && !tls) {
      ASSIGN_OR_RETURN(tls, transport::TlsContext::CreateClient(ca_file));
    }
    if (!url.is_https && !token.empty() && !url.address.IsLoopback()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} would get the bearer token unencrypted; use https", text);
    }
    endpoints.push_back({url, url.is_https ? tls : std::nullopt, token, cluster});
  }
  return endpoints;
}

}  // namespace neurocut::tools
