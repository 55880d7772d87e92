#include "tools/tables/line_reader.h"

#include <poll.h>
#include <simdjson.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/text_lines.h"

namespace neurocut::tools {
namespace {

constexpr size_t kBufferBytes = 64 << 10;

}  // namespace

StatusOr<LineReader> LineReader::Open(const std::string& path,
                                      std::function<Status()> on_slow_input) {
  LineReader reader;
  reader.on_slow_input_ = std::move(on_slow_input);
  reader.name_ = path == "-" ? "standard input" : path;
  // Opening /dev/stdin would ignore the offset, and fail for a socket or another user's pipe.
  reader.file_.reset(path == "-" ? fdopen(dup(STDIN_FILENO), "r") : std::fopen(path.c_str(), "re"));
  if (!reader.file_) {
    return MakeError(StatusCode::kInvalidArgument, "cannot open {}: {}", reader.name_,
                     std::strerror(errno));
  }
  return reader;
}

Status LineReader::WaitForInput() {
  constexpr Duration kMaxWaitedTime = 20ms;
  pollfd readable = {.fd = fileno(file_.get()), .events = POLLIN};
  if (on_slow_input_) {
    const TimePoint start_time = BootClock::now();
    poll(&readable, 1, kMaxWaitedTime / 1ms + 1);
    waited_time_ += BootClock::now() - start_time;
    if (waited_time_ >= kMaxWaitedTime) {
      waited_time_ = {};
      RETURN_IF_ERROR(on_slow_input_());
    }
  }
  // The parent process may have set O_NONBLOCK on standard input.
  poll(&readable, 1, /*timeout=*/-1);
  return OkStatus();
}

Status LineReader::ReadInput() {
  std::array<char, kBufferBytes> bytes;
  ssize_t size = 0;
  do {
    RETURN_IF_ERROR(WaitForInput());
    size = read(fileno(file_.get()), bytes.data(), bytes.size());
  } while (size < 0 && (errno == EAGAIN || errno == EINTR));
  if (size < 0) {
    return MakeError(StatusCode::kInvalidArgument, "cannot read {}: {}", name_,
                     std::strerror(errno));
  }
  input_.append(bytes.data(), size);
  has_read_all_input_ = size == 0;
  return OkStatus();
}

Status LineReader::DecompressInput() {
  std::string_view input = std::string_view(input_).substr(input_offset_);
  buffer_.resize(kBufferBytes);
  ASSIGN_OR_RETURN(const size_t size, decompressor_->Decompress(input, buffer_));
  buffer_.resize(size);
  input_offset_ = input_.size() - input.size();
  if (size != 0 || !input.empty()) return OkStatus();
  input_.clear();
  input_offset_ = 0;
  if (!has_read_all_input_) return ReadInput();
  is_at_end_ = true;
  return decompressor_->IsComplete()
             ? OkStatus()
             : absl::InvalidArgumentError("the compressed data is truncated");
}

Status LineReader::FillBuffer() {
  buffer_offset_ = 0;
  if (!std::exchange(is_format_known_, true)) {
    while (!has_read_all_input_ && Decompressor::IsIncompleteMagicNumber(input_)) {
      RETURN_IF_ERROR(ReadInput());
    }
    decompressor_ = Decompressor::Create(input_);
  }
  if (decompressor_) return AddContext(DecompressInput(), name_);
  if (input_.empty() && !has_read_all_input_) RETURN_IF_ERROR(ReadInput());
  buffer_.swap(input_);
  input_.clear();
  is_at_end_ = buffer_.empty();
  return OkStatus();
}

StatusOr<bool> LineReader::ReadLine() {
  line_.clear();
  while (!line_.ends_with('\n') && !is_at_end_) {
    if (buffer_offset_ == buffer_.size()) RETURN_IF_ERROR(FillBuffer());
    const size_t line_feed_offset = buffer_.find('\n', buffer_offset_);
    const size_t end =
        line_feed_offset == std::string::npos ? buffer_.size() : line_feed_offset + 1;
    line_.append(buffer_, buffer_offset_, end - buffer_offset_);
    buffer_offset_ = end;
  }
  if (line_.empty()) return false;
  last_byte_ = line_.back();
  if (last_byte_ == '\n') line_.pop_back();
  ++line_number_;
  if (line_.starts_with(kByteOrderMark)) line_.erase(0, kByteOrderMark.size());
  if (!simdjson::validate_utf8(line_) || line_.contains('\0')) {
    return AddLocation(MakeError(StatusCode::kInvalidArgument,
                                 "the line is not UTF-8 text; save the file as UTF-8, uncompressed "
                                 "or with gzip or zstd"),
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
