// Memory for the many short-lived arrays of a pass. Each thread keeps the blocks that it frees, and
// reuses the most recent one, which is likely to be in the CPU's cache. malloc instead searches and
// merges its free chunks for every block above 1 KiB. journal/pass-cpu.md has the measurements.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <vector>

namespace neurocut {

inline constexpr size_t kBlockAlignment = 64;
inline constexpr size_t kMaxCachedBlockBytes = size_t{256} << 10;

// The usable size of a block that was allocated for `byte_count` bytes.
constexpr size_t GetBlockSize(size_t byte_count) {
  return byte_count <= kMaxCachedBlockBytes ? std::bit_ceil(std::max(byte_count, kBlockAlignment))
                                            : byte_count + -byte_count % kBlockAlignment;
}

// Aborts if no memory is available.
void* AllocateBlock(size_t byte_count);
// Any thread may free a block. `byte_count` must have the GetBlockSize of the allocation.
void FreeBlock(void* block, size_t byte_count);
// Like realloc, whose alignment the result has. `block` must be larger than kMaxCachedBlockBytes.
void* GrowUncachedBlock(void* block, size_t byte_count);

template <typename T>
struct BlockAllocator {
  using value_type = T;

  BlockAllocator() = default;
  template <typename Other>
  explicit BlockAllocator(const BlockAllocator<Other>& /*other*/) {}

  T* allocate(size_t count) { return static_cast<T*>(AllocateBlock(count * sizeof(T))); }
  void deallocate(T* items, size_t count) { FreeBlock(items, count * sizeof(T)); }
  bool operator==(const BlockAllocator&) const = default;
};

template <typename T>
using ScratchVector = std::vector<T, BlockAllocator<T>>;

}  // namespace neurocut
