#include "base/log_rotation.h"

namespace neurocut {

namespace fs = std::filesystem;

void RotateLogFile(const fs::path& path, uint64_t max_bytes) {
  std::error_code error;
  if (fs::file_size(path, error) <= max_bytes || error) return;
  // The file is truncated even if the copy fails, because the disk may be full.
  fs::copy_file(path, path.string() + ".1", fs::copy_options::overwrite_existing, error);
  fs::resize_file(path, 0, error);
}

}  // namespace neurocut
