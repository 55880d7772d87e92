#pragma once

#include <string>

#include "base/status.h"

namespace neurocut {

// Turns the body of a GET /v1/status response into lines for a person to read.
StatusOr<std::string> SummarizeStatus(const std::string& body);

}  // namespace neurocut
