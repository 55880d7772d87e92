// Public error codes that share one status code, because Abseil's codes are a closed set.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut {

// These refine kAlreadyExists.
inline constexpr std::string_view kBatchContentUnknown = "batch_content_unknown";
inline constexpr std::string_view kBatchRolledBack = "batch_rolled_back";
inline constexpr std::string_view kLabelRunExceeded = "label_run_exceeded";
// Refines kInvalidArgument.
inline constexpr std::string_view kLostCommits = "lost_commits";
// Marks a request that an added field could make valid. No client sees it.
inline constexpr std::string_view kUnknownField = "unknown_field";

// Returns `error` with `name` as its public code. AddContext keeps it.
Status AttachErrorName(Status error, std::string_view name);
// Returns `default_name` unless a name is attached.
std::string GetErrorName(const Status& error, std::string_view default_name = {});

}  // namespace neurocut
