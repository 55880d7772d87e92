// How the rows of a file map to producers (journal/file-producer-ids.md).
//
// A part is a run of consecutive rows with one producer. The producer's id follows from the rows up
// to the start of the part, so a longer file finds it too. Its metadata says where the part ends,
// and has the hash of the rows up to there.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/client/blocking_client.h"
#include "tools/client/row_spool.h"

namespace neurocut::tools {

// The reply to GET /v1/producers/ID.
struct ProducerDescription {
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
  };

  bool HasApplied(Range sequences) const;

  uint64_t version = 0;
  std::vector<Range> ranges;
  std::string metadata;  // Hexadecimal; empty if absent.
};

StatusOr<ProducerDescription> FetchProducer(BlockingClient& client, const std::string& producer_id);

// Before parts existed, a file had one producer without metadata, whose id hashed all its rows.
struct WholeFileProducer {
  std::string id;
  uint64_t row_count = 0;
};

// Returns that of the longest prefix of `spool` that has one. It sends one query for each prefix,
// so it tries only those that lack at most `max_appended_row_count` rows.
StatusOr<std::optional<WholeFileProducer>> FindWholeFileProducer(BlockingClient& client,
                                                                 RowSpool& spool,
                                                                 uint64_t max_appended_row_count);

// Different files can start alike, so a part has a series of candidate ids, and takes the first
// that is unused or its own. The id of `probe_index` also depends on the part's first
// 2^probe_index rows.
StatusOr<std::string> ComputePartId(RowSpool& spool, uint64_t first_row_index, int probe_index);

struct PartMetadata {
  uint64_t end_row_index = 0;  // Exclusive.
  bool is_shuffled = false;
};

StatusOr<std::string> EncodePartMetadata(RowSpool& spool, PartMetadata metadata);
// Returns nullopt if `text` describes other rows than the spool's.
StatusOr<std::optional<PartMetadata>> MatchPartMetadata(RowSpool& spool, const std::string& text);

// The order in which a shuffled part sends its rows. A later run completes the part in the same
// order, so this must never change.
std::vector<uint64_t> MakePartPermutation(uint64_t row_count);

}  // namespace neurocut::tools
