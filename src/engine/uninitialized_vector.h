#pragma once

#include <boost/core/noinit_adaptor.hpp>
#include <cstddef>
#include <memory>
#include <vector>

namespace neurocut {

// A vector whose resize does not zero trivial elements.
template <typename T>
using UninitializedVector = std::vector<T, boost::noinit_adaptor<std::allocator<T>>>;

// Appends at most `max_count` elements with no capacity check and no branch for each. Nothing else
// may use the vector until the destructor has set its size.
template <typename T>
class Appender {
 public:
  Appender(UninitializedVector<T>& items, size_t max_count) : items_(items) {
    items.resize(items.size() + max_count);
    end_ = items.data() + items.size() - max_count;
  }
  Appender(const Appender&) = delete;
  Appender& operator=(const Appender&) = delete;
  ~Appender() { items_.resize(size()); }

  // Includes the elements that the vector had before.
  size_t size() const { return end_ - items_.data(); }

  void Append(const T& item) { *end_++ = item; }
  // Counts toward `max_count` even if `condition` is false.
  void AppendIf(bool condition, const T& item) {
    *end_ = item;
    end_ += static_cast<size_t>(condition);
  }

 private:
  UninitializedVector<T>& items_;
  T* end_;
};

}  // namespace neurocut
