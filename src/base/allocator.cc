#include "base/allocator.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

namespace neurocut {

void RetainFreedMemory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 128 << 20);
}

void ReleaseFreedMemory() { malloc_trim(0); }

void ReleasePages(std::span<const std::byte> bytes) {
  const auto page_bytes = static_cast<size_t>(getpagesize());
  const size_t padding = -reinterpret_cast<uintptr_t>(bytes.data()) % page_bytes;
  if (bytes.size() < padding + page_bytes) return;
  madvise(const_cast<std::byte*>(bytes.data()) + padding,
          (bytes.size() - padding) / page_bytes * page_bytes, MADV_DONTNEED);
}

}  // namespace neurocut
