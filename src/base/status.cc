#include "base/status.h"

#include <cstdio>
#include <cstdlib>

#include "base/notes.h"

namespace neurocut {

Status AddContext(const Status& status, std::string_view context) {
  if (status.ok()) return status;
  Status result = MakeError(status.code(), "{}: {}", context, GetMessage(status));
  status.ForEachPayload(
      [&result](auto type, const absl::Cord& payload) { result.SetPayload(type, payload); });
  return result;
}

void AbortOnFailedCheck(const char* condition, const char* file, int line) {
  PrintNote(fmt::format("{}:{}: internal check failed: {}", file, line, condition));
  std::abort();
}

}  // namespace neurocut
