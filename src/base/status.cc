#include "base/status.h"

#include <cstdio>
#include <cstdlib>

namespace neurocut {

Status AddContext(const Status& status, std::string_view context) {
  if (status.ok()) return status;
  return MakeError(status.code(), "{}: {}", context, GetMessage(status));
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: internal check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace neurocut
