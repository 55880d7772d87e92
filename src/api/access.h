// Bearer tokens and the rights that they grant.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace neurocut::api {

struct Rights {
  bool can_score = false;
  bool can_train = false;
  bool can_monitor = false;
  bool is_admin = false;  // Includes the other rights.
};

// Returns "sha256:" and 64 hexadecimal digits. No token has that form, so a hash grants nothing.
std::string HashToken(std::string_view token);
bool IsTokenHash(std::string_view text);

struct BearerToken {
  std::string secret;  // The token, or HashToken of it.
  Rights rights;
};

// kNone needs no token, and kAny is met by every valid token.
enum class Right { kNone, kAny, kScore, kTrain, kMonitor, kAdmin };

// Immutable, and so thread-safe.
class AccessPolicy {
 public:
  // Without tokens, every client may score and monitor.
  explicit AccessPolicy(const std::vector<BearerToken>& tokens);

  // `authorization` is the value of the Authorization header, or empty. The time taken does not
  // depend on the tokens' content. Fails with kUnauthenticated.
  StatusOr<Rights> Authenticate(std::string_view authorization) const;

 private:
  struct Grant {
    std::string digest;  // The 32 bytes of the token's SHA-256.
    Rights rights;
  };

  std::vector<Grant> grants_;
};

// Fails with kPermissionDenied.
Status CheckRight(Rights granted, Right required);

// `authority` is a request's host with an optional port, or empty. Fails with kPermissionDenied for
// a name that someone else's DNS could point at this machine.
Status CheckLocalAuthority(std::string_view authority);

}  // namespace neurocut::api
