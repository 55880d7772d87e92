#include "model/arithmetic.h"

namespace neurocut::model {

double ComputeExponential(double x) {
  // ln 2 in two parts, of which the first has 32 significant bits and so multiplies exactly.
  constexpr double kLn2High = 0x1.62e42feep-1;
  constexpr double kLn2Low = 0x1.a39ef35793c76p-33;
  constexpr int kTaylorDegree = 13;
  x = std::clamp(x, -700.0, 700.0);
  const int64_t exponent = __builtin_llrint(x * (1 / (kLn2High + kLn2Low)));
  const auto multiple = static_cast<double>(exponent);
  const double remainder = (x - multiple * kLn2High) - multiple * kLn2Low;
  double series = 1;
#pragma GCC unroll 13
  for (int degree = kTaylorDegree; degree > 0; --degree) {
    series = 1 + series * (remainder * (1.0 / degree));
  }
  return series * std::bit_cast<double>(static_cast<uint64_t>(exponent + 1023) << 52);
}

}  // namespace neurocut::model
