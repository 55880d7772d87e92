#include "engine/cell_line.h"

#include <utility>

namespace neurocut::engine {
namespace {

constexpr size_t kSyndromeBits = 32;

// Flipping the checksum bits `bits`, in the form of ChecksumBitTable, changes `syndrome`.
struct Equation {
  uint32_t syndrome = 0;
  uint64_t bits = 0;
};

// For a checksum bit of the key word `offset`, counted from its highest bit.
consteval Equation MakeEquation(size_t offset, size_t bit_index) {
  constexpr uint32_t kPolynomial = 0x82f63b78;
  const size_t line_bit_index = 32 * offset + 31 - bit_index;
  uint32_t crc = 1;
  for (size_t index = line_bit_index; index < 8 * sizeof(CellLine); ++index) {
    crc = crc >> 1 ^ (crc % 2 == 0 ? 0 : kPolynomial);
  }
  return {crc, uint64_t{1} << (offset % 2 * 32 + 31 - offset / 2 * CellLine::kChecksumBitsPerKey -
                               bit_index)};
}

// Gauss-Jordan elimination over GF(2). It would read past the end of `equations`, and so fail to
// compile, if the checksum bits could not cause every syndrome.
consteval ChecksumBitTable MakeChecksumBitTable() {
  std::array<Equation, kSyndromeBits> equations;
  for (size_t index = 0; index < kSyndromeBits; ++index) {
    equations[index] = MakeEquation(index % kCellsPerLine, index / kCellsPerLine);
  }
  for (size_t column = 0; column < kSyndromeBits; ++column) {
    const auto has_column = [&](size_t row) {
      return (equations[row].syndrome >> column) % 2 != 0;
    };
    size_t pivot = column;
    while (!has_column(pivot)) ++pivot;
    std::swap(equations[column], equations[pivot]);
    for (size_t row = 0; row < kSyndromeBits; ++row) {
      if (row == column || !has_column(row)) continue;
      equations[row].syndrome ^= equations[column].syndrome;
      equations[row].bits ^= equations[column].bits;
    }
  }
  ChecksumBitTable table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (size_t value = 1; value < table[byte].size(); ++value) {
      table[byte][value] =
          table[byte][value & (value - 1)] ^ equations[8 * byte + std::countr_zero(value)].bits;
    }
  }
  return table;
}

}  // namespace

constinit const ChecksumBitTable kChecksumBitTable = MakeChecksumBitTable();

}  // namespace neurocut::engine
