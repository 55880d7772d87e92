#pragma once

namespace neurocut::tools {

// Asks the kernel to map this program's code and constants with huge pages, which processes still
// share. A node handles each message with a cold TLB (journal/small-passes.md). It has no effect if
// the kernel or the file system does not support them.
void MapCodeToHugePages();

}  // namespace neurocut::tools
