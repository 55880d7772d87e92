// What `neurocut train` asks a cluster. No other request of `client` may be outstanding.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "runtime/row_key.h"
#include "tools/client/blocking_client.h"
#include "wire/learned_rows.pb.h"

namespace neurocut::tools {

// The reply to GET /v1/producers/ID.
struct ProducerDescription {
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
  };

  std::string metadata;       // Bytes; empty if absent.
  std::vector<Range> ranges;  // Empty for an unused id.
  // Those of `ranges` that rollbacks have undone, and that they may have undone.
  std::vector<Range> undone_ranges;
  std::vector<Range> possibly_undone_ranges;
  bool is_wholly_undone = false;
  uint64_t version = 0;
};

// Pipelines the queries. The ids must need no percent-encoding.
StatusOr<std::vector<ProducerDescription>> FetchProducers(
    BlockingClient& client, std::span<const std::string> producer_ids);

StatusOr<wire::LearnedRowsReply> QueryLearnedRows(BlockingClient& client,
                                                  const wire::LearnedRowsQuery& query = {});

// Compares each of `keys`, whose ids are from `id_column`, with those of the learned rows. It is
// fastest if they ascend.
StatusOr<std::vector<runtime::RowMatch>> FetchRowMatches(BlockingClient& client,
                                                         const std::string& id_column,
                                                         std::span<const runtime::RowKey> keys);

}  // namespace neurocut::tools
