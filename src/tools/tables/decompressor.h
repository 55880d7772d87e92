// Streaming decompression of gzip and zstd input.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "base/status.h"

namespace neurocut::tools {

// Reads any number of concatenated gzip members or zstd frames. Not thread-safe.
class Decompressor {
 public:
  // Whether more bytes must follow `start` before Create can decide.
  static bool IsIncompleteMagicNumber(std::string_view start);
  // Returns nullptr unless the input's `start` has the magic number of gzip or zstd. No text
  // starts with one.
  static std::unique_ptr<Decompressor> Create(std::string_view start);

  Decompressor() = default;
  Decompressor(const Decompressor&) = delete;
  Decompressor& operator=(const Decompressor&) = delete;
  virtual ~Decompressor() = default;

  // Removes the consumed bytes from `input`, and returns how many it has written to `output`. Call
  // it until that is 0 and `input` is empty. Fails with kInvalidArgument for damaged data.
  virtual StatusOr<size_t> Decompress(std::string_view& input, std::span<char> output) = 0;
  // Whether the input may end after the bytes so far.
  virtual bool IsComplete() const = 0;
  // "gzip" or "zstd".
  virtual std::string_view GetProgramName() const = 0;
};

}  // namespace neurocut::tools
