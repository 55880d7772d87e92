#include "base/block_cache.h"

#include <absl/base/config.h>

#include <array>
#include <cstdlib>
#include <utility>

#include "base/status.h"

namespace neurocut {
namespace {

// A thread keeps at most this much of each block size.
constexpr size_t kMaxListLength = 256;
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
constexpr size_t kMaxListBytes = 0;  // A reused block would hide a use after free.
#else
constexpr size_t kMaxListBytes = size_t{1} << 20;
#endif

// Links within the blocks would cost a cache miss in each allocation.
struct FreeList {
  uint32_t size = 0;
  uint32_t capacity = 0;  // 0 unless the thread has a ListOwner.
  std::array<void*, kMaxListLength> blocks{};
};

// Indexed by the logarithm of the block size.
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
constinit thread_local std::array<FreeList, std::bit_width(kMaxCachedBlockBytes)> free_lists;

FreeList& GetFreeList(size_t size) {
  return free_lists[std::countr_zero(size | kMaxCachedBlockBytes)];
}

// Separate from the lists, which destructors of other objects may still use after it is destroyed.
struct ListOwner {
  ListOwner() {
    for (size_t count = kMaxListBytes; FreeList & list : free_lists) {
      list.capacity = std::min(kMaxListLength, std::exchange(count, count / 2));
    }
  }
  ListOwner(const ListOwner&) = delete;
  ListOwner& operator=(const ListOwner&) = delete;
  ~ListOwner() {
    for (FreeList& list : free_lists) {
      while (list.size > 0) std::free(list.blocks[--list.size]);
      list.capacity = 0;
    }
  }
};

void* CheckAllocation(void* block) {
  const bool is_memory_available = block != nullptr;
  NEUROCUT_CHECK(is_memory_available);
  return block;
}

[[gnu::noinline]] void* AllocateNewBlock(size_t size) {
  thread_local const ListOwner owner;
  return CheckAllocation(std::aligned_alloc(kBlockAlignment, size));
}

}  // namespace

void* AllocateBlock(size_t byte_count) {
  const size_t size = GetBlockSize(byte_count);
  if (size > kMaxCachedBlockBytes) return AllocateNewBlock(size);
  FreeList& list = GetFreeList(size);
  return list.size == 0 ? AllocateNewBlock(size) : list.blocks[--list.size];
}

void FreeBlock(void* block, size_t byte_count) {
  const size_t size = GetBlockSize(byte_count);
  if (size > kMaxCachedBlockBytes) return std::free(block);
  FreeList& list = GetFreeList(size);
  if (list.size == list.capacity) return std::free(block);
  list.blocks[list.size++] = block;
}

void* GrowUncachedBlock(void* block, size_t byte_count) {
  return CheckAllocation(std::realloc(block, GetBlockSize(byte_count)));
}

}  // namespace neurocut
