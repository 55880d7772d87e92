#include "state/checkpoint_reader.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "state/stall_timeout.h"

namespace neurocut::state {

CheckpointReader::CheckpointReader(runtime::Environment& environment, PartitionId partition,
                                   const wire::StateId& state, std::span<const uint32_t> sources)
    : environment_(environment),
      source_(environment.self()),
      start_time_(environment.GetTime()),
      request_time_(start_time_) {
  NEUROCUT_CHECK(!sources.empty());
  if (std::ranges::count(sources, source_.value()) == 0) {
    source_ = NodeId(sources[ScaleToRange(environment.DrawRandomBits(), sources.size())]);
  }
  wire::StateTransferRequest& request = *request_.mutable_state_transfer_request();
  request.set_transfer_id(environment.DrawRandomBits());
  request.set_partition(partition.value());
  *request.mutable_state() = state;
  request.set_reads_checkpoint(true);
  SendRequest();
}

void CheckpointReader::SendRequest() {
  environment_.Send(source_, request_);
  deadline_ = environment_.GetTime() + environment_.tuning().storage.transfer_reply_timeout;
}

bool CheckpointReader::Supervise(std::span<const uint32_t> sources, int failure_count) {
  const TimePoint now = environment_.GetTime();
  if (is_refused_ || deadline_ == kDistantFuture) return !is_refused_;
  if (std::ranges::count(sources, source_.value()) != std::ssize(sources) &&
      now - request_time_ >=
          GetStallTimeout(environment_.tuning(), request_time_ - start_time_, failure_count + 1)) {
    return false;
  }
  if (now < deadline_) return true;
  has_repeated_request_ = true;
  SendRequest();
  return true;
}

void CheckpointReader::HandleReply(wire::StateTransferReply& reply) {
  if (reply.transfer_id() != request_.state_transfer_request().transfer_id()) return;
  deadline_ = kDistantFuture;
  is_refused_ = !reply.has_state();
  if (is_refused_) return;
  // A second reply must not count as that to the next request.
  if (std::exchange(has_repeated_request_, false)) {
    request_.mutable_state_transfer_request()->set_transfer_id(environment_.DrawRandomBits());
  }
  request_.mutable_state_transfer_request()->set_chain_id(reply.chain_id());
  chunk_ = std::move(reply);
}

std::optional<wire::StateTransferReply> CheckpointReader::TakeChunk() {
  if (chunk_ && !chunk_->is_last()) {
    request_.mutable_state_transfer_request()->set_cursor(chunk_->next_cursor());
    request_time_ = environment_.GetTime();
    SendRequest();
  }
  return std::exchange(chunk_, std::nullopt);
}

void CheckpointReader::ReportDamage(const Status& error) const {
  wire::Envelope message = request_;
  message.mutable_state_transfer_request()->mutable_damage_report()->assign(GetMessage(error));
  environment_.Send(source_, message);
}

}  // namespace neurocut::state
