// Unordered atomic access to the elements of plain arrays that the threads of one pass share.
#pragma once

#include <atomic>
#include <type_traits>

namespace neurocut::plan {

template <typename T>
T LoadRelaxed(const T& value) {
  return std::atomic_ref(const_cast<T&>(value)).load(std::memory_order_relaxed);
}

template <typename T>
void StoreRelaxed(T& destination, std::type_identity_t<T> value) {
  std::atomic_ref(destination).store(value, std::memory_order_relaxed);
}

// Returns the previous value.
template <typename T>
T AddRelaxed(T& sum, std::type_identity_t<T> term) {
  return std::atomic_ref(sum).fetch_add(term, std::memory_order_relaxed);
}

// Moves `amount` from `source` to `destination`, unless that would raise it above `capacity`.
template <typename T>
bool TransferLoad(T& source, T& destination, T amount, T capacity) {
  const bool fits = AddRelaxed(destination, amount) + amount <= capacity;
  AddRelaxed(fits ? source : destination, -amount);
  return fits;
}

}  // namespace neurocut::plan
