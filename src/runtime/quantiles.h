// The quantiles at which traces report the completion of parallel work.
#pragma once

#include <array>
#include <cstddef>

namespace neurocut::runtime {

struct Quantile {
  const char* name;  // Public, as a label of metrics.
  size_t percent;

  // How many of `count` participants have finished at this quantile.
  constexpr size_t GetRank(size_t count) const { return (count * percent + 99) / 100; }
};

inline constexpr auto kQuantiles =
    std::to_array<Quantile>({{"half", 50}, {"p90", 90}, {"last", 100}});

}  // namespace neurocut::runtime
