#include "api/access.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <optional>

#include "api/http/json_text.h"
#include "transport/address.h"

namespace neurocut::api {

StatusOr<Rights> AccessPolicy::Authenticate(std::string_view authorization) const {
  if (tokens_.empty()) return Rights{.is_admin = true};
  constexpr absl::string_view kScheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase({authorization.data(), authorization.size()}, kScheme)) {
    return MakeError(StatusCode::kUnauthenticated,
                     "the request needs the header 'Authorization: Bearer TOKEN'");
  }
  const std::string_view secret = authorization.substr(
      std::min(authorization.find_first_not_of(' ', kScheme.size()), authorization.size()));
  std::optional<Rights> rights;
  for (const BearerToken& token : tokens_) {
    if (!secret.empty() && token.secret.size() == secret.size() &&
        CRYPTO_memcmp(token.secret.data(), secret.data(), secret.size()) == 0) {
      if (!rights) rights.emplace();
      for (const auto right :
           {&Rights::can_score, &Rights::can_train, &Rights::can_monitor, &Rights::is_admin}) {
        (*rights).*right |= token.rights.*right;
      }
    }
  }
  if (!rights) return MakeError(StatusCode::kUnauthenticated, "the bearer token is not valid");
  return *rights;
}

Status CheckRight(Rights granted, Right required) {
  const auto check_grant = [&](bool is_granted, std::string_view name) {
    if (is_granted || granted.is_admin) return OkStatus();
    return MakeError(StatusCode::kPermissionDenied, "the bearer token lacks the {} right", name);
  };
  if (required == Right::kAny) return OkStatus();
  if (required == Right::kScore) return check_grant(granted.can_score, "score");
  if (required == Right::kTrain) return check_grant(granted.can_train, "train");
  if (required == Right::kMonitor) return check_grant(granted.can_monitor, "monitor");
  return check_grant(granted.is_admin, "admin");
}

Status CheckLocalAuthority(std::string_view authority) {
  std::string host(authority.starts_with('[') ? authority.substr(1, authority.find(']') - 1)
                                              : authority.substr(0, authority.find(':')));
  absl::AsciiStrToLower(&host);
  if (authority.empty() || host == "localhost" || host.ends_with(".localhost") ||
      transport::IsIpAddress(host)) {
    return OkStatus();
  }
  return MakeError(
      StatusCode::kPermissionDenied,
      "the Host header is {}, but a gateway without tokens accepts only localhost or an IP address",
      QuoteExcerpt(authority));
}

}  // namespace neurocut::api
