#pragma once

#include <array>
#include <cstddef>
#include <filesystem>

namespace neurocut::roles {

// The files `log/origin-0` to `log/origin-7`, each of which holds its own identity. Two of them
// swap their names before each record is appended. A restore in place puts the earlier contents
// under those names, and so into other files, however recent the backup is. No name ever vanishes,
// which would fail the backup of a running controller. All calls block. Not thread-safe.
class OriginMarkers {
 public:
  static bool HasCopiedMarker(const std::filesystem::path& log_directory);
  // Durable once `log_directory` is synced.
  static void RemoveMarkers(const std::filesystem::path& log_directory);

  explicit OriginMarkers(std::filesystem::path log_directory)
      : log_directory_(std::move(log_directory)) {}

  // Requires that no marker exists. Leaves none if the file system cannot swap names, or if that
  // changes a file's identity. They are not synced, since a damaged one counts as absent.
  void CreateMarkers();
  // An arrangement recurs after 8! calls, which is long after `origin` was last replaced.
  void SwapMarkers();

 private:
  static constexpr size_t kMarkerCount = 8;

  const std::filesystem::path log_directory_;
  bool has_markers_ = false;
  std::array<size_t, kMarkerCount> swap_counts_{};  // Of Heap's algorithm.
};

}  // namespace neurocut::roles
