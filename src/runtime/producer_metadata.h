// The size limits of the opaque bytes that a client stores with a producer's first batch.
#pragma once

#include <cstddef>

namespace neurocut::runtime {

inline constexpr size_t kMinProducerMetadataBytes = 16;
inline constexpr size_t kMaxProducerMetadataBytes = 64;
// Each anchor of the batch has such bytes too; see wire::Anchor.
inline constexpr size_t kMaxAnchorCount = 128;
// See wire::RowKeys. Controllers answer a query on the thread that commits steps.
inline constexpr size_t kMaxRowKeysPerRow = 5;
inline constexpr size_t kMaxQueriedRowKeyCount = 256;

}  // namespace neurocut::runtime
