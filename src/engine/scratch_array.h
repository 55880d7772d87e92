// Arrays for inner loops, where the initialization and capacity checks of std::vector dominate.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <type_traits>
#include <utility>

#include "base/block_cache.h"
#include "base/status.h"

namespace neurocut::engine {

// The conditional operator for an unpredictable `condition`: it compiles to a conditional move.
template <typename T>
[[gnu::always_inline]] inline T SelectValue(bool condition, T if_true, T if_false) {
  asm("" : "+r"(if_true), "+r"(if_false));
  return condition ? if_true : if_false;
}

// A vector whose new elements are uninitialized. Thread safety is that of std::vector.
template <typename T, size_t kAlignment = alignof(std::max_align_t)>
  requires std::is_trivially_copyable_v<T>
class ScratchArray {
 public:
  ScratchArray() = default;
  explicit ScratchArray(size_t size) { resize(size); }
  ScratchArray(ScratchArray&& other) noexcept { *this = std::move(other); }
  ScratchArray& operator=(ScratchArray&& other) noexcept {
    std::swap(items_, other.items_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
    return *this;
  }
  ~ScratchArray() { FreeItems(); }

  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
  T* data() { return items_; }
  const T* data() const { return items_; }
  T* begin() { return data(); }
  T* end() { return data() + size_; }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size_; }
  T& operator[](size_t index) { return data()[index]; }
  const T& operator[](size_t index) const { return data()[index]; }

  void clear() { size_ = 0; }
  void reserve(size_t capacity) {
    if (capacity > capacity_) Reallocate(capacity);
  }
  void resize(size_t size) {
    if (size > capacity_) [[unlikely]]
      Reallocate(std::max({size, 2 * capacity_, kMinCapacity}));
    size_ = size;
  }
  // `items` must not be in this array.
  void append_range(std::span<const T> items) {
    resize(size_ + items.size());
    std::copy_n(items.data(), items.size(), end() - items.size());
  }

 private:
  static constexpr size_t kMinCapacity = 32;

  // NOLINTNEXTLINE(bugprone-sizeof-expression): T may be a pointer.
  static constexpr size_t kItemBytes = sizeof(T);
  static_assert(kAlignment <= kBlockAlignment);

  void FreeItems() {
    if (items_ != nullptr) FreeBlock(static_cast<void*>(items_), capacity_ * kItemBytes);
  }

  [[gnu::noinline]] void Reallocate(size_t capacity) {
    const size_t byte_count = GetBlockSize(capacity * kItemBytes);
    // realloc moves the pages of a large array without copying them.
    if (kAlignment <= alignof(std::max_align_t) && size_ * kItemBytes > kMaxCachedBlockBytes) {
      items_ = static_cast<T*>(GrowUncachedBlock(static_cast<void*>(items_), byte_count));
    } else {
      if (size_ == 0) FreeItems();
      auto* const items = static_cast<T*>(AllocateBlock(byte_count));
      std::copy_n(items_, size_, items);
      if (size_ != 0) FreeItems();
      items_ = items;
    }
    capacity_ = byte_count / kItemBytes;
  }

  T* items_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// No vector that starts at a multiple of its length crosses a cache line.
template <typename T>
using AlignedScratchArray = ScratchArray<T, 64>;

// Appends at most `max_count` elements with no capacity check and no branch for each. Nothing else
// may use the array until the destructor has set its size.
//
// Elements are built in place from their fields. A temporary would be written field by field and
// then read as a whole, which the CPU cannot forward from its store buffer.
template <typename T>
class Appender {
 public:
  Appender(ScratchArray<T>& items, size_t max_count) : items_(items) {
    items.resize(items.size() + max_count);
    end_ = items.end() - max_count;
  }
  Appender(const Appender&) = delete;
  Appender& operator=(const Appender&) = delete;
  ~Appender() { items_.resize(size()); }

  // Includes the elements that the array had before.
  size_t size() const { return end_ - items_.data(); }

  // Counts toward `max_count` even if `condition` is false.
  [[gnu::always_inline]] void AppendIf(bool condition, const auto&... fields) {
    new (end_) T{fields...};
    end_ += static_cast<size_t>(condition);
  }
  [[gnu::always_inline]] void Append(const auto&... fields) { AppendIf(true, fields...); }

 private:
  ScratchArray<T>& items_;
  T* end_;
};

}  // namespace neurocut::engine
