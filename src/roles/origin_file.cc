#include "roles/origin_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/bytes.h"
#include "base/files.h"
#include "base/replace_file.h"
#include "consensus/naming.h"
#include "roles/data_directory.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWriteInterval = 10s;

uint64_t ReadGeneration(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return 0;
  uint64_t generation = 0;
  if (ioctl(descriptor, FS_IOC_GETVERSION, &generation) != 0) generation = 0;
  close(descriptor);
  return generation;
}

fs::path GetOriginPath(const fs::path& data_directory) {
  return data_directory / kLogDirectoryName / "origin";
}

StatusOr<wire::DirectoryOrigin> CompareIdentities(const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(path));
  ASSIGN_OR_RETURN(const std::string bytes, consensus::StripChecksum(content));
  ByteReader reader(bytes);
  const auto stored = reader.ReadValue<FileIdentity>();
  ASSIGN_OR_RETURN(const FileIdentity present, GetFileIdentity(path));
  if (stored.birth_time_ns != 0 && present.birth_time_ns != 0) {
    return stored.birth_time_ns == present.birth_time_ns ? wire::ORIGINAL_DIRECTORY
                                                         : wire::COPIED_DIRECTORY;
  }
  if (stored.generation != 0 && present.generation != 0) {
    return stored.generation == present.generation ? wire::ORIGINAL_DIRECTORY
                                                   : wire::COPIED_DIRECTORY;
  }
  // Birth times appear or vanish with another file system, but also with another kernel or seccomp
  // profile. Some file systems without them renumber their inodes at every mount.
  return stored.birth_time_ns != present.birth_time_ns && stored.inode != present.inode
             ? wire::COPIED_DIRECTORY
             : wire::UNKNOWN_ORIGIN;
}

}  // namespace

StatusOr<FileIdentity> GetFileIdentity(const fs::path& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_INO, &attributes) != 0) {
    return MakeSystemError("examine", path);
  }
  FileIdentity identity{.inode = attributes.stx_ino, .generation = ReadGeneration(path)};
  if ((attributes.stx_mask & STATX_BTIME) != 0) {
    identity.birth_time_ns =
        attributes.stx_btime.tv_sec * uint64_t{1'000'000'000} + attributes.stx_btime.tv_nsec;
  }
  return identity;
}

wire::DirectoryOrigin OriginFile::ReadOrigin(const fs::path& data_directory) {
  return CompareIdentities(GetOriginPath(data_directory)).value_or(wire::UNKNOWN_ORIGIN);
}

Status OriginFile::WriteOrigin(const fs::path& data_directory) {
  const fs::path path = GetOriginPath(data_directory);
  const std::string temporary_path = path.string() + kPartialFileSuffix;
  unlink(temporary_path.c_str());
  ASSIGN_OR_RETURN(const RandomAccessFile file, RandomAccessFile::Create(temporary_path));
  ASSIGN_OR_RETURN(const FileIdentity identity, GetFileIdentity(temporary_path));
  std::string bytes;
  AppendValue(bytes, identity);
  RETURN_IF_ERROR(file.WriteBytes(0, consensus::AppendChecksum(std::move(bytes))));
  RETURN_IF_ERROR(file.Sync());
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeSystemError("replace", path);
  }
  // A file system may give a renamed file the birth time of the one that it replaces, as NTFS does.
  if (ReadOrigin(data_directory) == wire::COPIED_DIRECTORY) unlink(path.c_str());
  return SyncPath(path.parent_path());
}

Status OriginFile::RenewOrigin(const fs::path& data_directory) {
  return ReadOrigin(data_directory) == wire::ORIGINAL_DIRECTORY ? WriteOrigin(data_directory)
                                                                : OkStatus();
}

void OriginFile::WriteIfDue(runtime::Environment& environment) {
  if (environment.GetTime() < next_write_time_) return;
  next_write_time_ = kDistantFuture;
  // The first write precedes the log's next append. Steps do not wait for the compute queue.
  runtime::RunJobWithResult(
      environment, has_written_ ? runtime::JobQueue::kCompute : runtime::JobQueue::kDiskWrite,
      [data_directory = data_directory_] { return WriteOrigin(data_directory); },
      [this, &environment](const Status& status) {
        has_written_ = true;
        next_write_time_ = environment.GetTime() + kWriteInterval;
        if (!std::exchange(has_failed_, !status.ok()) && has_failed_) {
          environment.Log(runtime::Severity::kWarning, GetMessage(status));
        }
      });
}

}  // namespace neurocut::roles
