#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

namespace neurocut::transport {

// A contiguous FIFO of bytes. An empty queue holds no memory: it returns its block to a small cache
// of the calling thread, so that many idle connections share a few warm blocks. Not thread-safe.
class ByteQueue {
 public:
  bool empty() const { return begin_ == end_; }
  size_t size() const { return end_ - begin_; }
  std::string_view view() const { return {block_.data.get() + begin_, size()}; }

  // Returns at least `min_bytes` of writable space at the back. Invalidates view().
  std::span<char> Reserve(size_t min_bytes);
  // Adds the first `count` bytes of the reserved space to the queue.
  void Commit(size_t count) { end_ += count; }
  void Append(std::string_view bytes);

  // Removes `count` bytes from the front. Invalidates view().
  void Consume(size_t count);
  // Moves a small remainder out of a large block. Invalidates view().
  void ShrinkToFit();

 private:
  struct Block {
    std::unique_ptr<char[]> data;
    size_t capacity = 0;
  };

  static std::span<Block> GetCachedBlocks();
  static Block AllocateBlock(size_t capacity);
  static Block AcquireBlock(size_t min_capacity);
  void MoveToBlock(Block block);

  Block block_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace neurocut::transport
