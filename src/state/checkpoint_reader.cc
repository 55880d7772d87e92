#include "state/checkpoint_reader.h"

#include <algorithm>
#include <utility>

#include "base/random.h"

namespace neurocut::state {

CheckpointReader::CheckpointReader(runtime::Environment& environment, PartitionId partition,
                                   const wire::StateId& state, std::span<const uint32_t> sources)
    : environment_(environment), source_(environment.self()) {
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

void CheckpointReader::HandleReply(wire::StateTransferReply& reply) {
  if (reply.transfer_id() != request_.state_transfer_request().transfer_id()) return;
  deadline_ = reply.has_state() ? kDistantFuture : kDistantPast;
  if (!reply.has_state()) return;
  request_.mutable_state_transfer_request()->set_chain_id(reply.chain_id());
  chunk_ = std::move(reply);
}

std::optional<wire::StateTransferReply> CheckpointReader::TakeChunk() {
  if (chunk_ && !chunk_->is_last()) {
    request_.mutable_state_transfer_request()->set_cursor(chunk_->next_cursor());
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
