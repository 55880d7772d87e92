#include "scoring/pass_dispatcher.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "dataflow/routing.h"

namespace neurocut::scoring {
namespace {

constexpr Duration kMinHedgeDelay = 8ms;
constexpr double kHedgeCreditPerPass = 0.08;
constexpr double kMaxHedgeCredit = 20;
// After this many consecutive slow passes, a hedge would be late too.
constexpr uint32_t kMaxSlowPassCount = 2;
constexpr Duration kSlowPassLatency = 80ms;
// Larger passes get more time, and do not count toward the usual latency.
constexpr uint32_t kMaxOrdinaryRowCount = 1000;
constexpr Duration kExtraDelayPerRow = 100us;
// A pass that is this late on responsive servers has probably lost a frame.
constexpr Duration kLostPassMargin = 250ms;
// With many lineups the others can carry the load of a late one, and its probes would open links to
// servers that the gateway otherwise never contacts.
constexpr int kMinTimelyLineupsForDeferredProbes = 3;
constexpr Duration kDeferredProbeDelay = 600ms;
// When passes take longer than this, micro-batches grow instead of piling up, so that a slow
// cluster spends less on messages and not more.
constexpr Duration kPipelineDuration = 40ms;
// Applies only while a micro-batch is in flight, so a client that waits for each reply is spared.
constexpr Duration kMinBusyLineupInterval = 10ms;
constexpr Duration kPassLifetime = 2s;
constexpr Duration kCheckInterval = 10ms;

}  // namespace

PassDispatcher::PassDispatcher(runtime::Environment& environment,
                               const model::ModelSettings& settings,
                               const replication::VersionReader& versions)
    : environment_(environment),
      settings_(settings),
      versions_(versions),
      monitor_(environment),
      pass_indices_(environment.topology().GetReplicaCount(PartitionId(0)),
                    environment.self().value()) {}

void PassDispatcher::Submit(const std::shared_ptr<ScoringWork>& work) {
  jobs_.push_back(std::make_shared<Job>(Job{work}));
  hedge_credit_ = std::min(kMaxHedgeCredit, hedge_credit_ + kHedgeCreditPerPass);
}

// The passes a second on each lineup are capped. Their cost grows with the width of the pass.
TimePoint PassDispatcher::GetNextSubmitTime(TimePoint last_submit_time,
                                            size_t pending_count) const {
  const runtime::Topology& topology = environment_.topology();
  auto lineup_interval = std::chrono::duration_cast<Duration>(
      1.6ms * std::sqrt(static_cast<double>(topology.partition_count)));
  if (pending_count != 0 || !jobs_.empty()) {
    lineup_interval = std::max(lineup_interval, kMinBusyLineupInterval);
  }
  const uint32_t lineup_count = std::max(1U, monitor_.lineups().size());
  const auto interval = std::min<Duration>(lineup_interval * topology.gateway_count / lineup_count,
                                           std::max(lineup_interval, kMinBusyLineupInterval));
  return std::cmp_greater(pending_count, kPipelineDuration / interval)
             ? kDistantFuture
             : last_submit_time + interval;
}

Duration PassDispatcher::GetHedgeDelay(uint32_t row_count) const {
  return std::max(kMinHedgeDelay, latencies_.percentile_90() * 5 / 4 + 2ms) +
         (row_count > kMaxOrdinaryRowCount ? row_count * kExtraDelayPerRow : 0us);
}

std::vector<PassDispatcher::LineupLoad> PassDispatcher::MeasureLoads() const {
  const TimePoint now = environment_.GetTime();
  std::vector<LineupLoad> loads(monitor_.lineups().size());
  for (const auto& [id, pass] : passes_) {
    if (!pass.is_live || pass.lineup_index >= loads.size()) continue;
    loads[pass.lineup_index].late_pass_count += now >= pass.late_time ? 1 : 0;
    loads[pass.lineup_index].row_count += pass.row_count;
  }
  return loads;
}

std::optional<uint32_t> PassDispatcher::ChooseLineup(const Job& job) {
  const bool is_hedge = job.live_pass_count != 0;
  const uint32_t lineup_count = monitor_.lineups().size();
  if (lineup_count == 0) return std::nullopt;
  // One late pass is enough to avoid a lineup. Among the rest, the one with fewest rows wins.
  std::vector<LineupLoad> loads = MeasureLoads();
  if (is_hedge && job.lineup_index < lineup_count) {
    loads[job.lineup_index].row_count = std::numeric_limits<uint64_t>::max();
  }
  uint32_t best = pass_count_ % lineup_count;
  for (uint32_t offset = 1; offset < lineup_count; ++offset) {
    const uint32_t candidate = (pass_count_ + offset) % lineup_count;
    if (loads[candidate] < loads[best]) best = candidate;
  }
  if (is_hedge && loads[best].late_pass_count != 0) return std::nullopt;
  return best;
}

bool PassDispatcher::StartPass(const std::shared_ptr<Job>& job, ScoringWork& work) {
  const std::optional<uint32_t> lineup_index = ChooseLineup(*job);
  if (!lineup_index) return false;
  ++pass_count_;
  const uint32_t pass_index = pass_indices_[*lineup_index]++;
  const runtime::Topology& topology = environment_.topology();
  const uint32_t rotation = dataflow::ChooseGatewayRotation(
      topology, topology.GetGatewayIndex(environment_.self()), pass_index);
  const replication::VersionSnapshot version = versions_.GetPassVersion();
  wire::Envelope message;
  wire::PassStart& start = *message.mutable_pass_start();
  start.set_rows(work.rows);
  start.set_is_hedge(job->live_pass_count != 0);
  dataflow::PassCall call(environment_, std::move(message), *version.record,
                          monitor_.lineups().BuildLineup(*lineup_index, pass_index), rotation);
  job->lineup_index = *lineup_index;
  const Duration delay = GetHedgeDelay(work.row_count);
  job->hedge_time = call.start_time() + delay * (1 << std::min(job->pass_count, 8U));
  ++job->pass_count;
  ++job->live_pass_count;
  const uint64_t pass_id = call.id();
  const TimePoint late_time = call.start_time() + delay;
  passes_.emplace(pass_id,
                  Pass{std::move(call), job, version, *lineup_index, work.row_count, late_time});
  return true;
}

void PassDispatcher::MarkDead(Pass& pass) {
  if (std::exchange(pass.is_live, false)) --pass.job->live_pass_count;
}

void PassDispatcher::ObserveQueueing(const Pass& completed) {
  const TimePoint now = environment_.GetTime();
  const TimePoint start_time = completed.call.start_time();
  if (completed.row_count <= kMaxOrdinaryRowCount) {
    slow_pass_count_ = now - start_time > kSlowPassLatency ? slow_pass_count_ + 1 : 0;
  }
  for (auto& [id, pass] : passes_) {
    if (pass.lineup_index == completed.lineup_index && pass.call.start_time() > start_time) {
      pass.queued_until = now;
    }
  }
}

void PassDispatcher::CompletePass(const Pass& pass) {
  const Duration latency = environment_.GetTime() - pass.call.start_time();
  if (pass.row_count <= kMaxOrdinaryRowCount) {
    // The bound keeps the passes that a paused server finally answers from inflating the delays.
    latencies_.Add(std::min(latency, 2 * (pass.late_time - pass.call.start_time())));
  }
  if (const std::shared_ptr<ScoringWork> work = std::exchange(pass.job->work, {}).lock()) {
    work->version = pass.version;
    work->results = engine::DecodeScoringResult(settings_, pass.version.record->output_bias(),
                                                pass.row_count, pass.call.sum());
  }
}

void PassDispatcher::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (message.has_probe_reply()) monitor_.HandleReply(sender, message.probe_reply());
  if (message.has_pass_result()) HandleResult(sender, message.pass_result());
}

void PassDispatcher::HandleResult(NodeId sender, const wire::PassResult& result) {
  const auto found = passes_.find(result.pass_id());
  if (found == passes_.end()) return;
  Pass& pass = found->second;
  if (!pass.call.AddResult(result).ok()) {
    monitor_.Suspect(sender);
  } else if (!pass.call.is_complete()) {
    return;
  } else {
    ObserveQueueing(pass);
    CompletePass(pass);
  }
  MarkDead(pass);
  passes_.erase(found);
}

TimePoint PassDispatcher::CheckPasses() {
  const TimePoint now = environment_.GetTime();
  std::erase_if(passes_, [now](auto& entry) {
    const Pass& pass = entry.second;
    return !pass.is_live && now - pass.call.start_time() > kPassLifetime;
  });
  const Duration min_probe_delay =
      std::ranges::count(MeasureLoads(), 0U, &LineupLoad::late_pass_count) >=
              kMinTimelyLineupsForDeferredProbes
          ? kDeferredProbeDelay
          : 0ms;
  TimePoint deadline = kDistantFuture;
  for (auto& [id, pass] : passes_) {
    if (!pass.is_live) continue;
    const Duration delay = pass.late_time - pass.call.start_time();
    // Most late passes complete soon, so probes wait for a second delay.
    const TimePoint probe_time = pass.late_time + std::max(delay, min_probe_delay);
    // Without another lineup, a pass on a suspect is still the best chance.
    if ((!monitor_.IsUsable(pass.call.lineup()) && monitor_.lineups().size() != 0) ||
        now > std::max(probe_time, pass.queued_until) +
                  (delay + kLostPassMargin) * pass.job->pass_count) {
      MarkDead(pass);
      continue;
    }
    if (now >= probe_time) monitor_.Investigate(pass.call.lineup(), delay);
    deadline = std::min(deadline, std::max(probe_time, now + kCheckInterval));
  }
  return deadline;
}

TimePoint PassDispatcher::Advance() {
  if (const auto record = versions_.GetPassVersion().record) monitor_.SetView(*record);
  TimePoint deadline = monitor_.Advance();
  deadline = std::min(deadline, CheckPasses());
  const TimePoint now = environment_.GetTime();
  std::erase_if(jobs_, [](const std::shared_ptr<Job>& job) { return job->work.expired(); });
  for (const std::shared_ptr<Job>& job : jobs_) {
    if (job->live_pass_count == 0) {
      StartPass(job, *job->work.lock());
    } else if (now >= job->hedge_time && hedge_credit_ >= 1 &&
               slow_pass_count_ < kMaxSlowPassCount && StartPass(job, *job->work.lock())) {
      hedge_credit_ -= 1;
    }
    deadline = std::min(deadline, job->hedge_time > now ? job->hedge_time : now + kCheckInterval);
  }
  return deadline;
}

}  // namespace neurocut::scoring
