#pragma once

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <string>

#include "base/status.h"

namespace neurocut::tools {

// Reads the lines of a UTF-8 file or of standard input. Not thread-safe.
class LineReader {
 public:
  // `path` "-" is standard input, from its present offset on.
  static StatusOr<LineReader> Open(const std::string& path);

  // Replaces line() and returns true, or returns false at the end of the input.
  StatusOr<bool> ReadLine();
  // Like ReadLine, but skips lines of white space.
  StatusOr<bool> ReadNonBlankLine();

  // Without the line feed and the byte order mark.
  std::string& line() { return line_; }
  // Of the last line that was read, including its line feed if the input has one.
  char last_byte() const { return last_byte_; }
  // False for a last line that the input does not terminate.
  bool has_line_feed() const { return last_byte_ == '\n'; }
  uint64_t line_number() const { return line_number_; }
  const std::string& name() const { return name_; }

  // Returns `error` with the file's name and `line_number` before its message.
  Status AddLocation(const Status& error, uint64_t line_number) const;

 private:
  LineReader() = default;

  std::string name_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
  std::unique_ptr<char, void (*)(void*)> buffer_{nullptr, std::free};  // For getline.
  size_t buffer_size_ = 0;
  std::string line_;
  char last_byte_ = 0;
  uint64_t line_number_ = 0;
};

}  // namespace neurocut::tools
