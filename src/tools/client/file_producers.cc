#include "tools/client/file_producers.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/random.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

constexpr uint64_t kShuffledBit = uint64_t{1} << 63;
constexpr size_t kMaxPipelinedQueries = 256;

std::string FormatHex(uint64_t high, uint64_t low) {
  return fmt::format("{:016x}{:016x}", high, low);
}

std::string FormatProducerPath(const std::string& producer_id) {
  std::string path = "/v1/producers/";
  for (const unsigned char byte : producer_id) {
    path += std::isalnum(byte) != 0 ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return path;
}

StatusOr<ProducerDescription> ParseProducer(const StatusOr<std::string>& response) {
  return ConvertResponse(response, [](const nlohmann::json& json) {
    ProducerDescription producer{.version = json.at("version"),
                                 .metadata = json.value("metadata", "")};
    for (const nlohmann::json& range : json.at("ranges")) {
      producer.ranges.push_back({range.at("first"), range.at("last")});
    }
    return producer;
  });
}

}  // namespace

bool ProducerDescription::HasApplied(Range sequences) const {
  return std::ranges::any_of(ranges, [sequences](Range range) {
    return range.first <= sequences.first && sequences.last <= range.last;
  });
}

StatusOr<ProducerDescription> FetchProducer(BlockingClient& client,
                                            const std::string& producer_id) {
  return ParseProducer(client.Get(FormatProducerPath(producer_id)));
}

StatusOr<std::optional<WholeFileProducer>> FindWholeFileProducer(BlockingClient& client,
                                                                 RowSpool& spool,
                                                                 uint64_t max_appended_row_count) {
  std::optional<WholeFileProducer> found;
  uint64_t row_count = spool.row_count();
  const uint64_t end_row_count = row_count - std::min(row_count, max_appended_row_count + 1);
  while (!found && row_count > end_row_count) {
    std::vector<WholeFileProducer> candidates;
    for (; row_count > end_row_count && candidates.size() < kMaxPipelinedQueries; --row_count) {
      ASSIGN_OR_RETURN(const Hash128 hash, spool.ReadTextHash(row_count));
      candidates.push_back({"file-" + FormatHex(hash.high, hash.low), row_count});
      client.EnqueueGet(FormatProducerPath(candidates.back().id));
    }
    for (const WholeFileProducer& candidate : candidates) {
      ASSIGN_OR_RETURN(const ProducerDescription producer, ParseProducer(client.AwaitResponse()));
      if (!found && !producer.ranges.empty() && producer.metadata.empty()) found = candidate;
    }
  }
  return found;
}

StatusOr<std::string> ComputePartId(RowSpool& spool, uint64_t first_row_index, int probe_index) {
  const uint64_t key_row_count = uint64_t{1} << probe_index;
  ASSIGN_OR_RETURN(
      const Hash128 prefix_hash,
      spool.ReadPrefixHash(std::min(first_row_index + key_row_count, spool.row_count())));
  const Hash128 hash = HashBytes128(
      ViewBytes(std::array{prefix_hash.high, prefix_hash.low, first_row_index, key_row_count}));
  return "file-" + FormatHex(hash.high, hash.low);
}

StatusOr<std::string> EncodePartMetadata(RowSpool& spool, PartMetadata metadata) {
  ASSIGN_OR_RETURN(const Hash128 prefix_hash, spool.ReadPrefixHash(metadata.end_row_index));
  return FormatHex(metadata.end_row_index | (metadata.is_shuffled ? kShuffledBit : 0),
                   prefix_hash.low);
}

StatusOr<std::optional<PartMetadata>> MatchPartMetadata(RowSpool& spool, const std::string& text) {
  uint64_t high = 0;
  if (!absl::SimpleHexAtoi(text.substr(0, text.size() / 2), &high)) return std::nullopt;
  const PartMetadata metadata = {high & ~kShuffledBit, (high & kShuffledBit) != 0};
  if (metadata.end_row_index > spool.row_count()) return std::nullopt;
  ASSIGN_OR_RETURN(const std::string expected_text, EncodePartMetadata(spool, metadata));
  return text == expected_text ? std::optional(metadata) : std::nullopt;
}

std::vector<uint64_t> MakePartPermutation(uint64_t row_count) {
  std::vector<uint64_t> indices(row_count);
  Random random(1);
  for (uint64_t index = 0; index < row_count; ++index) {
    indices[index] = index;
    std::swap(indices[index], indices[random.DrawBelow(index + 1)]);
  }
  return indices;
}

}  // namespace neurocut::tools
