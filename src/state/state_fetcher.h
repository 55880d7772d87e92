#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/environment.h"
#include "runtime/identifiers.h"

namespace neurocut::state {

// Reads one whole state of this server's partition, as chunks, a bounded distance ahead of the
// caller. A checkpoint comes from one server's disk. A state in memory comes from several peers at
// once, range by range, and the others take over the ranges of a peer that fails. The last source
// is asked again until it answers or refuses, so the caller decides when to start again.
class StateFetcher {
 public:
  struct Options {
    std::vector<NodeId> sources;         // Not empty. Only one if `reads_checkpoint`.
    std::optional<wire::StateId> state;  // If absent, the newest of the first source.
    bool reads_checkpoint = false;
    uint64_t end_cursor = 0;     // The partition's DirtyCells::word_count().
    Duration lease_extension{};  // See wire::StateTransferRequest.
  };

  // Sends the first request. `environment` must outlive this object.
  StateFetcher(runtime::Environment& environment, Options options);

  bool reads_checkpoint() const { return options_.reads_checkpoint; }
  NodeId first_source() const { return options_.sources.front(); }
  bool is_local() const { return first_source() == environment_.self(); }
  bool IsReading(const wire::StateId& state) const { return options_.state == state; }
  // Whether the first reply has arrived. The next two require that.
  bool has_started() const { return digest_.has_value(); }
  const wire::StateId& state() const { return *options_.state; }
  uint64_t digest() const { return *digest_; }
  bool HasFailed() const { return readers_.empty(); }
  // Whether a reply has been awaited for GetStallTimeout.
  bool IsStalled(int failure_count) const;
  // Whether the caller has taken every chunk.
  bool IsComplete() const { return chunks_.empty() && HasAllChunks(); }
  // The names of the servers that have sent chunks.
  std::string DescribeSources() const;

  // Ignores the replies to other objects.
  void HandleReply(wire::StateTransferReply& reply);
  // Gives up the sources that are not among `servers`.
  void RetainSources(std::span<const uint32_t> servers);
  // Sends requests, and gives up all but one of the sources that have not answered. Returns the
  // next deadline.
  TimePoint Advance();
  // Removes the oldest chunks that have arrived, which must be restored in this order.
  std::vector<std::string> TakeChunks(size_t max_count);
  // Makes the sources keep state() and the later deltas in memory.
  void RenewLeases();
  // Makes the source stop offering the checkpoint, unless it has replaced that since.
  void ReportDamage(const std::string& message);

 private:
  // The cursors [begin, end).
  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  // Reads one range at a time, with at most one outstanding request.
  struct Reader {
    NodeId source;
    uint64_t transfer_id = 0;
    std::optional<Range> range;           // What remains of it.
    TimePoint deadline = kDistantFuture;  // kDistantFuture while no request is outstanding.
    TimePoint request_time;               // When that request was first sent.
    bool has_repeated_request = false;
  };

  bool HasAllChunks() const;
  void AddReader(NodeId source);
  void AddRemainingReaders();
  void RemoveSource(NodeId source);
  wire::Envelope MakeRequest(const Reader& reader, Range range) const;

  runtime::Environment& environment_;
  Options options_;
  const TimePoint start_time_ = environment_.GetTime();
  std::optional<uint64_t> digest_;
  uint64_t chain_id_ = 0;
  std::vector<Reader> readers_;
  std::deque<Range> unassigned_ranges_;
  std::vector<NodeId> used_sources_;
  std::deque<std::string> chunks_;
  uint64_t chunk_bytes_ = 0;  // The sum of chunks_.
};

}  // namespace neurocut::state
