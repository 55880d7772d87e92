#include "engine/huge_page_array.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <cstring>

#include "base/status.h"

namespace neurocut::engine {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;

// Rounding up to whole huge pages then at most doubles the memory.
bool IsMapped(size_t capacity) { return capacity >= kHugePageBytes / 2; }

// `byte_count` is a multiple of kHugePageBytes, and so is the returned address.
void* MapAligned(size_t byte_count) {
  void* mapping = mmap(nullptr, byte_count + kHugePageBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  const bool is_memory_available = mapping != MAP_FAILED;
  NEUROCUT_CHECK(is_memory_available);
  const size_t padding = -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  char* aligned = static_cast<char*>(mapping) + padding;
  if (padding != 0) munmap(mapping, padding);
  munmap(aligned + byte_count, kHugePageBytes - padding);
  // If the kernel has no transparent huge pages, this fails and small pages are used.
  madvise(aligned, byte_count, MADV_HUGEPAGE);
  return aligned;
}

// With the alignment of calloc, a CellLine would lie in two cache lines.
void* AllocateZeroedLines(size_t byte_count) {
  void* const data = std::aligned_alloc(kCacheLineBytes, byte_count);
  return data == nullptr ? nullptr : std::memset(data, 0, byte_count);
}

}  // namespace

HugePageBuffer::~HugePageBuffer() {
  if (IsMapped(capacity_)) {
    munmap(data_, capacity_);
  } else {
    std::free(data_);
  }
}

void HugePageBuffer::Reallocate(size_t byte_count) {
  size_t capacity = std::max(byte_count, 2 * capacity_);
  capacity += -capacity % kCacheLineBytes;
  if (IsMapped(capacity)) capacity += -capacity % kHugePageBytes;
  void* data = IsMapped(capacity) ? MapAligned(capacity) : AllocateZeroedLines(capacity);
  bool is_memory_available = data != nullptr;
  if (IsMapped(capacity_)) {
    // Moving the page tables between aligned addresses keeps the huge pages whole.
    is_memory_available =
        mremap(data_, capacity_, capacity, MREMAP_MAYMOVE | MREMAP_FIXED, data) != MAP_FAILED;
  } else if (is_memory_available && data_ != nullptr) {
    std::memcpy(data, data_, capacity_);
    std::free(data_);
  }
  NEUROCUT_CHECK(is_memory_available);
  data_ = data;
  capacity_ = capacity;
}

}  // namespace neurocut::engine
