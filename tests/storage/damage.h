#pragma once

#include <string>

#include "base/bytes.h"
#include "storage/block_file.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::storage {

using simulation::SimulatedDisk;

inline std::string ReadContent(const SimulatedDisk& disk, const std::string& name) {
  return disk.CopyImage().at(name);
}

inline void ReplaceContent(SimulatedDisk& disk, const std::string& name, std::string content) {
  SimulatedDisk::Image image = disk.CopyImage();
  image[name] = std::move(content);
  disk.RestoreImage(image);
}

// Gives the file the header that the next format version would write.
inline void SetNewerFormat(SimulatedDisk& disk, const std::string& name,
                           uint32_t current_version = kDiskFormatVersion) {
  const std::array<uint32_t, 2> fields = {current_version + 1, ~(current_version + 1)};
  ReplaceContent(disk, name, ReadContent(disk, name).replace(8, 8, ViewBytes(fields)));
}

// Kills `write` before each of its disk writes in turn and cuts the power, with several outcomes
// for the unsynced data. `check` gets each disk, and whether `write` had succeeded on it.
inline void VisitCrashes(const SimulatedDisk::Image& image, auto write, auto check) {
  bool has_succeeded = false;
  for (uint32_t write_count = 0; !has_succeeded; ++write_count) {
    for (uint64_t seed = 0; seed < 30; ++seed) {
      SimulatedDisk disk;
      disk.RestoreImage(image);
      disk.set_remaining_write_count(write_count);
      has_succeeded = write(disk).ok();
      disk.set_remaining_write_count(std::nullopt);
      Random random(seed);
      disk.LosePower(random);
      check(disk, has_succeeded);
    }
  }
}

}  // namespace neurocut::storage
