#include "tools/file_training/cluster_queries.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

constexpr std::string_view kLearnedRowsPath = "/v1/learned-rows";
constexpr size_t kMaxPipelinedKeyQueries = 8;

ProducerDescription ParseProducer(const nlohmann::json& json) {
  const auto parse_ranges = [&json](const char* key) {
    std::vector<ProducerDescription::Range> ranges;
    for (const nlohmann::json& range : json.at(key)) {
      ranges.push_back({range.at("first"), range.at("last")});
    }
    return ranges;
  };
  return {.metadata = absl::HexStringToBytes(json.value("metadata", "")),
          .ranges = parse_ranges("ranges"),
          .undone_ranges = parse_ranges("rolled_back_ranges"),
          .possibly_undone_ranges = parse_ranges("possibly_rolled_back_ranges"),
          .is_wholly_undone = json.at("rolled_back") == "all",
          .version = json.at("version")};
}

StatusOr<wire::LearnedRowsReply> ParseLearnedRowsReply(const StatusOr<std::string>& body) {
  RETURN_IF_ERROR(body.status());
  wire::LearnedRowsReply reply;
  if (reply.ParseFromString(*body) && reply.has_declaration()) return reply;
  return MakeResponseError("the body is not a LearnedRowsReply message");
}

}  // namespace

StatusOr<std::vector<ProducerDescription>> FetchProducers(
    BlockingClient& client, std::span<const std::string> producer_ids) {
  for (const std::string& producer_id : producer_ids) {
    client.EnqueueGet("/v1/producers/" + producer_id);
  }
  std::vector<ProducerDescription> producers(producer_ids.size());
  for (ProducerDescription& producer : producers) {
    ASSIGN_OR_RETURN(producer, ConvertResponse(client.AwaitResponse(), ParseProducer));
  }
  return producers;
}

StatusOr<wire::LearnedRowsReply> QueryLearnedRows(BlockingClient& client,
                                                  const wire::LearnedRowsQuery& query) {
  return ParseLearnedRowsReply(client.Post(kLearnedRowsPath, query.SerializeAsString()));
}

StatusOr<std::vector<runtime::RowMatch>> FetchRowMatches(BlockingClient& client,
                                                         const std::string& id_column,
                                                         std::span<const runtime::RowKey> keys) {
  constexpr size_t kQuerySize = runtime::kMaxQueriedRowKeyCount;
  std::vector<runtime::RowMatch> matches;
  for (size_t queried_count = 0; matches.size() < keys.size();) {
    const size_t end = std::min(keys.size(), matches.size() + kMaxPipelinedKeyQueries * kQuerySize);
    while (queried_count < end) {
      wire::LearnedRowsQuery query;
      query.set_id_column(id_column);
      for (size_t count = 0; count < kQuerySize && queried_count < end; ++count) {
        const runtime::RowKey key = keys[queried_count++];
        query.add_id_keys(key.id);
        query.add_content_keys(key.content);
      }
      client.EnqueuePost(kLearnedRowsPath, query.SerializeAsString());
    }
    ASSIGN_OR_RETURN(const auto reply, ParseLearnedRowsReply(client.AwaitResponse()));
    if (reply.matches().size() != std::min(kQuerySize, keys.size() - matches.size())) {
      return MakeResponseError("the count of matches differs from that of the queried keys");
    }
    for (const char match : reply.matches()) {
      matches.push_back(static_cast<runtime::RowMatch>(match));
    }
  }
  return matches;
}

}  // namespace neurocut::tools
