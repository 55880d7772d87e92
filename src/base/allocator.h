#pragma once

namespace neurocut {

// Makes the allocator reuse freed memory. By default glibc unmaps freed buffers over 128 KiB and
// trims the heap eagerly, so each pass would fault the pages of its frames in again.
void RetainFreedMemory();

}  // namespace neurocut
