#include "base/files.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace neurocut {

namespace fs = std::filesystem;

FileDescriptor::~FileDescriptor() {
  if (is_open()) close(descriptor_);
}

Status MakeSystemError(std::string_view action, const std::string& subject) {
  const int error = errno;
  return MakeError(error == ENOENT ? StatusCode::kNotFound : StatusCode::kInternal,
                   "cannot {} {}: {}", action, subject, std::system_category().message(error));
}

bool PathExists(const fs::path& path) { return access(path.c_str(), F_OK) == 0; }

StatusOr<std::string> ReadWholeFile(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return MakeSystemError("open", path);
  return ReadToEnd(file, path);
}

StatusOr<std::string> ReadToEnd(const FileDescriptor& file, const std::string& name) {
  constexpr size_t kMaxFileBytes = size_t{64} << 20;
  std::string content;
  std::array<char, 16384> buffer;
  while (content.size() <= kMaxFileBytes) {
    const ssize_t size = read(file.get(), buffer.data(), buffer.size());
    if (size < 0) return MakeSystemError("read", name);
    if (size == 0) return content;
    content.append(buffer.data(), size);
  }
  return MakeError(StatusCode::kOutOfRange, "{} exceeds {} bytes", name, kMaxFileBytes);
}

Status SyncPath(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || fsync(file.get()) != 0) return MakeSystemError("sync", path);
  return OkStatus();
}

void RaiseOpenFileLimit() {
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    // Each later doubling of the kernel's descriptor table would stall an accept for tens of
    // milliseconds, once the process has several threads.
    constexpr rlim_t kTableSize = 16'384;
    const FileDescriptor file(open("/", O_PATH | O_CLOEXEC));
    const FileDescriptor last_file(
        fcntl(file.get(), F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kTableSize) - 1));
  }
}

StatusOr<RandomAccessFile> RandomAccessFile::OpenForReading(const fs::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return MakeSystemError("open", path);
  return RandomAccessFile(std::move(file), path);
}

StatusOr<RandomAccessFile> RandomAccessFile::Create(const fs::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  if (!file.is_open()) return MakeSystemError("create", path);
  return RandomAccessFile(std::move(file), path);
}

StatusOr<RandomAccessFile> RandomAccessFile::CreateTemporary(const fs::path& directory) {
  std::string path = directory / "neurocut-XXXXXX";
  std::string name = "a temporary file in " + directory.string();
  FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file.is_open() || unlink(path.c_str()) != 0) return MakeSystemError("create", name);
  return RandomAccessFile(std::move(file), std::move(name));
}

StatusOr<uint64_t> RandomAccessFile::GetSize() const {
  struct stat attributes{};
  if (fstat(descriptor_.get(), &attributes) != 0) return MakeSystemError("examine", name_);
  return attributes.st_size;
}

Status RandomAccessFile::ReadBytes(uint64_t byte_offset, std::span<std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = pread(descriptor_.get(), bytes.data(), bytes.size(), byte_offset);
    if (size < 0) return MakeSystemError("read", name_);
    if (size == 0) {
      return MakeError(StatusCode::kDataLoss, "{} is truncated before byte {}", name_,
                       byte_offset + bytes.size());
    }
    bytes = bytes.subspan(size);
    byte_offset += size;
  }
  return OkStatus();
}

Status RandomAccessFile::WriteBytes(uint64_t byte_offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = pwrite(descriptor_.get(), bytes.data(), bytes.size(), byte_offset);
    if (size < 0) return MakeSystemError("write", name_);
    bytes.remove_prefix(size);
    byte_offset += size;
  }
  return OkStatus();
}

Status RandomAccessFile::Sync() const {
  return fsync(descriptor_.get()) == 0 ? OkStatus() : MakeSystemError("sync", name_);
}

fs::path GetTemporaryDirectory() {
  const char* directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

}  // namespace neurocut
