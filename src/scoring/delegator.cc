#include "scoring/delegator.h"

#include <algorithm>

#include "base/random.h"
#include "model/rows.h"
#include "runtime/timing.h"

namespace neurocut::scoring {
namespace {

// Gateways are neighbours if their indices, on a ring, differ by at most this.
constexpr uint32_t kMaxNeighbourDistance = 6;
constexpr Duration kReportInterval = 100ms;
constexpr Duration kMaxReportAge = 300ms;
// A delegating gateway also runs a pass itself this often, to notice when it is fast again.
constexpr Duration kLocalPassInterval = 250ms;
// A neighbour must be faster by this much, which pays for the two further hops.
constexpr int kSlownessPercent = 120;
constexpr Duration kSlownessMargin = 500us;
constexpr int kFallbackRoundCount = 8;
constexpr Duration kReceivedWorkTimeout = 250ms;

}  // namespace

Delegator::Delegator(runtime::Environment& environment, const replication::VersionReader& versions,
                     uint32_t depth_factor, LocalRunner run_locally)
    : environment_(environment),
      versions_(versions),
      depth_factor_(depth_factor),
      run_locally_(std::move(run_locally)) {
  const runtime::Topology& topology = environment.topology();
  const uint32_t count = topology.gateway_count;
  for (uint32_t offset = 1; offset < count; ++offset) {
    if (std::min(offset, count - offset) > kMaxNeighbourDistance) continue;
    neighbours_.push_back(
        topology.GetGateway((topology.GetGatewayIndex(environment.self()) + offset) % count));
  }
}

void Delegator::ObserveRound(Duration duration) {
  round_duration_ +=
      (std::min<Duration>(duration, 3 * round_duration_ + 5ms) - round_duration_) / 24;
  // The rounds of a delegating gateway are nearly empty, and must not attract work.
  if (environment_.GetTime() < next_report_time_ || HasFasterNeighbour()) return;
  next_report_time_ = environment_.GetTime() + kReportInterval;
  wire::Envelope message;
  message.mutable_round_report()->set_duration_us(round_duration_ / 1us);
  *message.mutable_round_report()->mutable_timestamp() = clock_.TakeTimestamp();
  environment_.Multicast(neighbours_, message);
}

void Delegator::UpdateFasterNeighbours() {
  const TimePoint now = environment_.GetTime();
  faster_neighbours_.clear();
  for (const auto& [gateway, report] : reports_) {
    if (now - report.arrival_time < kMaxReportAge &&
        report.round_duration * kSlownessPercent / 100 + kSlownessMargin < round_duration_) {
      faster_neighbours_.push_back(gateway);
    }
  }
  // Otherwise most gateways would send all their work to the fastest one.
  if (faster_neighbours_.size() * 3 < neighbours_.size()) faster_neighbours_.clear();
}

void Delegator::Submit(const std::shared_ptr<ScoringWork>& work) {
  UpdateFasterNeighbours();
  if (!HasFasterNeighbour()) return run_locally_(work);
  const uint64_t id = environment_.DrawRandomBits();
  const NodeId gateway = faster_neighbours_[ScaleToRange(id, faster_neighbours_.size())];
  const replication::VersionSnapshot version = versions_.GetPassVersion();
  const wire::Record& record = *version.record;
  wire::Envelope message;
  wire::DelegatedPass& pass = *message.mutable_delegated_pass();
  pass.set_id(id);
  *pass.mutable_timestamp() = reports_.at(gateway).timestamp;
  pass.set_rows(work->rows);
  pass.set_row_count(work->row_count);
  *pass.mutable_record()->mutable_state() = record.state();
  *pass.mutable_record()->mutable_thresholds() = record.thresholds();
  pass.mutable_record()->set_output_bias(record.output_bias());
  environment_.Send(gateway, message);

  const TimePoint now = environment_.GetTime();
  TimePoint fallback_time = now + kFallbackRoundCount * round_duration_ * depth_factor_;
  if (now >= next_local_time_) {
    next_local_time_ = now + kLocalPassInterval;
    fallback_time = kDistantFuture;
    run_locally_(work);
  }
  sent_work_.emplace(id, SentWork{gateway, work, version, fallback_time});
}

void Delegator::HandleMessage(NodeId gateway, wire::Envelope& message) {
  if (message.has_round_report()) {
    reports_[gateway] = {message.round_report().duration_us() * 1us, environment_.GetTime(),
                         message.round_report().timestamp()};
  }
  if (message.has_delegated_pass()) HandlePass(gateway, *message.mutable_delegated_pass());
  if (message.has_delegated_result()) HandleResult(message.delegated_result());
}

void Delegator::HandlePass(NodeId gateway, wire::DelegatedPass& pass) {
  const TimePoint now = environment_.GetTime();
  // The servers may have freed the version of a delayed pass, and would decline the whole round.
  if (clock_.GetTimestampTime(pass.timestamp()) < now - kMaxReportAge - kReceivedWorkTimeout)
    return;
  if (pass.row_count() > model::kMaxRowsPerRequest) return;
  const auto work = std::make_shared<ScoringWork>(
      ScoringWork{.rows = std::move(*pass.mutable_rows()),
                  .row_count = pass.row_count(),
                  .has_fixed_version = true,
                  .version = {std::make_shared<wire::Record>(std::move(*pass.mutable_record()))}});
  received_work_.push_back(
      {gateway, pass.id(), work,
       now + std::min(kReceivedWorkTimeout * depth_factor_, runtime::kScoringPassTimeout)});
  run_locally_(work);
}

void Delegator::SendResult(const ReceivedWork& received) {
  wire::Envelope message;
  wire::DelegatedResult& result = *message.mutable_delegated_result();
  result.set_id(received.id);
  for (const engine::RowResult& row :
       received.work->results->value_or(std::vector<engine::RowResult>())) {
    result.add_logits(row.logit);
    result.add_is_over_work_limit(row.is_over_work_limit);
  }
  environment_.Send(received.gateway, message);
}

void Delegator::HandleResult(const wire::DelegatedResult& result) {
  const auto found = sent_work_.find(result.id());
  const std::shared_ptr<ScoringWork> work =
      found == sent_work_.end() ? nullptr : found->second.work.lock();
  if (!work || std::cmp_not_equal(result.logits_size(), work->row_count) ||
      result.is_over_work_limit_size() != result.logits_size()) {
    return;
  }
  std::vector<engine::RowResult> rows(work->row_count);
  for (int row = 0; row < result.logits_size(); ++row) {
    rows[row] = {result.logits(row), result.is_over_work_limit(row)};
  }
  work->version = found->second.version;
  work->results = std::move(rows);
  sent_work_.erase(found);
}

TimePoint Delegator::Advance() {
  const TimePoint now = environment_.GetTime();
  std::erase_if(received_work_, [&](const ReceivedWork& received) {
    if (received.work->results) SendResult(received);
    return received.work->results || now >= received.deadline;
  });
  std::erase_if(sent_work_, [](const auto& entry) { return entry.second.work.expired(); });
  TimePoint deadline = kDistantFuture;
  for (auto& [id, sent] : sent_work_) {
    if (now >= sent.fallback_time) {
      sent.fallback_time = kDistantFuture;
      reports_.erase(sent.gateway);
      run_locally_(sent.work.lock());
    }
    deadline = std::min(deadline, sent.fallback_time);
  }
  return deadline;
}

}  // namespace neurocut::scoring
