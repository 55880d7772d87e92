// The size limits of the opaque bytes that a client stores with a producer's first batch.
#pragma once

#include <cstddef>

namespace neurocut::runtime {

inline constexpr size_t kMinProducerMetadataBytes = 16;
inline constexpr size_t kMaxProducerMetadataBytes = 64;

}  // namespace neurocut::runtime
