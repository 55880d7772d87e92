#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>

#include "base/status.h"

namespace neurocut::reference {

// A fixed-size array in huge pages, where the kernel has them. Its bytes start as 0, no constructor
// or destructor of T runs, and a page takes memory from its first use. Aborts if mmap fails.
template <typename T>
class MappedArray {
 public:
  explicit MappedArray(size_t size) : size_(size) {
    const size_t byte_count = std::max<size_t>(size * sizeof(T), 1);
    void* address =
        mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    NEUROCUT_CHECK(address != MAP_FAILED);
    madvise(address, byte_count, MADV_HUGEPAGE);  // A failure costs only speed.
    elements_ = {static_cast<T*>(address), Unmapper{byte_count}};
  }

  size_t size() const { return size_; }
  T& operator[](size_t index) { return elements_[index]; }
  const T& operator[](size_t index) const { return elements_[index]; }
  std::span<T> GetElements() { return {elements_.get(), size_}; }

 private:
  struct Unmapper {
    void operator()(T* address) const { munmap(address, byte_count); }
    size_t byte_count;
  };

  size_t size_;
  std::unique_ptr<T[], Unmapper> elements_;
};

}  // namespace neurocut::reference
