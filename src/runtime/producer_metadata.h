#pragma once

#include <array>
#include <cstddef>

namespace neurocut::runtime {

inline constexpr size_t kProducerMetadataBytes = 16;

// Opaque bytes that a client stores with a producer's first batch. All zero if absent.
using ProducerMetadata = std::array<char, kProducerMetadataBytes>;

}  // namespace neurocut::runtime
