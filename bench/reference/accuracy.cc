// Measures how the difference between scores and a float64 evaluation grows with depth.
#include "tests/reference/generated_network_error.h"

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception aborts with its message.
int main() {
  for (const size_t hidden_layer_count : {1, 3, 6, 10, 20}) {
    fmt::print(
        "{} sparse hidden layers: largest score error {:.1e}\n", hidden_layer_count,
        neurocut::reference::MeasureGeneratedNetworkError(hidden_layer_count, 20'000, 20'000));
  }
  return 0;
}
