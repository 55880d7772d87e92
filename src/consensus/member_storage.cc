#include "consensus/member_storage.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "consensus/copy_order.h"
#include "consensus/copy_reader.h"
#include "consensus/etcd_wal.h"
#include "consensus/naming.h"
#include "transport/posix_directory.h"

namespace neurocut::consensus {
namespace {

constexpr uint32_t kFormatVersion = 2;  // Format 1 has no previous_copy.
constexpr char kStateFileName[] = "gate";
constexpr char kUnreadableFileName[] = "gate.unreadable";
constexpr char kTemporaryFileName[] = "gate.tmp";
constexpr std::array kMemberDirectories = {"member-a", "member-b"};
constexpr uint64_t kMaxStateFileBytes = 16 << 20;
// etcd's segment size. It preallocates its own WAL files, which keeps metadata out of each fsync.
constexpr off_t kWalFileBytes = 64'000'000;
constexpr int kSyncSampleCount = 3;
// A new member erases the copy of a damaged disk, so a read error counts as damage only after this
// long.
constexpr std::chrono::seconds kReadErrorTimeout = 30s;

Status MakeFileError(const std::filesystem::path& path, int error_number) {
  return MakeError(StatusCode::kUnavailable, "{}: {}", path.string(),
                   std::generic_category().message(error_number));
}

Status WriteFile(runtime::Directory& directory, const std::string& name, std::string_view content) {
  ASSIGN_OR_RETURN(const auto file, directory.CreateFile(name));
  RETURN_IF_ERROR(file->Append(content));
  return file->Sync();
}

// The file is sparse after `content`.
Status WriteFirstWalFile(const std::filesystem::path& path, std::string_view content) {
  ASSIGN_OR_RETURN(const auto directory, transport::OpenPosixDirectory(path.parent_path()));
  ASSIGN_OR_RETURN(const auto file, directory->CreateFile(path.filename()));
  RETURN_IF_ERROR(file->Append(content));
  if (truncate(path.c_str(), kWalFileBytes) != 0) return MakeFileError(path, errno);
  RETURN_IF_ERROR(file->Sync());
  return directory->Sync();
}

Status PreallocateWalFile(const std::filesystem::path& path, off_t content_size) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CLOEXEC);
  if (descriptor < 0) return MakeFileError(path, errno);
  const int error_number = posix_fallocate(descriptor, 0, kWalFileBytes);
  if (error_number != 0) {
    // A partial allocation would leave the disk full for the training log.
    std::ignore = fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, content_size,
                            kWalFileBytes);
  }
  close(descriptor);
  return error_number == 0 ? OkStatus() : MakeFileError(path, error_number);
}

// etcd preallocates its next WAL file under one of two names, and renames it before it appends an
// entry. On ext4, a preallocation that fails keeps all the free space.
void RemoveSpareWalFiles(const std::filesystem::path& member_directory) {
  std::error_code ignored;
  for (const char* name : {"0.tmp", "1.tmp"}) {
    std::filesystem::remove(member_directory / "member/wal" / name, ignored);
  }
}

}  // namespace

StatusOr<std::unique_ptr<MemberStorage>> MemberStorage::Open(const std::filesystem::path& path,
                                                             std::string cluster_id) {
  std::unique_ptr<MemberStorage> storage(new MemberStorage());
  storage->path_ = path;
  storage->cluster_id_ = std::move(cluster_id);
  ASSIGN_OR_RETURN(storage->directory_, transport::OpenPosixDirectory(path));
  storage->lock_descriptor_ = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (storage->lock_descriptor_ < 0) return MakeFileError(path, errno);
  RETURN_IF_ERROR(storage->LoadState());
  return storage;
}

MemberStorage::~MemberStorage() {
  if (lock_descriptor_ >= 0) close(lock_descriptor_);
}

StatusOr<std::optional<gate::StateFile>> MemberStorage::ParseState(
    const std::string& content) const {
  const std::string path = path_ / kStateFileName;
  gate::StateFile state;
  const auto bytes = StripChecksum(content);
  if (!bytes.ok() || !state.ParseFromString(*bytes)) return std::nullopt;
  if (state.format_version() == 0 || state.format_version() > kFormatVersion) {
    return MakeError(StatusCode::kInvalidArgument, "{} has format version {}; expected {}", path,
                     state.format_version(), kFormatVersion);
  }
  if (state.cluster_id() != cluster_id_) {
    return MakeError(StatusCode::kInvalidArgument, "{} belongs to cluster {}; expected {}", path,
                     state.cluster_id(), cluster_id_);
  }
  return state;
}

Status MemberStorage::LoadState() {
  state_.Clear();
  damage_ = OkStatus();
  const std::string path = path_ / kStateFileName;
  const auto content = directory_->ReadFile(kStateFileName, 0, kMaxStateFileBytes);
  first_read_error_time_ = absl::IsDataLoss(content.status())
                               ? std::min(first_read_error_time_, BootClock::now())
                               : kDistantFuture;
  if (absl::IsNotFound(content.status())) {
    // A ballot is promised before the first member is created.
    state_.set_was_damaged(std::ranges::any_of(kMemberDirectories, [&](const char* name) {
      return access((path_ / name).c_str(), F_OK) == 0;
    }));
  } else if (!content.ok() && !absl::IsDataLoss(content.status())) {
    return content.status();
  } else {
    ASSIGN_OR_RETURN(const auto state, ParseState(content.value_or("")));
    state_.set_was_damaged(true);
    if (state) state_ = *state;
  }
  if (state_.was_damaged()) {
    damage_ = MakeError(StatusCode::kDataLoss,
                        "{} was missing, unreadable or had a checksum mismatch", path);
  }
  return OkStatus();
}

// While the state is marked as damaged, no member has run since the kept file was written, so that
// file lacks only the later promises.
Status MemberStorage::PreserveUnreadableState() {
  if (!state_.was_damaged()) return RemoveUnreadableState();
  const auto content = directory_->ReadFile(kUnreadableFileName, 0, kMaxStateFileBytes);
  if (first_read_error_time_ != kDistantFuture) {
    if (!absl::IsNotFound(content.status())) return OkStatus();
    RETURN_IF_ERROR(directory_->RenameFile(kStateFileName, kUnreadableFileName));
    return StoreState(state_);
  }
  ASSIGN_OR_RETURN(auto state, ParseState(content.value_or("")));
  if (!state) return OkStatus();
  state->set_promised_ballot(std::max(state->promised_ballot(), state_.promised_ballot()));
  RETURN_IF_ERROR(StoreState(*state));
  if (!state_.was_damaged()) damage_ = OkStatus();
  return RemoveUnreadableState();
}

Status MemberStorage::RemoveUnreadableState() {
  if (absl::IsNotFound(directory_->GetFileSize(kUnreadableFileName).status())) return OkStatus();
  RETURN_IF_ERROR(directory_->RemoveFile(kUnreadableFileName));
  return directory_->Sync();
}

Status MemberStorage::StoreState(const gate::StateFile& state) {
  gate::StateFile stored = state;
  stored.set_format_version(kFormatVersion);
  stored.set_cluster_id(cluster_id_);
  RETURN_IF_ERROR(
      WriteFile(*directory_, kTemporaryFileName, AppendChecksum(stored.SerializeAsString())));
  RETURN_IF_ERROR(directory_->RenameFile(kTemporaryFileName, kStateFileName));
  RETURN_IF_ERROR(directory_->Sync());
  state_ = std::move(stored);
  return OkStatus();
}

StatusOr<gate::DiskState> MemberStorage::Promise(uint64_t ballot) {
  if (flock(lock_descriptor_, LOCK_EX | LOCK_NB) != 0) {
    return MakeError(StatusCode::kUnavailable, "{} is locked by another process", path_.string());
  }
  for (const char* name : kMemberDirectories) RemoveSpareWalFiles(path_ / name);
  RETURN_IF_ERROR(LoadState());
  if (first_read_error_time_ != kDistantFuture &&
      BootClock::now() < first_read_error_time_ + kReadErrorTimeout) {
    return MakeError(StatusCode::kUnavailable, "{} is unreadable; it counts as damaged after {} s",
                     (path_ / kStateFileName).string(), kReadErrorTimeout.count());
  }
  RETURN_IF_ERROR(PreserveUnreadableState());
  if (ballot > state_.promised_ballot()) {
    gate::StateFile state = state_;
    state.set_promised_ballot(ballot);
    RETURN_IF_ERROR(StoreState(state));
  }
  if (state_.has_generation() && !copy_) {
    const std::filesystem::path member_directory = path_ / state_.member_directory();
    auto copy = ReadCopy(member_directory, state_.generation());
    if (copy.ok()) {
      copy_ = IsNewerCopy(state_.previous_copy(), *copy) ? state_.previous_copy() : *copy;
      // These describe the member's own log, whichever copy is newer.
      copy_->set_commit_index(copy->commit_index());
      copy_->set_membership_index(copy->membership_index());
    } else if (absl::IsDataLoss(copy.status())) {
      damage_ = AddContext(copy.status(), member_directory.string());
    } else {
      return copy.status();
    }
  }
  gate::DiskState disk;
  disk.set_promised_ballot(state_.promised_ballot());
  disk.set_is_damaged(!damage_.ok());
  disk.set_member_nonce(state_.member_nonce());
  if (copy_ && damage_.ok()) *disk.mutable_copy() = *copy_;
  return disk;
}

StatusOr<MemberStorage::PreparedMember> MemberStorage::ReplaceMember(
    const gate::Generation& generation, uint32_t controller_index,
    std::optional<uint64_t> learner_id, uint64_t member_nonce) {
  gate::StateFile state;
  if (copy_) *state.mutable_previous_copy() = *std::exchange(copy_, std::nullopt);
  RETURN_IF_ERROR(RemoveUnreadableState());
  RETURN_IF_ERROR(RemoveUnusedMembers());
  state.set_promised_ballot(state_.promised_ballot());
  *state.mutable_generation() = generation;
  state.set_member_nonce(member_nonce);
  // Two names alternate, so the old member stays intact until the state file names the new one.
  state.set_member_directory(
      kMemberDirectories[state_.member_directory() == kMemberDirectories[0] ? 1 : 0]);

  PreparedMember member{.directory = path_ / state.member_directory()};
  RETURN_IF_ERROR(transport::OpenPosixDirectory(member.directory).status());
  const std::filesystem::path wal_path = member.directory / "member/wal" / kFirstWalFileName;
  const std::string wal = learner_id ? EncodeLearnerWal(cluster_id_, generation, *learner_id)
                                     : EncodeFounderWal(cluster_id_, generation, controller_index);
  RETURN_IF_ERROR(WriteFirstWalFile(wal_path, wal));
  ASSIGN_OR_RETURN(member.sync_latency, MeasureSyncLatency(kSyncSampleCount));
  RETURN_IF_ERROR(StoreState(state));
  first_read_error_time_ = kDistantFuture;
  RETURN_IF_ERROR(RemoveUnusedMembers());
  // This reuses the old member's space, so that a controller restarts on a nearly full disk.
  RETURN_IF_ERROR(PreallocateWalFile(wal_path, std::ssize(wal)));
  return member;
}

Status MemberStorage::RemoveUnusedMembers() {
  for (const char* name : kMemberDirectories) {
    std::error_code error;
    if (name != state_.member_directory()) std::filesystem::remove_all(path_ / name, error);
    if (error) return MakeFileError(path_ / name, error.value());
  }
  return OkStatus();
}

StatusOr<Duration> MemberStorage::MeasureSyncLatency(int sample_count) {
  ASSIGN_OR_RETURN(const auto file, directory_->CreateFile(kTemporaryFileName));
  Duration lowest = Duration::max();
  for (int sample = 0; sample < sample_count; ++sample) {
    const TimePoint start_time = BootClock::now();
    RETURN_IF_ERROR(file->Append("\n"));
    RETURN_IF_ERROR(file->Sync());
    lowest = std::min(lowest, BootClock::now() - start_time);
  }
  return lowest;
}

}  // namespace neurocut::consensus
