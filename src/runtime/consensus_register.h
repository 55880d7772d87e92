#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/status.h"

namespace neurocut::runtime {

struct RegisterValue {
  // 0 while the register has never been written. Every write increases it.
  int64_t revision = 0;
  std::string bytes;
};

// One linearizable register that all controllers share. Calls and callbacks run on the node's
// thread; a callback runs exactly once, and never before the call returns.
class ConsensusRegister {
 public:
  using Handler = std::move_only_function<void(StatusOr<RegisterValue>)>;

  // No value has this revision, so a CompareAndSwap with it is a linearizable read.
  static constexpr int64_t kImpossibleRevision = -1;

  virtual ~ConsensusRegister() = default;

  // Writes `bytes` if the register is at `expected_revision`, and returns the register's value
  // after the operation, whether or not it wrote. An error comes within a few hundred milliseconds
  // and means that the outcome is unknown: the write may still take effect at any later time.
  // If the next call repeats that write, it may return the result of the failed call. Only
  // kOutOfRange is final: `bytes` is too large, and was not written.
  virtual void CompareAndSwap(int64_t expected_revision, std::string bytes, Handler on_done) = 0;

  // False while this controller's own member is no part of any quorum, or needs to be replaced. For
  // monitoring only.
  virtual bool IsMemberVoting() const { return true; }
};

}  // namespace neurocut::runtime
