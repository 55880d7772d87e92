#include "state/state_fetcher.h"

#include <algorithm>
#include <utility>

#include "runtime/server_set.h"
#include "state/stall_timeout.h"

namespace neurocut::state {
namespace {

// No request is sent while this many bytes await the caller.
constexpr uint64_t kWindowBytes = 16 << 20;
// For one reply from a disk. Only a remote one can delay other messages.
constexpr uint32_t kLocalReplyBytes = 4 << 20;
constexpr uint32_t kRemoteReplyBytes = 512 << 10;
// Each source keeps the state in memory, and a score may wait there for one chunk of each reader.
constexpr size_t kMaxSourceCount = 3;
constexpr int kReadersPerSource = 2;
constexpr uint64_t kMaxRangeCount = 64;

}  // namespace

StateFetcher::StateFetcher(runtime::Environment& environment, Options options)
    : environment_(environment), options_(std::move(options)) {
  NEUROCUT_CHECK(!options_.sources.empty());
  if (reads_checkpoint()) {
    NEUROCUT_CHECK(options_.sources.size() == 1 && options_.state);
    unassigned_ranges_.push_back({0, UINT64_MAX});
  } else {
    const uint64_t size = options_.end_cursor / kMaxRangeCount + 1;
    for (uint64_t begin = 0; begin == 0 || begin < options_.end_cursor; begin += size) {
      unassigned_ranges_.push_back({begin, std::min(begin + size, options_.end_cursor)});
    }
  }
  AddReader(options_.sources.front());
  Advance();
}

void StateFetcher::AddReader(NodeId source) {
  readers_.push_back({source, environment_.DrawRandomBits()});
}

void StateFetcher::AddRemainingReaders() {
  const size_t source_count = std::min(options_.sources.size(), kMaxSourceCount);
  const size_t count = std::min(source_count * kReadersPerSource, unassigned_ranges_.size() + 1);
  while (readers_.size() < count) AddReader(options_.sources[readers_.size() % source_count]);
}

bool StateFetcher::HasAllChunks() const {
  return unassigned_ranges_.empty() &&
         std::ranges::none_of(readers_, [](const Reader& reader) { return !!reader.range; });
}

bool StateFetcher::IsStalled(int failure_count) const {
  return std::ranges::any_of(readers_, [&](const Reader& reader) {
    return reader.deadline != kDistantFuture &&
           environment_.GetTime() - reader.request_time >=
               GetStallTimeout(environment_.tuning(), reader.request_time - start_time_,
                               failure_count);
  });
}

std::string StateFetcher::DescribeSources() const {
  return runtime::DescribeNodes(environment_.topology(), used_sources_);
}

void StateFetcher::HandleReply(wire::StateTransferReply& reply) {
  const auto reader = std::ranges::find(readers_, reply.transfer_id(), &Reader::transfer_id);
  if (reader == readers_.end() || reader->deadline == kDistantFuture) return;
  if (!reply.has_state() || (has_started() && reply.digest() != digest())) {
    return RemoveSource(reader->source);
  }
  if (std::ranges::count(used_sources_, reader->source) == 0) {
    used_sources_.push_back(reader->source);
  }
  reader->deadline = kDistantFuture;
  // A second reply must not count as that to the next request.
  if (std::exchange(reader->has_repeated_request, false)) {
    reader->transfer_id = environment_.DrawRandomBits();
  }
  reader->range->begin = reply.next_cursor();
  if (reply.is_last() || reply.next_cursor() >= reader->range->end) reader->range.reset();
  chunk_bytes_ += chunks_.emplace_back(std::move(*reply.mutable_chunk())).size();
  for (std::string& chunk : *reply.mutable_later_chunks()) {
    chunk_bytes_ += chunks_.emplace_back(std::move(chunk)).size();
  }
  if (has_started()) return;
  options_.state = reply.state();
  digest_ = reply.digest();
  chain_id_ = reply.chain_id();
  AddRemainingReaders();
}

void StateFetcher::RemoveSource(NodeId source) {
  for (const Reader& reader : readers_) {
    if (reader.source == source && reader.range) unassigned_ranges_.push_front(*reader.range);
  }
  std::erase_if(readers_, [source](const Reader& reader) { return reader.source == source; });
}

void StateFetcher::RetainSources(std::span<const uint32_t> servers) {
  if (HasAllChunks()) return;
  for (const NodeId source : options_.sources) {
    if (std::ranges::count(servers, source.value()) == 0) RemoveSource(source);
  }
}

wire::Envelope StateFetcher::MakeRequest(const Reader& reader, Range range) const {
  wire::Envelope message;
  wire::StateTransferRequest& request = *message.mutable_state_transfer_request();
  request.set_transfer_id(reader.transfer_id);
  request.set_partition(environment_.topology().GetPartition(environment_.self()).value());
  if (options_.state) *request.mutable_state() = *options_.state;
  request.set_cursor(range.begin);
  if (reads_checkpoint()) {
    request.set_reads_checkpoint(true);
    request.set_min_reply_bytes(is_local() ? kLocalReplyBytes : kRemoteReplyBytes);
    if (has_started()) request.set_chain_id(chain_id_);
  } else {
    request.set_end_cursor(range.end);
    request.set_lease_extension_ms(options_.lease_extension / 1ms);
  }
  return message;
}

TimePoint StateFetcher::Advance() {
  const TimePoint now = environment_.GetTime();
  for (const NodeId source : options_.sources) {
    if (std::ranges::any_of(readers_,
                            [&](const Reader& reader) {
                              return reader.source == source && reader.deadline <= now;
                            }) &&
        std::ranges::count(readers_, source, &Reader::source) != std::ssize(readers_)) {
      RemoveSource(source);
    }
  }
  TimePoint next_time = kDistantFuture;
  for (Reader& reader : readers_) {
    if (!reader.range && !unassigned_ranges_.empty()) {
      reader.range = unassigned_ranges_.front();
      unassigned_ranges_.pop_front();
    }
    const bool is_overdue = reader.deadline <= now;
    if (is_overdue ||
        (reader.range && reader.deadline == kDistantFuture && chunk_bytes_ < kWindowBytes)) {
      reader.has_repeated_request = is_overdue;
      if (!is_overdue) reader.request_time = now;
      environment_.Send(reader.source, MakeRequest(reader, *reader.range));
      reader.deadline = now + environment_.tuning().storage.transfer_reply_timeout;
    }
    next_time = std::min(next_time, reader.deadline);
  }
  return next_time;
}

std::vector<std::string> StateFetcher::TakeChunks(size_t max_count) {
  std::vector<std::string> chunks;
  for (; !chunks_.empty() && chunks.size() < max_count; chunks_.pop_front()) {
    chunk_bytes_ -= chunks.emplace_back(std::move(chunks_.front())).size();
  }
  return chunks;
}

void StateFetcher::RenewLeases() {
  if (reads_checkpoint()) return;
  for (const NodeId source : options_.sources) {
    const auto reader = std::ranges::find(readers_, source, &Reader::source);
    if (reader == readers_.end()) continue;
    wire::Envelope message = MakeRequest(*reader, {});
    message.mutable_state_transfer_request()->mutable_lines();  // Asks for no data.
    environment_.Send(source, message);
  }
}

void StateFetcher::ReportDamage(const std::string& message) {
  NEUROCUT_CHECK(reads_checkpoint() && has_started());
  wire::Envelope request = MakeRequest({}, {});
  request.mutable_state_transfer_request()->set_damage_report(message);
  environment_.Send(options_.sources.front(), request);
}

}  // namespace neurocut::state
