// Output of a command's notes, warnings and errors.
#pragma once

#include <cstdio>
#include <string>
#include <string_view>

namespace neurocut {

// Writes one line to standard error. Unlike fmt::print, it does not throw if the write fails.
inline void PrintNote(std::string_view note) {
  const std::string line = std::string(note) + '\n';
  std::fwrite(line.data(), 1, line.size(), stderr);
}

}  // namespace neurocut
