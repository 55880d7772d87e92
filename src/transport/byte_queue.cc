#include "transport/byte_queue.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace neurocut::transport {
namespace {

constexpr size_t kMinBlockBytes = 1 << 10;
constexpr size_t kMaxCachedBlockBytes = 4 << 20;
constexpr size_t kMaxShrinkBytes = 32 << 10;

}  // namespace

std::span<char> ByteQueue::Reserve(size_t min_bytes) {
  if (block_.capacity - end_ < min_bytes) {
    // Room for as much again as is copied keeps the total copying linear.
    MoveToBlock(AcquireBlock(size() + std::max({min_bytes, size(), kMinBlockBytes})));
  }
  return {block_.data.get() + end_, block_.capacity - end_};
}

void ByteQueue::Append(std::string_view bytes) {
  if (bytes.empty()) return;
  std::memcpy(Reserve(bytes.size()).data(), bytes.data(), bytes.size());
  Commit(bytes.size());
}

void ByteQueue::Consume(size_t count) {
  begin_ += count;
  if (empty() && block_.capacity > 0) MoveToBlock({});
}

void ByteQueue::ShrinkToFit() {
  if (!empty() && size() <= kMaxShrinkBytes && block_.capacity > 4 * size()) {
    MoveToBlock(AllocateBlock(size()));
  }
}

std::span<ByteQueue::Block> ByteQueue::GetCachedBlocks() {
  // Ciphertext and plaintext, in both directions.
  thread_local std::array<Block, 4> blocks;
  return blocks;
}

ByteQueue::Block ByteQueue::AllocateBlock(size_t capacity) {
  return {std::make_unique_for_overwrite<char[]>(capacity), capacity};
}

ByteQueue::Block ByteQueue::AcquireBlock(size_t min_capacity) {
  for (Block& block : GetCachedBlocks()) {
    if (block.capacity >= min_capacity) return std::exchange(block, {});
  }
  return AllocateBlock(min_capacity);
}

void ByteQueue::MoveToBlock(Block block) {
  // std::ranges::copy of g++ 12 copies one byte at a time here.
  view().copy(block.data.get(), size());
  end_ -= std::exchange(begin_, 0);
  std::swap(block, block_);
  Block& smallest = *std::ranges::min_element(GetCachedBlocks(), {}, &Block::capacity);
  if (block.capacity > smallest.capacity && block.capacity <= kMaxCachedBlockBytes) {
    smallest = std::move(block);
  }
}

}  // namespace neurocut::transport
