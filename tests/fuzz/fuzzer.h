// Defines the entry point of a libFuzzer target. Include it once, and define TestInput.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace neurocut {

// Must not crash, leak or fail a check, whatever `input` is.
void TestInput(std::string_view input);

}  // namespace neurocut

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  neurocut::TestInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
