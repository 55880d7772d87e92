#include "engine/sorted_list.h"

namespace neurocut::engine {

StatusOr<ParsedLists> ParsedLists::Parse(std::span<const std::string> encoded_lists) {
  ParsedLists result;
  for (const std::string& list : encoded_lists) {
    std::vector<ListBlock>& blocks = result.lists.emplace_back();
    ParameterIndex next_index = 0;
    for (ByteReader reader(list); !reader.empty();) {
      const auto header = reader.ReadValue<ListBlockHeader>();
      const std::string_view bytes = reader.ReadBytes(header.byte_count);
      // A record takes at least one bit.
      if (header.record_count == 0 ||
          header.record_count > std::min(kMaxRecordsPerBlock, 8 * bytes.size()) ||
          header.first_index < next_index || header.last_index < header.first_index ||
          header.last_index == kNoParameterIndex) {
        return MakeMalformedBlockError(next_index);
      }
      blocks.push_back({header, bytes});
      next_index = header.last_index + 1;
      result.record_count += header.record_count;
    }
  }
  return result;
}

std::vector<ParameterIndex> ParsedLists::SplitIndices(size_t range_count) const {
  std::vector<ParameterIndex> first_indices;
  for (const std::vector<ListBlock>& blocks : lists) {
    for (const ListBlock& block : blocks) first_indices.push_back(block.first_index);
  }
  std::vector<ParameterIndex> bounds = {0};
  for (size_t range = 1; range < range_count && !first_indices.empty(); ++range) {
    const size_t rank = first_indices.size() * range / range_count;
    std::ranges::nth_element(first_indices, first_indices.begin() + static_cast<ptrdiff_t>(rank));
    bounds.push_back(first_indices[rank]);
  }
  bounds.push_back(kNoParameterIndex);
  return bounds;
}

Status MakeMalformedBlockError(ParameterIndex first_index) {
  return MakeError(StatusCode::kDataLoss, "the records from parameter index {} are malformed",
                   first_index);
}

}  // namespace neurocut::engine
