#pragma once

#include <cstddef>
#include <span>

namespace neurocut {

// Makes the allocator reuse freed memory. By default glibc unmaps freed buffers over 128 KiB and
// trims the heap eagerly, so each pass would fault the pages of its frames in again.
void RetainFreedMemory();
// Returns the heap's free pages to the kernel. Its duration grows with their number.
void ReleaseFreedMemory();
// Returns the whole pages within `bytes` to the kernel, and so loses their contents. Thread-safe.
void ReleasePages(std::span<const std::byte> bytes);

}  // namespace neurocut
