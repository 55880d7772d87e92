#include "tools/launcher/log_files.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>
#include <span>
#include <vector>

namespace neurocut::tools {

namespace fs = std::filesystem;

StatusOr<FileDescriptor> OpenLogFile(const fs::path& path) {
  std::error_code ignored;  // The call of open reports the consequence.
  fs::create_directories(path.parent_path(), ignored);
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!file.is_open()) return MakeSystemError("open", path);
  return file;
}

std::string ReadLogTail(const fs::path& path) {
  constexpr size_t kLineCount = 6;
  const std::string content = ReadWholeFile(path).value_or("");
  const std::vector<std::string> lines = absl::StrSplit(content, '\n', absl::SkipEmpty());
  std::string tail;
  for (const std::string& line : std::span(lines).last(std::min(kLineCount, lines.size()))) {
    tail += "\n    " + line;
  }
  return tail;
}

}  // namespace neurocut::tools
