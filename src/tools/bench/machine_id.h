#pragma once

#include <string>

#include "base/status.h"

namespace neurocut::tools {

// Identifies the CLOCK_BOOTTIME that this process reads: "BOOT_ID/HOST_NAME/ADDRESS_HASH". Virtual
// machines restored from one snapshot can share the first two, but not their IP addresses. Two ids
// for one machine only omit comparisons, whereas one id for two clocks would fail a correct run.
StatusOr<std::string> ReadMachineId();

}  // namespace neurocut::tools
