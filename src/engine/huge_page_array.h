// Arrays that are accessed at random, and so must not miss the TLB on every access.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <utility>

#include "base/prefetch.h"

namespace neurocut::engine {

inline constexpr size_t kCacheLineBytes = 64;

// Prefetches the line `byte_count` bytes after `address`. It may be past the end of the array.
[[gnu::always_inline]] inline void PrefetchAhead(const void* address, size_t byte_count) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): such a pointer may not be formed by addition.
  PrefetchLine(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(address) + byte_count));
}

// Zero-initialized memory, in whole, aligned cache lines. Below half a huge page it comes from the
// heap. Above, it is a mapping of transparent huge pages that grows without copying and is resident
// only where it was written.
class HugePageBuffer {
 public:
  HugePageBuffer() = default;
  HugePageBuffer(HugePageBuffer&& other) noexcept { *this = std::move(other); }
  HugePageBuffer& operator=(HugePageBuffer&& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(capacity_, other.capacity_);
    return *this;
  }
  ~HugePageBuffer();

  void* data() const { return data_; }

  // Keeps the contents, and may change data(). Aborts if the system refuses the memory.
  void Reserve(size_t byte_count) {
    if (byte_count > capacity_) Reallocate(byte_count);
  }

 private:
  void Reallocate(size_t byte_count);

  void* data_ = nullptr;
  size_t capacity_ = 0;
};

// An array that can only grow. New elements have all bits 0. Thread safety is that of std::vector.
template <typename T>
  requires std::is_trivially_copyable_v<T>
class HugePageArray {
 public:
  HugePageArray() = default;
  explicit HugePageArray(size_t size) { Grow(size); }
  HugePageArray(HugePageArray&& other) noexcept { *this = std::move(other); }
  HugePageArray& operator=(HugePageArray&& other) noexcept {
    buffer_ = std::move(other.buffer_);
    std::swap(size_, other.size_);
    return *this;
  }

  size_t size() const { return size_; }
  size_t size_bytes() const { return size_ * sizeof(T); }
  T* data() { return static_cast<T*>(buffer_.data()); }
  const T* data() const { return static_cast<const T*>(buffer_.data()); }
  T& operator[](size_t index) { return data()[index]; }
  const T& operator[](size_t index) const { return data()[index]; }
  std::span<const T> span() const { return {data(), size_}; }

  // Appends `count` elements.
  void Grow(size_t count) {
    size_ += count;
    buffer_.Reserve(size_bytes());
  }

  void Append(const T& value) {
    Grow(1);
    data()[size_ - 1] = value;
  }

 private:
  HugePageBuffer buffer_;
  size_t size_ = 0;
};

}  // namespace neurocut::engine
