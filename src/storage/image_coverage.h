#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "wire/checkpoint.pb.h"

namespace neurocut::storage {

// Finds the oldest file of a checkpoint: that with which the images cover every cell.
class ImageCoverage {
 public:
  // Takes the checkpoint's newest file first, and then each one's parent. Returns true if no
  // further file is needed.
  bool AddFile(const wire::CheckpointHeader& header) {
    if (!header.has_parent()) return true;
    if (!header.has_image()) return false;
    const wire::ImageRange& image = header.image();
    if (!end_) end_ = begin_ = image.end();
    // A rewritten parent may have another range than the file that its child has followed.
    if (image.end() >= begin_) begin_ = std::min(begin_, image.begin());
    return *end_ - begin_ >= image.word_count();
  }

 private:
  // The images cover these positions without a gap.
  uint64_t begin_ = 0;
  std::optional<uint64_t> end_;
};

}  // namespace neurocut::storage
