#include "state/image_planner.h"

#include <algorithm>
#include <bit>

namespace neurocut::state {
namespace {

// The increments of one rotation then take about twice the space of its images.
constexpr uint64_t kIncrementToImageRatio = 2;
// Of one rotation. The maximum sets the pace of a partition that has trained for long.
constexpr uint64_t kMinFileCount = 4;
constexpr uint64_t kMaxFileCount = 360;
constexpr uint64_t kWordsPerSlice = 1 << 16;

}  // namespace

ImagePlanner::ImagePlanner(const engine::DirtyCells& dirty_cells,
                           const wire::ImageRange& previous_image, uint64_t increment_cell_count)
    : dirty_cells_(dirty_cells), target_cell_count_(increment_cell_count / kIncrementToImageRatio) {
  const uint64_t word_count = std::max<uint64_t>(dirty_cells.word_count(), 1);
  const uint64_t begin = previous_image.end();
  image_.set_begin(begin);
  image_.set_end(begin);
  image_.set_word_count(word_count);
  // An image does not wrap around.
  max_end_ =
      begin + std::clamp<uint64_t>(word_count / kMinFileCount, 1, word_count - begin % word_count);
  min_end_ = std::min(max_end_, begin + (word_count + kMaxFileCount - 1) / kMaxFileCount);
}

bool ImagePlanner::ComputeSlice() {
  uint64_t end = image_.end();
  const auto is_complete = [&] {
    return end == max_end_ || (end >= min_end_ && cell_count_ >= target_cell_count_);
  };
  const uint64_t first_word = end % image_.word_count();
  const uint64_t end_word = std::min<uint64_t>(first_word + kWordsPerSlice, image_.word_count());
  engine::DirtyCells::Reader dirty_words(dirty_cells_, engine::ChunkScope::kSinceLoad);
  for (uint64_t word = first_word; word < end_word && !is_complete(); ++word, ++end) {
    if (word >= dirty_cells_.word_count()) continue;  // The partition has no cells.
    cell_count_ += std::popcount(dirty_words.GetWord(word));
  }
  image_.set_end(end);
  return is_complete();
}

}  // namespace neurocut::state
