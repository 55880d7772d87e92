#pragma once

#include <cstdint>
#include <cstdio>
#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "tools/tables/decompressor.h"

namespace neurocut::tools {

// Reads the lines of a UTF-8 file or of standard input, which may be compressed with gzip or zstd.
// Not thread-safe.
class LineReader {
 public:
  // `path` "-" is standard input, from its present offset on. See TableOptions::on_slow_input.
  static StatusOr<LineReader> Open(const std::string& path,
                                   std::function<Status()> on_slow_input = nullptr);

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
  // Empty for uncompressed input.
  std::string_view GetCompressorName() const {
    return decompressor_ ? decompressor_->GetProgramName() : "";
  }
  uint64_t line_number() const { return line_number_; }
  const std::string& name() const { return name_; }

  // Returns `error` with the file's name and `line_number` before its message.
  Status AddLocation(const Status& error, uint64_t line_number) const;

 private:
  LineReader() = default;
  // Replaces buffer_ with the next bytes of text, if any, and sets is_at_end_ after the last.
  Status FillBuffer();
  Status DecompressInput();
  // Appends to input_, or sets has_read_all_input_.
  Status ReadInput();
  Status WaitForInput();

  std::string name_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
  std::function<Status()> on_slow_input_;
  Duration waited_time_{};  // Since the last call of on_slow_input_.
  // The buffer of file_ is not used, because poll cannot see it.
  std::string input_;
  size_t input_offset_ = 0;
  bool has_read_all_input_ = false;
  bool is_format_known_ = false;
  std::unique_ptr<Decompressor> decompressor_;  // Null for uncompressed input.
  std::string buffer_;
  size_t buffer_offset_ = 0;
  bool is_at_end_ = false;
  std::string line_;
  char last_byte_ = 0;
  uint64_t line_number_ = 0;
};

}  // namespace neurocut::tools
