#pragma once

#include <cstdint>

#include "engine/state_chunk.h"
#include "wire/checkpoint.pb.h"

namespace neurocut::state {

// Chooses the range of cells whose image the next checkpoint file holds. Successive files rotate
// through the partition, at a pace that bounds both the size and the file count of a checkpoint.
class ImagePlanner {
 public:
  // `previous_image` and `increment_cell_count` are those of the parent. `dirty_cells` must outlive
  // this object.
  ImagePlanner(const engine::DirtyCells& dirty_cells, const wire::ImageRange& previous_image,
               uint64_t increment_cell_count);

  // Does about 0.2 ms of the work, and returns true once the results are complete.
  bool ComputeSlice();
  const wire::ImageRange& image() const { return image_; }
  uint64_t cell_count() const { return cell_count_; }

 private:
  const engine::DirtyCells& dirty_cells_;
  const uint64_t target_cell_count_;
  wire::ImageRange image_;
  uint64_t min_end_ = 0;
  uint64_t max_end_ = 0;
  uint64_t cell_count_ = 0;
};

}  // namespace neurocut::state
