#include "base/allocator.h"

#include <malloc.h>

namespace neurocut {

void RetainFreedMemory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 128 << 20);
}

}  // namespace neurocut
