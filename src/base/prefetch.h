#pragma once

namespace neurocut {

// Call this in a loop that does nothing else. A prefetch that misses the TLB does not retire until
// its page walk ends, so other instructions between prefetches limit how many walks overlap.
[[gnu::always_inline]] inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  // Without a side effect, g++ deletes the calls of a function that only prefetches.
  asm volatile("");
}

}  // namespace neurocut
