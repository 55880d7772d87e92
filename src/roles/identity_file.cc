#include "roles/identity_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/bytes.h"
#include "consensus/naming.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

uint64_t ReadGeneration(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return 0;
  uint64_t generation = 0;
  if (ioctl(descriptor, FS_IOC_GETVERSION, &generation) != 0) generation = 0;
  close(descriptor);
  return generation;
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

StatusOr<RandomAccessFile> CreateIdentityFile(const fs::path& path, size_t padding_size) {
  ASSIGN_OR_RETURN(RandomAccessFile file, RandomAccessFile::Create(path));
  ASSIGN_OR_RETURN(const FileIdentity identity, GetFileIdentity(path));
  std::string bytes;
  AppendValue(bytes, identity);
  bytes.append(padding_size, '\0');
  RETURN_IF_ERROR(file.WriteBytes(0, consensus::AppendChecksum(std::move(bytes))));
  return file;
}

std::string FormatForeignIdentity() {
  std::string bytes;
  AppendValue(bytes, FileIdentity{.birth_time_ns = 1});
  return consensus::AppendChecksum(std::move(bytes));
}

wire::DirectoryOrigin ReadIdentityFile(const fs::path& path) {
  return CompareIdentities(path).value_or(wire::UNKNOWN_ORIGIN);
}

}  // namespace neurocut::roles
