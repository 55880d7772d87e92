#include "roles/origin_markers.h"

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <thread>

#include "roles/identity_file.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

fs::path GetMarkerPath(const fs::path& log_directory, size_t index) {
  return log_directory / fmt::format("origin-{}", index);
}

// Returns its birth time. Those times have the resolution of the kernel's tick, so it waits for one
// that differs from `last_birth_time_ns`.
StatusOr<uint64_t> CreateMarker(const fs::path& path, size_t index, uint64_t last_birth_time_ns) {
  constexpr int kMaxAttemptCount = 6;
  for (int attempt_count = 1;; ++attempt_count) {
    // rsync skips a file whose size and modification time are those in the backup.
    RETURN_IF_ERROR(CreateIdentityFile(path, /*padding_size=*/index).status());
    ASSIGN_OR_RETURN(const FileIdentity identity, GetFileIdentity(path));
    if (identity.birth_time_ns == 0 || identity.birth_time_ns != last_birth_time_ns ||
        attempt_count == kMaxAttemptCount) {
      return identity.birth_time_ns;
    }
    unlink(path.c_str());
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

}  // namespace

bool OriginMarkers::HasCopiedMarker(const fs::path& log_directory) {
  for (size_t index = 0; index < kMarkerCount; ++index) {
    if (ReadIdentityFile(GetMarkerPath(log_directory, index)) == wire::COPIED_DIRECTORY)
      return true;
  }
  return false;
}

void OriginMarkers::RemoveMarkers(const fs::path& log_directory) {
  for (size_t index = 0; index < kMarkerCount; ++index) {
    unlink(GetMarkerPath(log_directory, index).c_str());
  }
}

void OriginMarkers::CreateMarkers() {
  has_markers_ = true;
  uint64_t last_birth_time_ns = 0;
  for (size_t index = 0; index < kMarkerCount && has_markers_; ++index) {
    const StatusOr<uint64_t> birth_time_ns =
        CreateMarker(GetMarkerPath(log_directory_, index), index, last_birth_time_ns);
    has_markers_ = birth_time_ns.ok();
    last_birth_time_ns = birth_time_ns.value_or(0);
  }
  SwapMarkers();
  has_markers_ &= !HasCopiedMarker(log_directory_);
  if (!has_markers_) RemoveMarkers(log_directory_);
}

void OriginMarkers::SwapMarkers() {
  if (!has_markers_) return;
  size_t index = 1;
  while (index < kMarkerCount && swap_counts_[index] == index) swap_counts_[index++] = 0;
  if (index == kMarkerCount) return SwapMarkers();
  const size_t other_index = index % 2 == 0 ? 0 : swap_counts_[index];
  ++swap_counts_[index];
  has_markers_ =
      renameat2(AT_FDCWD, GetMarkerPath(log_directory_, index).c_str(), AT_FDCWD,
                GetMarkerPath(log_directory_, other_index).c_str(), RENAME_EXCHANGE) == 0;
}

}  // namespace neurocut::roles
