#include "tests/simulation/simulated_disk.h"

#include <algorithm>

namespace neurocut::simulation {

class SimulatedDisk::File final : public runtime::WritableFile {
 public:
  File(SimulatedDisk& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}

  Status Append(std::string_view bytes) override {
    RETURN_IF_ERROR(disk_.BeginWrite());
    const bool is_full =
        disk_.is_full_ || (disk_.capacity_ && disk_.CountBytes() + bytes.size() > *disk_.capacity_);
    inode_->content.append(is_full ? bytes.substr(0, bytes.size() / 2) : bytes);
    return is_full ? MakeError(StatusCode::kResourceExhausted, "{}", kFullMessage) : OkStatus();
  }
  Status Sync() override { return disk_.SyncInode(*inode_); }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<Inode> inode_;
};

Status SimulatedDisk::BeginWrite() {
  if (!remaining_write_count_) return OkStatus();
  if (*remaining_write_count_ == 0) return absl::AbortedError("the process has died");
  --*remaining_write_count_;
  return OkStatus();
}

auto SimulatedDisk::FindInode(const std::string& name) const -> StatusOr<std::shared_ptr<Inode>> {
  const auto found = names_.find(name);
  if (found == names_.end()) return MakeError(StatusCode::kNotFound, "{} does not exist", name);
  return found->second;
}

Status SimulatedDisk::SyncInode(Inode& inode) {
  RETURN_IF_ERROR(BeginWrite());
  if (!ignores_syncs_) inode.synced_size = inode.content.size();
  return OkStatus();
}

void SimulatedDisk::ApplyChange(const NameChange& change, NameTable& names) {
  for (const auto& [name, inode] : change) {
    if (inode) {
      names[name] = inode;
    } else {
      names.erase(name);
    }
  }
}

Status SimulatedDisk::ChangeNames(NameChange change) {
  RETURN_IF_ERROR(BeginWrite());
  ApplyChange(change, names_);
  unsynced_changes_.push_back(std::move(change));
  return OkStatus();
}

StatusOr<std::vector<std::string>> SimulatedDisk::ListFiles() {
  std::vector<std::string> names;
  for (const auto& [name, inode] : names_) names.push_back(name);
  return names;
}

StatusOr<uint64_t> SimulatedDisk::GetFileSize(const std::string& name) {
  ASSIGN_OR_RETURN(const auto inode, FindInode(name));
  return inode->content.size();
}

StatusOr<std::string> SimulatedDisk::ReadFile(const std::string& name, uint64_t offset,
                                              uint64_t size) {
  ASSIGN_OR_RETURN(const auto inode, FindInode(name));
  return inode->content.substr(std::min<uint64_t>(offset, inode->content.size()), size);
}

StatusOr<std::unique_ptr<runtime::WritableFile>> SimulatedDisk::CreateFile(
    const std::string& name) {
  auto inode = std::make_shared<Inode>();
  RETURN_IF_ERROR(ChangeNames({{name, inode}}));
  return std::make_unique<File>(*this, std::move(inode));
}

Status SimulatedDisk::SyncFile(const std::string& name) {
  ASSIGN_OR_RETURN(const auto inode, FindInode(name));
  return SyncInode(*inode);
}

Status SimulatedDisk::RenameFile(const std::string& old_name, const std::string& new_name) {
  ASSIGN_OR_RETURN(const auto inode, FindInode(old_name));
  return ChangeNames({{old_name, nullptr}, {new_name, inode}});
}

Status SimulatedDisk::RemoveFile(const std::string& name) { return ChangeNames({{name, nullptr}}); }

Status SimulatedDisk::Sync() {
  RETURN_IF_ERROR(BeginWrite());
  if (ignores_syncs_) return OkStatus();
  synced_names_ = names_;
  unsynced_changes_.clear();
  return OkStatus();
}

void SimulatedDisk::LosePower(Random& random) {
  for (const NameChange& change : std::exchange(unsynced_changes_, {})) {
    if (random.DrawBool(0.5)) ApplyChange(change, synced_names_);
  }
  names_ = synced_names_;
  for (const auto& [name, inode] : names_) {
    std::string& content = inode->content;
    const size_t unsynced_size = content.size() - inode->synced_size;
    const size_t kept_size = random.DrawBool(0.3) ? 0 : random.DrawBelow(unsynced_size + 1);
    content.resize(inode->synced_size + kept_size);
    if (random.DrawBool(0.3)) {
      const size_t offset = inode->synced_size + random.DrawBelow(kept_size);
      std::fill_n(&content[offset], random.DrawBelow(content.size() - offset + 1), '\0');
    }
    inode->synced_size = content.size();
  }
}

SimulatedDisk::Image SimulatedDisk::CopyImage() const {
  Image image;
  for (const auto& [name, inode] : names_) image[name] = inode->content;
  return image;
}

void SimulatedDisk::RestoreImage(const Image& image) {
  names_.clear();
  for (const auto& [name, content] : image) {
    names_[name] = std::make_shared<Inode>(Inode{content, content.size()});
  }
  synced_names_ = names_;
  unsynced_changes_.clear();
}

void SimulatedDisk::FlipBit(const std::string& name, uint64_t offset) {
  names_.at(name)->content.at(offset) ^= 1;
}

StatusOr<uint64_t> SimulatedDisk::GetFreeBytes() {
  if (!capacity_) return Directory::GetFreeBytes();
  return *capacity_ - std::min(*capacity_, CountBytes());
}

uint64_t SimulatedDisk::CountBytes() const {
  uint64_t byte_count = 0;
  for (const auto& [name, inode] : names_) byte_count += inode->content.size();
  return byte_count;
}

}  // namespace neurocut::simulation
