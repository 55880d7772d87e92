#include "tools/cli/code_pages.h"

#include <link.h>
#include <sys/mman.h>

#include <cstdint>
#include <span>

// Extends the code segment to a multiple of 2 MiB, since only whole huge pages can be mapped.
// CMakeLists.txt aligns its start.
asm(".pushsection .text_end, \"axR\"\n.balign 1 << 21\n.zero 4\n.popsection");

namespace neurocut::tools {
namespace {

constexpr uintptr_t kHugePageBytes = 1 << 21;
constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1, which glibc 2.36 lacks.

int CollapseReadOnlySegments(dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const uintptr_t begin = address + -address % kHugePageBytes;
    const uintptr_t end = (address + segment.p_filesz) / kHugePageBytes * kHugePageBytes;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    if (begin < end) madvise(reinterpret_cast<void*>(begin), end - begin, kCollapseAdvice);
  }
  return 1;  // Ends the iteration: the first object is the program.
}

}  // namespace

void MapCodeToHugePages() { dl_iterate_phdr(CollapseReadOnlySegments, nullptr); }

}  // namespace neurocut::tools
