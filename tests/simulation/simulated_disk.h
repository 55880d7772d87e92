#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "runtime/directory.h"

namespace neurocut::simulation {

// A directory in memory that keeps only what a file system must keep when power fails. It must
// outlive the files that it opens. Not thread-safe.
class SimulatedDisk final : public runtime::Directory {
 public:
  // The content of each file, by name.
  using Image = std::map<std::string, std::string>;

  static constexpr std::string_view kFullMessage = "No space left on device";

  StatusOr<std::vector<std::string>> ListFiles() override;
  StatusOr<uint64_t> GetFileSize(const std::string& name) override;
  StatusOr<std::string> ReadFile(const std::string& name, uint64_t offset, uint64_t size) override;
  StatusOr<std::unique_ptr<runtime::WritableFile>> CreateFile(const std::string& name) override;
  StatusOr<uint64_t> GetFreeBytes() override;
  Status SyncFile(const std::string& name) override;
  Status RenameFile(const std::string& old_name, const std::string& new_name) override;
  Status RemoveFile(const std::string& name) override;
  Status Sync() override;

  // Keeps a random subset of the unsynced name changes, and a random prefix of each file's unsynced
  // bytes, in which some may be zeros.
  void LosePower(Random& random);
  // After `count` more writing calls, all of them fail without an effect: the process has died.
  void set_remaining_write_count(std::optional<uint32_t> count) { remaining_write_count_ = count; }
  // While the disk is full, an append writes half of its bytes and fails.
  void set_full(bool is_full) { is_full_ = is_full; }
  // An append that would exceed `byte_count` in all files fails in the same way.
  void set_capacity(uint64_t byte_count) { capacity_ = byte_count; }
  // A planted bug: syncs report success and do nothing.
  void set_ignores_syncs(bool ignores_syncs) { ignores_syncs_ = ignores_syncs; }

  Image CopyImage() const;
  // Replaces all files, durably.
  void RestoreImage(const Image& image);
  // Inverts one bit in place, also under an open file. Requires `offset` to exist.
  void FlipBit(const std::string& name, uint64_t offset);
  uint64_t CountBytes() const;

 private:
  struct Inode {
    std::string content;
    size_t synced_size = 0;
  };
  using NameTable = std::map<std::string, std::shared_ptr<Inode>>;
  // One atomic change. A null inode removes the name.
  using NameChange = NameTable;
  class File;

  static void ApplyChange(const NameChange& change, NameTable& names);
  Status BeginWrite();
  StatusOr<std::shared_ptr<Inode>> FindInode(const std::string& name) const;
  Status SyncInode(Inode& inode);
  Status ChangeNames(NameChange change);

  NameTable names_;
  NameTable synced_names_;
  std::vector<NameChange> unsynced_changes_;
  std::optional<uint32_t> remaining_write_count_;
  bool is_full_ = false;
  std::optional<uint64_t> capacity_;
  bool ignores_syncs_ = false;
};

}  // namespace neurocut::simulation
