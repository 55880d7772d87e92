#include "tools/client/line_reader.h"

#include <poll.h>
#include <simdjson.h>
#include <unistd.h>

#include <cstring>

#include "base/text_lines.h"

namespace neurocut::tools {

StatusOr<LineReader> LineReader::Open(const std::string& path) {
  LineReader reader;
  reader.name_ = path == "-" ? "standard input" : path;
  // Opening /dev/stdin would ignore the offset, and fail for a socket or another user's pipe.
  reader.file_.reset(path == "-" ? fdopen(dup(STDIN_FILENO), "r") : std::fopen(path.c_str(), "re"));
  if (!reader.file_) {
    return MakeError(StatusCode::kInvalidArgument, "cannot open {}: {}", reader.name_,
                     std::strerror(errno));
  }
  return reader;
}

StatusOr<bool> LineReader::ReadLine() {
  line_.clear();
  while (true) {
    char* buffer = buffer_.release();
    const ssize_t size = getline(&buffer, &buffer_size_, file_.get());
    buffer_.reset(buffer);
    if (size > 0) line_.append(buffer, size);
    if (line_.ends_with('\n') || std::feof(file_.get()) != 0) break;
    if (errno != EAGAIN) {
      return MakeError(StatusCode::kInvalidArgument, "cannot read {}: {}", name_,
                       std::strerror(errno));
    }
    // The parent process has set O_NONBLOCK on standard input.
    std::clearerr(file_.get());
    pollfd readable = {.fd = fileno(file_.get()), .events = POLLIN};
    poll(&readable, 1, /*timeout=*/-1);
  }
  if (line_.empty()) return false;
  last_byte_ = line_.back();
  if (last_byte_ == '\n') line_.pop_back();
  ++line_number_;
  if (line_.starts_with(kByteOrderMark)) line_.erase(0, kByteOrderMark.size());
  if (!simdjson::validate_utf8(line_) || line_.contains('\0')) {
    return AddLocation(MakeError(StatusCode::kInvalidArgument,
                                 "the line is not UTF-8 text; save the file as uncompressed UTF-8"),
                       line_number_);
  }
  return true;
}

StatusOr<bool> LineReader::ReadNonBlankLine() {
  while (true) {
    ASSIGN_OR_RETURN(const bool has_line, ReadLine());
    if (!has_line || line_.find_first_not_of(" \t\r") != std::string::npos) return has_line;
  }
}

Status LineReader::AddLocation(const Status& error, uint64_t line_number) const {
  return AddContext(error, fmt::format("{}, line {}", name_, line_number));
}

}  // namespace neurocut::tools
