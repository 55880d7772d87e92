#include "api/access.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <optional>

#include "api/http/json_text.h"
#include "transport/address.h"

namespace neurocut::api {
namespace {

constexpr std::string_view kHashPrefix = "sha256:";

using Digest = std::array<char, SHA256_DIGEST_LENGTH>;

Digest ComputeDigest(std::string_view token) {
  // EVP_sha256 would look the algorithm up under a lock for each request.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest{};
  NEUROCUT_CHECK(EVP_Digest(token.data(), token.size(),
                            reinterpret_cast<unsigned char*>(digest.data()), nullptr, kAlgorithm,
                            nullptr) == 1);
  return digest;
}

}  // namespace

std::string HashToken(std::string_view token) {
  const Digest digest = ComputeDigest(token);
  return std::string(kHashPrefix) + absl::BytesToHexString({digest.data(), digest.size()});
}

bool IsTokenHash(std::string_view text) {
  return text.starts_with(kHashPrefix) && text.size() == kHashPrefix.size() + 2 * sizeof(Digest) &&
         std::ranges::all_of(text.substr(kHashPrefix.size()), absl::ascii_isxdigit);
}

AccessPolicy::AccessPolicy(const std::vector<BearerToken>& tokens) {
  for (const BearerToken& token : tokens) {
    const std::string hash = IsTokenHash(token.secret) ? token.secret : HashToken(token.secret);
    grants_.push_back({absl::HexStringToBytes(hash.substr(kHashPrefix.size())), token.rights});
  }
}

StatusOr<Rights> AccessPolicy::Authenticate(std::string_view authorization) const {
  if (grants_.empty()) return Rights{.can_score = true, .can_monitor = true};
  constexpr absl::string_view kScheme = "Bearer ";
  if (!absl::StartsWithIgnoreCase({authorization.data(), authorization.size()}, kScheme)) {
    return MakeError(StatusCode::kUnauthenticated,
                     "the request needs the header 'Authorization: Bearer TOKEN'");
  }
  const std::string_view secret = authorization.substr(
      std::min(authorization.find_first_not_of(' ', kScheme.size()), authorization.size()));
  std::optional<Rights> rights;
  const Digest digest = ComputeDigest(secret);
  for (const Grant& grant : grants_) {
    if (!secret.empty() && CRYPTO_memcmp(grant.digest.data(), digest.data(), digest.size()) == 0) {
      if (!rights) rights.emplace();
      for (const auto right :
           {&Rights::can_score, &Rights::can_train, &Rights::can_monitor, &Rights::is_admin}) {
        (*rights).*right |= grant.rights.*right;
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
