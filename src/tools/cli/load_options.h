#pragma once

#include <CLI/CLI.hpp>

#include "plan/gateway_count.h"

namespace neurocut::tools {

// Adds --score-rate and --train-rate, from which `command` chooses the number of gateways.
inline void AddLoadOptions(CLI::App& command, plan::StatedLoad& load) {
  const CLI::Range range(0, 1'000'000'000);
  command
      .add_option("--score-rate", load.scored_rows_per_second,
                  "Peak scored rows a second, for which a new cluster gets enough gateways")
      ->check(range);
  command
      .add_option("--train-rate", load.trained_rows_per_second,
                  "Peak trained rows a second, likewise")
      ->check(range);
}

}  // namespace neurocut::tools
