#pragma once

#include <string>

#include "base/status.h"

namespace neurocut::tools {

struct StatusStyle {
  // Of each kind: down, lagging, loading and slow. The others are only counted.
  size_t max_named_nodes = 6;
  bool has_color = false;  // ANSI escape sequences.
};

// Turns the body of a GET /v1/status response into lines for a person to read.
StatusOr<std::string> SummarizeStatus(const std::string& body, StatusStyle style = {});

}  // namespace neurocut::tools
