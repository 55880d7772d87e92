#include "tools/client/line_reader.h"

#include <simdjson.h>

#include <cstring>

#include "base/text_lines.h"

namespace neurocut::tools {

StatusOr<LineReader> LineReader::Open(const std::string& path) {
  LineReader reader;
  reader.name_ = path == "-" ? "standard input" : path;
  reader.file_.open(path == "-" ? "/dev/stdin" : path, std::ios::binary);
  if (!reader.file_) {
    return MakeError(StatusCode::kInvalidArgument, "cannot open {}: {}", reader.name_,
                     std::strerror(errno));
  }
  return reader;
}

StatusOr<bool> LineReader::ReadLine() {
  if (!std::getline(file_, line_)) {
    if (!file_.bad()) return false;
    return MakeError(StatusCode::kInvalidArgument, "cannot read {}: {}", name_,
                     std::strerror(errno));
  }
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
