// Validation and hashing of ModelSettings, shared by every kind of network.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.h"
#include "model/settings.h"

namespace neurocut::model {

inline constexpr uint32_t kMaxLayerCount = 4096;
inline constexpr uint32_t kMaxFieldCount = 4096;
inline constexpr float kMaxRate = 1000;
inline constexpr float kMinActivationCap = 0x1p-10F;

// Fails with kInvalidArgument, naming `name`, unless `value` is in [minimum, maximum]. NaN fails.
Status CheckRange(std::string_view name, double value, double minimum, double maximum);

// Fails with kInvalidArgument, naming the setting, unless the bounds of arithmetic.h hold.
Status ValidateSettings(const ModelSettings& settings);

uint64_t HashSettings(const ModelSettings& settings);

}  // namespace neurocut::model
