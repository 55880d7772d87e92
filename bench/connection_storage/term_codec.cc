#include "bench/connection_storage/term_codec.h"

#include <numeric>

namespace neurocut {
namespace {

// The low 57 bits of the result are valid.
uint64_t LoadBits(const char* bytes, size_t bit_offset) {
  uint64_t word = 0;
  std::memcpy(&word, bytes + bit_offset / 8, sizeof(word));
  return word >> bit_offset % 8;
}

size_t CountBytes(size_t bit_count) { return (bit_count + 7) / 8; }

}  // namespace

void ReceivedTerms::MoveToLists(uint32_t row_count, TermLists& lists) {
  lists.ResetRows(row_count);
  const size_t count = terms.size();
  lists.terms.resize(count);
  uint32_t* const cursors = lists.offsets.data() + 1;
  for (const uint32_t row : rows) ++cursors[row];
  std::exclusive_scan(cursors, cursors + row_count, cursors, 0U);
  for (size_t index = 0; index < count; ++index) lists.terms[cursors[rows[index]]++] = terms[index];
  rows.clear();
  terms.clear();
}

void AppendTermBlock(std::span<const TermRecord> records, uint32_t row_count,
                     std::string& payload) {
  AppendVarint(payload, records.size());
  if (records.empty()) return;
  uint32_t key_bits = 0;
  uint64_t magnitude_bits = 0;
  for (const TermRecord& record : records) {
    key_bits |= record.key;
    magnitude_bits |= record.term ^ (record.term >> 63);
  }
  const uint8_t target_width = std::bit_width(key_bits & kTargetMask);
  const uint8_t term_width = std::bit_width(magnitude_bits) + 1;
  const uint32_t width = target_width + term_width;
  NEUROCUT_CHECK(term_width <= 64 - kTargetBits && width <= 56);
  AppendValue(payload, target_width);
  AppendValue(payload, term_width);

  const size_t rows_offset = payload.size();
  const size_t terms_offset = rows_offset + CountBytes(records.size() + row_count);
  const size_t end = terms_offset + CountBytes(records.size() * width);
  payload.resize(end + sizeof(uint64_t));
  char* const row_bytes = payload.data() + rows_offset;
  char* output = payload.data() + terms_offset;
  uint64_t pending = 0;
  uint32_t pending_count = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    const auto [row, key, term] = records[index];
    row_bytes[(index + row) / 8] |= 1 << (index + row) % 8;
    const uint64_t bits = (term << target_width | (key & kTargetMask)) & ((1ULL << width) - 1);
    pending |= bits << pending_count;
    pending_count += width;
    std::memcpy(output, &pending, sizeof(pending));
    output += pending_count / 8;
    pending >>= pending_count & ~7U;
    pending_count %= 8;
  }
  payload.resize(end);
}

void ReadTermBlock(ByteReader& reader, uint32_t row_count, ReceivedTerms& received) {
  const size_t count = reader.ReadVarint();
  if (count == 0) return;
  const uint32_t target_width = reader.ReadValue<uint8_t>();
  const uint32_t term_width = reader.ReadValue<uint8_t>();
  const uint32_t width = target_width + term_width;
  const char* const row_bytes = reader.ReadBytes(CountBytes(count + row_count)).begin();
  const char* const term_bytes = reader.ReadBytes(CountBytes(count * width)).begin();
  NEUROCUT_CHECK(reader.ok());

  Appender rows(received.rows, count);
  for (uint32_t index = 0, offset = 0; index < count; offset += 64) {
    for (uint64_t bits = LoadBits(row_bytes, offset); bits != 0 && index < count;
         bits &= bits - 1) {
      rows.Append(offset + std::countr_zero(bits) - index++);
    }
  }
  Appender terms(received.terms, count);
  for (size_t index = 0; index < count; ++index) {
    const auto bits = static_cast<int64_t>(LoadBits(term_bytes, index * width));
    const Fixed term = bits << (64 - width) >> (64 - term_width);
    terms.Append(term << kTargetBits | (bits & ((1 << target_width) - 1)));
  }
}

}  // namespace neurocut
