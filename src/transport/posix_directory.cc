#include "transport/posix_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

namespace neurocut::transport {
namespace {

using Path = std::filesystem::path;

// Dirty bytes after which write-back starts, so that a large file's Sync has little left to write
// and does not delay the Sync of a small file on the same disk.
constexpr uint64_t kWriteBackBytes = uint64_t{1} << 20;

Status MakeFileError(std::string_view operation, const Path& path, int error_number = errno) {
  return absl::ErrnoToStatus(error_number, fmt::format("cannot {} {}", operation, path.string()));
}

// A disk reports a bad sector with EIO, and so does a file system that finds a wrong checksum.
Status MakeReadError(const Path& path, int error_number = errno) {
  const Status error = MakeFileError("read", path, error_number);
  return error_number == EIO ? absl::DataLossError(error.message()) : error;
}

class OpenFile {
 public:
  static StatusOr<OpenFile> Open(const Path& path, int flags) {
    const int descriptor = TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, 0600));
    if (descriptor < 0) return MakeFileError("open", path);
    return OpenFile(descriptor, path);
  }

  OpenFile(OpenFile&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}
  ~OpenFile() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  int descriptor() const { return descriptor_; }
  const Path& path() const { return path_; }

  StatusOr<uint64_t> GetSize() const {
    struct stat attributes{};
    if (fstat(descriptor_, &attributes) != 0) return MakeFileError("stat", path_);
    return attributes.st_size;
  }

 private:
  OpenFile(int descriptor, Path path) : descriptor_(descriptor), path_(std::move(path)) {}

  int descriptor_;
  Path path_;
};

Status SyncDirectory(const Path& path) {
  ASSIGN_OR_RETURN(const OpenFile directory, OpenFile::Open(path, O_RDONLY | O_DIRECTORY));
  return fsync(directory.descriptor()) == 0 ? OkStatus() : MakeFileError("sync", path);
}

// `path` is absolute.
Status CreateDirectoryDurably(const Path& path) {
  if (access(path.c_str(), F_OK) == 0) return OkStatus();
  RETURN_IF_ERROR(CreateDirectoryDurably(path.parent_path()));
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return MakeFileError("create", path);
  return SyncDirectory(path.parent_path());
}

class PosixWritableFile final : public runtime::WritableFile {
 public:
  explicit PosixWritableFile(OpenFile file) : file_(std::move(file)) {}

  Status Append(std::string_view bytes) override {
    while (error_.ok() && !bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          write(file_.descriptor(), bytes.data(), std::min(bytes.size(), kWriteBackBytes)));
      if (count < 0) return error_ = MakeFileError("write", file_.path());
      bytes.remove_prefix(count);
      size_ += count;
      if (size_ - write_back_offset_ >= kWriteBackBytes) StartWriteBack();
    }
    return error_;
  }

  Status Sync() override {
    // The kernel reports a write-back error once, so a second fdatasync would falsely succeed.
    if (error_.ok() && fdatasync(file_.descriptor()) != 0) {
      error_ = MakeFileError("sync", file_.path());
    }
    write_back_offset_ = size_;
    return error_;
  }

 private:
  // Only a hint. Without a WAIT flag it consumes no error that Sync has to report.
  void StartWriteBack() {
    sync_file_range(file_.descriptor(), write_back_offset_, size_ - write_back_offset_,
                    SYNC_FILE_RANGE_WRITE);
    write_back_offset_ = size_;
  }

  OpenFile file_;
  uint64_t size_ = 0;
  uint64_t write_back_offset_ = 0;
  Status error_;
};

class PosixDirectory final : public runtime::Directory {
 public:
  explicit PosixDirectory(Path path) : path_(std::move(path)) {}

  StatusOr<std::vector<std::string>> ListFiles() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
         entry.increment(error)) {
      std::error_code stat_error;
      if (entry->is_regular_file(stat_error)) names.push_back(entry->path().filename());
      // Another thread may have removed the file.
      if (stat_error && stat_error != std::errc::no_such_file_or_directory) {
        return MakeFileError("stat", entry->path(), stat_error.value());
      }
    }
    if (error) return MakeFileError("list", path_, error.value());
    std::ranges::sort(names);
    return names;
  }

  StatusOr<uint64_t> GetFileSize(const std::string& name) override {
    ASSIGN_OR_RETURN(const OpenFile file, Open(name, O_RDONLY));
    return file.GetSize();
  }

  StatusOr<std::string> ReadFile(const std::string& name, uint64_t offset, uint64_t size) override {
    ASSIGN_OR_RETURN(const OpenFile file, Open(name, O_RDONLY));
    ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
    std::string bytes(std::min(size, file_size - std::min(offset, file_size)), '\0');
    for (size_t read_bytes = 0; read_bytes < bytes.size();) {
      const ssize_t count = TEMP_FAILURE_RETRY(pread(
          file.descriptor(), &bytes[read_bytes], bytes.size() - read_bytes, offset + read_bytes));
      if (count < 0) return MakeReadError(file.path());
      if (count == 0) bytes.resize(read_bytes);
      read_bytes += count;
    }
    return bytes;
  }

  StatusOr<uint64_t> GetFreeBytes() override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path_, error);
    if (error) return MakeFileError("measure the free space of", path_, error.value());
    // A file system without a size, such as ramfs, reports zeros.
    return space.capacity == 0 ? Directory::GetFreeBytes() : space.available;
  }

  // The read that follows reports any error.
  void EvictFile(const std::string& name) override {
    if (const StatusOr<OpenFile> file = Open(name, O_RDONLY); file.ok()) {
      posix_fadvise(file->descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  StatusOr<std::unique_ptr<runtime::WritableFile>> CreateFile(const std::string& name) override {
    // A new inode, so that an open handle to the old file cannot write into this one.
    RETURN_IF_ERROR(RemoveFile(name));
    ASSIGN_OR_RETURN(OpenFile file, Open(name, O_WRONLY | O_CREAT | O_EXCL));
    return std::make_unique<PosixWritableFile>(std::move(file));
  }

  Status SyncFile(const std::string& name) override {
    ASSIGN_OR_RETURN(const OpenFile file, Open(name, O_RDONLY));
    if (fdatasync(file.descriptor()) != 0) return MakeFileError("sync", file.path());
    // Pages whose write-back failed stay cached and count as clean, so no sync writes them.
    const int error_number = posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    return error_number == 0 ? OkStatus() : MakeFileError("evict", file.path(), error_number);
  }

  Status RenameFile(const std::string& old_name, const std::string& new_name) override {
    ASSIGN_OR_RETURN(const Path old_path, GetPath(old_name));
    ASSIGN_OR_RETURN(const Path new_path, GetPath(new_name));
    if (rename(old_path.c_str(), new_path.c_str()) != 0) return MakeFileError("rename", old_path);
    return OkStatus();
  }

  Status RemoveFile(const std::string& name) override {
    ASSIGN_OR_RETURN(const Path path, GetPath(name));
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return MakeFileError("remove", path);
    return OkStatus();
  }

  Status Sync() override { return SyncDirectory(path_); }

 private:
  StatusOr<Path> GetPath(const std::string& name) const {
    if (name.empty() || name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
      return MakeError(StatusCode::kInvalidArgument, "\"{}\" is not a file name", name);
    }
    return path_ / name;
  }

  StatusOr<OpenFile> Open(const std::string& name, int flags) const {
    ASSIGN_OR_RETURN(const Path path, GetPath(name));
    return OpenFile::Open(path, flags);
  }

  const Path path_;
};

}  // namespace

StatusOr<std::unique_ptr<runtime::Directory>> OpenPosixDirectory(
    const std::filesystem::path& path) {
  std::error_code error;
  const Path absolute_path = std::filesystem::absolute(path, error);
  if (error) return MakeFileError("resolve", path, error.value());
  RETURN_IF_ERROR(CreateDirectoryDurably(absolute_path));
  RETURN_IF_ERROR(SyncDirectory(absolute_path));
  // Another program may have created the directory without a sync. An unreadable parent was
  // prepared by an administrator.
  if (Status status = SyncDirectory(absolute_path / "..");
      !status.ok() && !absl::IsPermissionDenied(status) && !absl::IsInvalidArgument(status)) {
    return status;
  }
  return std::make_unique<PosixDirectory>(absolute_path);
}

}  // namespace neurocut::transport
