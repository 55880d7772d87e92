#pragma once

#include <cstdint>

namespace neurocut {

// Nodes refuse a peer with another value. Increase it with any incompatible change of a message.
inline constexpr uint32_t kProtocolVersion = 4;

}  // namespace neurocut
