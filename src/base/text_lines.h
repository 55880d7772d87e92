#pragma once

#include <string_view>

#include "base/status.h"

namespace neurocut {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// Fails if `line`, which was split at LF, has a CR before its trailing white space.
inline Status CheckLineEnding(std::string_view line) {
  if (!line.substr(0, line.find_last_not_of(" \t\r") + 1).contains('\r')) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "a line ends in CR alone; save the file with LF or CRLF");
}

}  // namespace neurocut
