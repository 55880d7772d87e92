#include "tools/file_training/file_producers.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/random.h"
#include "model/rows.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

constexpr size_t kMaxPipelinedQueries = 256;
constexpr int kBatchIndexBits = 32;

std::string FormatProducerPath(const std::string& producer_id) {
  std::string path = "/v1/producers/";
  for (const unsigned char byte : producer_id) {
    path += std::isalnum(byte) != 0 ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return path;
}

StatusOr<ProducerDescription> ParseProducer(const StatusOr<std::string>& response) {
  return ConvertResponse(response, [](const nlohmann::json& json) {
    using enum ProducerDescription::UndoneBatches;
    ProducerDescription producer{.version = json.at("version"),
                                 .metadata = absl::HexStringToBytes(json.value("metadata", ""))};
    for (const nlohmann::json& range : json.at("ranges")) {
      producer.ranges.push_back({range.at("first"), range.at("last")});
    }
    const std::string rolled_back = json.at("rolled_back");
    producer.may_have_unrecorded_rollback = rolled_back == "unrecorded";
    producer.has_unknown_versions = rolled_back == "unknown";
    if (rolled_back != "none" && !producer.may_have_unrecorded_rollback) {
      producer.undone_batches = rolled_back == "all" ? kAll : kSome;
    }
    return producer;
  });
}

ProducerDescription::Range GetSequences(const FilePart& part) {
  const uint64_t first = GetFirstSequence(part.GetBatchRows());
  return {first, first + (part.rows.size() - 1) / part.GetBatchRows()};
}

StatusOr<uint64_t> HashUnlabeledRows(RowSpool& spool, RowInterval rows) {
  uint64_t hash = 0;
  TableRow row;
  for (uint64_t row_index = rows.begin; row_index < rows.end; ++row_index) {
    RETURN_IF_ERROR(spool.ReadRow(row_index, row));
    hash = HashBytes(ViewBytes(std::array{hash, HashFields(row, spool.options())}));
  }
  return hash;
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

StatusOr<std::vector<ProducerDescription>> FetchProducers(
    BlockingClient& client, std::span<const std::string> producer_ids) {
  std::vector<ProducerDescription> producers;
  while (producers.size() < producer_ids.size()) {
    const size_t count = std::min(producer_ids.size() - producers.size(), kMaxPipelinedQueries);
    for (const std::string& producer_id : producer_ids.subspan(producers.size(), count)) {
      client.EnqueueGet(FormatProducerPath(producer_id));
    }
    for (size_t index = 0; index < count; ++index) {
      ASSIGN_OR_RETURN(producers.emplace_back(), ParseProducer(client.AwaitResponse()));
    }
  }
  return producers;
}

uint64_t GetFirstSequence(uint32_t batch_rows) {
  return batch_rows == kDefaultBatchRows ? 0 : uint64_t{batch_rows} << kBatchIndexBits;
}

uint32_t FilePart::GetBatchRows() const {
  const uint64_t batch_rows = producer.ranges.front().first >> kBatchIndexBits;
  return batch_rows == 0 ? kDefaultBatchRows
                         : std::min<uint64_t>(batch_rows, model::kMaxRowsPerRequest);
}

bool FilePart::OwnsAllSequences() const {
  const ProducerDescription::Range sequences = GetSequences(*this);
  return sequences.first <= producer.ranges.front().first &&
         producer.ranges.back().last <= sequences.last;
}

bool FilePart::IsComplete() const { return producer.HasApplied(GetSequences(*this)); }

std::vector<RowInterval> FilePart::ListAppliedRows() const {
  if (IsComplete()) return {rows};
  const uint32_t batch_rows = GetBatchRows();
  const SendOrder order(*this);
  std::vector<RowInterval> applied_rows;
  for (uint64_t offset = 0; offset < rows.size(); ++offset) {
    const uint64_t sequence = GetFirstSequence(batch_rows) + offset / batch_rows;
    if (!producer.HasApplied({sequence, sequence})) continue;
    applied_rows.push_back({order.GetRowIndex(offset), order.GetRowIndex(offset) + 1});
  }
  return applied_rows;
}

std::string FormatDerivedId(Hash128 hash) {
  return fmt::format("{}{:016x}{:016x}", kDerivedIdPrefix, hash.high, hash.low);
}

std::string ComputePartId(const RowSpool& spool, std::string_view previous_part_id,
                          uint64_t first_row_index, int probe_index) {
  const std::span<const uint64_t> hashes = spool.row_hashes().subspan(first_row_index);
  std::string bytes;
  AppendValue(bytes, HashBytes128(previous_part_id));
  AppendValue(bytes, probe_index);
  bytes += ViewBytes(hashes.first(std::min(uint64_t{1} << probe_index, hashes.size())));
  return FormatDerivedId(HashBytes128(bytes));
}

StatusOr<PartMetadata> PartMetadata::Create(RowSpool& spool, RowInterval rows, bool is_shuffled) {
  ASSIGN_OR_RETURN(const RowSpool::Prefix prefix, spool.ReadPrefix(rows.end));
  ASSIGN_OR_RETURN(const uint64_t unlabeled_hash, HashUnlabeledRows(spool, rows));
  return PartMetadata{
      rows,
      prefix.hashes,
      prefix.other_columns,
      static_cast<uint32_t>(rows.size() > 1 ? spool.row_hashes()[rows.begin + 1] : 0),
      is_shuffled,
      unlabeled_hash};
}

std::optional<PartMetadata> PartMetadata::Parse(std::string_view bytes) {
  const auto metadata = ByteReader(bytes).ReadValue<PartMetadata>();
  const bool is_valid = bytes.size() == sizeof(metadata) && metadata.rows.begin < metadata.rows.end;
  return is_valid ? std::optional(metadata) : std::nullopt;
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
