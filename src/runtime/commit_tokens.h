#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"

namespace neurocut::runtime {

// No rollback has a version in (first, last].
struct RollbackFreeRange {
  Version first;
  Version last;
};

// A commit token names a commit of one history. A client returns the newest that it has seen, and
// so notices a cluster that lacks that commit, as when its data directories were put back.
// Thread-safe.
class CommitTokens {
 public:
  virtual ~CommitTokens() = default;

  // False until the gateway has read a version. Until then its cluster id may be outdated.
  virtual bool HasVersion() const = 0;
  // The token of the newest commit that the gateway has seen, or "" if there is none.
  virtual std::string GetToken() const = 0;
  // Ends at that commit. It starts at the last rollback or correction.
  virtual RollbackFreeRange GetRollbackFreeRange() const { return {}; }
  // Gives kInvalidArgument if the history lacks the commit, and nullopt if that is not known yet.
  virtual std::optional<Status> CheckToken(std::string_view token) const = 0;
  // Like CheckToken, but waits, and gives kFailedPrecondition after a timeout. `on_done` runs on
  // another thread, or is destroyed without a call.
  virtual void AwaitCheck(std::string token, std::move_only_function<void(Status)> on_done) = 0;
};

}  // namespace neurocut::runtime
