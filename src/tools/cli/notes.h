// Output of a command's notes, warnings and errors.
#pragma once

#include <cstdio>
#include <string>

namespace neurocut::tools {

// Writes one line to standard error. Unlike fmt::print, it does not throw if the write fails.
inline void PrintNote(const std::string& note) {
  const std::string line = note + '\n';
  std::fwrite(line.data(), 1, line.size(), stderr);
}

}  // namespace neurocut::tools
