#include "scoring/star_pipeline.h"

#include <algorithm>
#include <numeric>

#include "runtime/timing.h"

namespace neurocut::scoring {
namespace {

// journal/star-routing.md has the measurements behind these values.
constexpr Duration kMinRoundInterval = 3ms;
// The first hedge is due at this percentage of the time in which half of the partitions answered.
constexpr int kHedgeDelayPercent = 130;
// A large pass is hedged later and uses more credit, because its replay is expensive.
constexpr int kLargeHedgeDelayPercent = 300;
constexpr double kLargeHedgeCost = 4;
constexpr Duration kHedgeMargin = 500us;
constexpr double kHedgeCreditPerRequest = 0.1;
constexpr double kMaxHedgeCreditPerPartition = 4;
// A second hedge usually has to open a link.
constexpr Duration kMinHedgeInterval = 30ms;
// Larger rounds get more time, and do not count toward the usual duration.
constexpr uint64_t kMaxOrdinaryRowCount = 1000;
constexpr Duration kExtraDelayPerRow = 50us;
// A round that is this late may have lost a message.
constexpr Duration kResendDelay = 250ms;
constexpr Duration kLargeResendDelay = 1s;
constexpr Duration kCheckInterval = 10ms;

Duration GetExtraDelay(uint64_t row_count) {
  return row_count > kMaxOrdinaryRowCount ? static_cast<int64_t>(row_count) * kExtraDelayPerRow
                                          : 0ns;
}

}  // namespace

StarPipeline::StarPipeline(StarContext& context, uint32_t server_offset, bool is_shared)
    : context_(context),
      id_(context.environment.DrawRandomBits()),
      server_offset_(server_offset),
      is_shared_(is_shared),
      calls_(context.environment.topology().partition_count) {}

TimePoint StarPipeline::GetNextRoundTime() const {
  return unanswered_count_ != 0 ? kDistantFuture
                                : round_start_time_ + kMinRoundInterval / context_.depth_factor;
}

// Requests leave one after another, so this order lets the last reply arrive soonest.
std::vector<uint32_t> StarPipeline::ListSlowestPartitionsFirst() const {
  std::vector<uint32_t> partitions(calls_.size());
  std::iota(partitions.begin(), partitions.end(), 0);
  std::ranges::stable_sort(partitions, std::greater(), [this](uint32_t partition) {
    const std::optional<NodeId> holder = calls_[partition].holder;
    return holder ? context_.selector.GetMeanDelay(*holder) : Duration();
  });
  return partitions;
}

void StarPipeline::StartRound() {
  for (const std::weak_ptr<ScoringWork>& entry : std::exchange(new_work_, {})) {
    const std::shared_ptr<ScoringWork> work = entry.lock();
    passes_.emplace_back(
        ++pass_count_, calls_.size(), work,
        work->has_fixed_version ? work->version : context_.versions.GetPassVersion());
  }
  row_count_ = 0;
  for (const StarPass& pass : passes_) row_count_ += pass.row_count();
  ++round_index_;
  unanswered_count_ = calls_.size();
  round_start_time_ = context_.environment.GetTime();
  hedge_time_ = round_start_time_ + kMinHedgeInterval + context_.round_durations.percentile_90() +
                GetExtraDelay(row_count_);
  resend_time_ = round_start_time_ + kResendDelay +
                 2 * (context_.round_durations.percentile_90() + GetExtraDelay(row_count_));
  if (!is_shared_) {
    hedge_time_ = kDistantFuture;
    resend_time_ = std::max(resend_time_, round_start_time_ + kLargeResendDelay);
  }
  for (const uint32_t partition : ListSlowestPartitionsFirst()) {
    PartitionCall& call = calls_[partition];
    call.is_answered = false;
    call.requested_servers.clear();
    call.pending_servers.clear();
    RequestNextServer(PartitionId(partition));
  }
}

void StarPipeline::SendRequest(PartitionId partition, NodeId server, bool is_holder) {
  wire::Envelope message;
  wire::RoundRequest& request = *message.mutable_round_request();
  request.set_pipeline_id(id_);
  request.set_round_index(round_index_);
  request.set_is_large(!is_shared_);
  for (const StarPass& pass : passes_) {
    pass.FillRequest(partition, is_holder, *request.add_stages());
  }
  context_.environment.Send(server, message);
  context_.environment.FlushMessages();  // It travels while the next request is encoded.
  context_.selector.RecordRequest(server);
}

bool StarPipeline::RequestNextServer(PartitionId partition) {
  PartitionCall& call = calls_[partition.value()];
  const std::optional<NodeId> server = context_.selector.ChooseServer(
      partition, server_offset_, call.holder,
      /*keeps_holder=*/!is_shared_ || round_index_ % context_.depth_factor != 0,
      call.requested_servers);
  if (!server) return false;
  SendRequest(partition, *server, server == call.holder);
  call.requested_servers.push_back(*server);
  call.pending_servers.push_back(*server);
  return true;
}

void StarPipeline::HandleReply(NodeId server, const wire::RoundReply& reply) {
  PartitionCall& call = calls_[context_.environment.topology().GetPartition(server).value()];
  if (reply.round_index() != round_index_ || call.is_answered) return;
  if (reply.results_size() != std::ssize(passes_)) {
    context_.monitor.Suspect(server);
    return HandleFailure(server);
  }
  for (int index = 0; index < reply.results_size(); ++index) {
    const Status status = passes_[index].AddResult(reply.results(index));
    if (status.ok()) continue;
    context_.environment.Log(runtime::Severity::kWarning, GetMessage(status));
    context_.monitor.Suspect(server);
    return AbortRound();
  }
  call.is_answered = true;
  call.holder = server;
  if (--unanswered_count_ == 0) return FinishRound();
  if (unanswered_count_ != calls_.size() / 2) return;
  const int percent = is_shared_ ? kHedgeDelayPercent : kLargeHedgeDelayPercent;
  const Duration median_delay = context_.environment.GetTime() - round_start_time_;
  hedge_time_ =
      round_start_time_ + median_delay * percent / 100 + kHedgeMargin * context_.depth_factor;
}

void StarPipeline::HandleFailure(NodeId server) {
  PartitionCall& call = calls_[context_.environment.topology().GetPartition(server).value()];
  std::erase(call.pending_servers, server);
}

void StarPipeline::FinishRound() {
  if (row_count_ <= kMaxOrdinaryRowCount) {
    const Duration duration = context_.environment.GetTime() - round_start_time_;
    context_.round_durations.Add(duration);
    context_.delegator.ObserveRound(duration);
  }
  const auto partition_count = static_cast<double>(calls_.size());
  context_.hedge_credit = std::min(
      context_.hedge_credit + kHedgeCreditPerRequest * partition_count / context_.depth_factor,
      kMaxHedgeCreditPerPartition * partition_count);
  for (StarPass& pass : passes_) pass.FinishStage(context_.settings);
}

void StarPipeline::AbortRound() {
  for (const StarPass& pass : std::exchange(passes_, {})) {
    const std::shared_ptr<ScoringWork> work = pass.work().lock();
    if (work && !work->has_fixed_version) new_work_.push_back(work);
  }
  for (PartitionCall& call : calls_) call.is_answered = true;
  unanswered_count_ = 0;
}

TimePoint StarPipeline::CheckRound() {
  const TimePoint now = context_.environment.GetTime();
  const Duration duration = now - round_start_time_;
  const bool is_hedge_due = now >= hedge_time_;
  if (is_hedge_due) hedge_time_ = now + std::max(kMinHedgeInterval, duration);
  const bool is_resend_due = now >= resend_time_;
  if (is_resend_due) resend_time_ = now + duration;
  const double hedge_cost = is_shared_ ? 1 : kLargeHedgeCost;
  // A round that is only slow continues, because a restart would add load to busy servers.
  bool can_finish = duration < runtime::kScoringPassTimeout &&
                    !std::ranges::all_of(passes_, &StarPass::is_finished);
  for (PartitionId partition; can_finish && partition.value() < calls_.size();
       partition = partition.GetNext()) {
    const PartitionCall& call = calls_[partition.value()];
    if (call.is_answered) continue;
    // A busy server may miss a probe, which does not justify a second copy of a large pass.
    if (!is_shared_ && !is_hedge_due && !is_resend_due && !call.pending_servers.empty()) continue;
    if (std::ranges::none_of(call.pending_servers,
                             [this](NodeId server) { return context_.monitor.IsUsable(server); })) {
      // Without another server, a request to a suspect is still the best chance.
      can_finish = RequestNextServer(partition) || !call.pending_servers.empty();
    } else if (is_resend_due) {
      SendRequest(partition, call.pending_servers.back(), /*is_holder=*/false);
      // Later requests wait for a shared pipeline, so its hedge needs no credit.
      if (is_shared_) RequestNextServer(partition);
    } else if (is_hedge_due && context_.hedge_credit >= hedge_cost &&
               RequestNextServer(partition)) {
      context_.hedge_credit -= hedge_cost;
    }
  }
  if (can_finish) return std::min(hedge_time_, now + kCheckInterval);
  AbortRound();
  return now;
}

TimePoint StarPipeline::Advance() {
  if (unanswered_count_ != 0) return CheckRound();
  std::erase_if(passes_, std::mem_fn(&StarPass::is_finished));
  std::erase_if(new_work_, [](const auto& work) { return work.expired(); });
  if (is_empty() || context_.monitor.lineups().size() == 0) return kDistantFuture;
  // A single pass does not wait, so a client of an idle cluster gets the lowest latency.
  const bool is_single_pass = passes_.size() == 1 && new_work_.empty();
  if (!is_single_pass && context_.environment.GetTime() < GetNextRoundTime()) {
    return GetNextRoundTime();
  }
  StartRound();
  return CheckRound();
}

}  // namespace neurocut::scoring
