// A fuzzer cannot guess checksums, so its input describes valid blocks and the damage to them.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "storage/block_file.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut {

// Reads blocks as a type byte, a size byte and the payload, until a type of 0 or the end.
inline void WriteBlocks(ByteReader& input, runtime::Directory& directory, const std::string& name) {
  storage::BlockWriter writer = storage::BlockWriter::Create(directory, name).value();
  while (const auto type = input.ReadValue<uint8_t>()) {
    const size_t size = input.ReadValue<uint8_t>();
    const std::string_view payload = input.ReadBytes(std::min(size, input.remaining().size()));
    NEUROCUT_CHECK(writer.Append(static_cast<storage::BlockType>(type), payload).ok());
  }
}

// Reads changes as a 16-bit offset and a byte to XOR there. A byte of 0 truncates the file.
inline void DamageFile(ByteReader& input, simulation::SimulatedDisk& disk,
                       const std::string& name) {
  simulation::SimulatedDisk::Image image = disk.CopyImage();
  std::string& content = image.at(name);
  while (!input.empty() && !content.empty()) {
    const size_t offset = input.ReadValue<uint16_t>() % content.size();
    const auto mask = input.ReadValue<uint8_t>();
    content[offset] = static_cast<char>(content[offset] ^ mask);
    if (mask == 0) content.resize(offset);
  }
  disk.RestoreImage(image);
}

}  // namespace neurocut
