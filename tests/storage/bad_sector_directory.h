#pragma once

#include <optional>

#include "tests/simulation/simulated_disk.h"

namespace neurocut::storage {

// The sector at `bad_offset` of each file gives an I/O error.
class BadSectorDirectory final : public runtime::Directory {
 public:
  StatusOr<std::string> ReadFile(const std::string& name, uint64_t offset, uint64_t size) override {
    if (bad_offset && offset < *bad_offset + 512 && *bad_offset < offset + size) {
      return absl::DataLossError("Input/output error");
    }
    return disk_.ReadFile(name, offset, size);
  }
  StatusOr<std::vector<std::string>> ListFiles() override { return disk_.ListFiles(); }
  StatusOr<uint64_t> GetFileSize(const std::string& name) override {
    return disk_.GetFileSize(name);
  }
  StatusOr<std::unique_ptr<runtime::WritableFile>> CreateFile(const std::string& name) override {
    return disk_.CreateFile(name);
  }
  Status SyncFile(const std::string& name) override { return disk_.SyncFile(name); }
  Status RenameFile(const std::string& old_name, const std::string& new_name) override {
    return disk_.RenameFile(old_name, new_name);
  }
  Status RemoveFile(const std::string& name) override { return disk_.RemoveFile(name); }
  Status Sync() override { return disk_.Sync(); }

  std::optional<uint64_t> bad_offset;

 private:
  simulation::SimulatedDisk disk_;
};

}  // namespace neurocut::storage
