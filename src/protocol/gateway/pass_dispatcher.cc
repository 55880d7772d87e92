#include "protocol/gateway/pass_dispatcher.h"

#include <algorithm>
#include <limits>

#include "protocol/routing.h"

namespace neurocut {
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
// If even the fastest pass takes this long, a hedge starts too late to help.
constexpr Duration kMinLatencyForRedundancy = 8ms;
constexpr Duration kPassLifetime = 2s;
constexpr Duration kCheckInterval = 10ms;

}  // namespace

PassDispatcher::PassDispatcher(Environment& environment, const ModelSettings& settings,
                               const VersionReader& versions)
    : environment_(environment),
      settings_(settings),
      versions_(versions),
      monitor_(environment),
      pass_indices_(environment.topology().replica_count, environment.self().value()) {}

void PassDispatcher::Submit(const std::shared_ptr<ScoringWork>& work) {
  jobs_.push_back(std::make_shared<Job>(Job{work}));
  hedge_credit_ = std::min(kMaxHedgeCredit, hedge_credit_ + kHedgeCreditPerPass);
}

bool PassDispatcher::UsesRedundancy() const {
  return UsesRelays(environment_.topology().partition_count) && monitor_.lineups().size() >= 2 &&
         min_latency_ >= kMinLatencyForRedundancy;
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

std::optional<uint32_t> PassDispatcher::ChooseLineup(bool is_hedge, const Job* repeated_job) {
  const uint32_t lineup_count = monitor_.lineups().size();
  if (lineup_count == 0) return std::nullopt;
  // One late pass is enough to avoid a lineup. Among the rest, the one with fewest rows wins.
  std::vector<LineupLoad> loads = MeasureLoads();
  if (repeated_job != nullptr && repeated_job->lineup_index < lineup_count) {
    loads[repeated_job->lineup_index].row_count = std::numeric_limits<uint64_t>::max();
  }
  uint32_t best = pass_count_ % lineup_count;
  for (uint32_t offset = 1; offset < lineup_count; ++offset) {
    const uint32_t candidate = (pass_count_ + offset) % lineup_count;
    if (loads[candidate] < loads[best]) best = candidate;
  }
  if (is_hedge && loads[best].late_pass_count != 0) return std::nullopt;
  return best;
}

std::shared_ptr<PassDispatcher::Job> PassDispatcher::FindJobToRepeat() const {
  const auto found = std::ranges::find_if(
      jobs_, [](const std::shared_ptr<Job>& job) { return job->repeat_time != kDistantFuture; });
  return found == jobs_.end() ? nullptr : *found;
}

bool PassDispatcher::StartPass(const std::shared_ptr<Job>& job, ScoringWork& work) {
  const bool is_redundant = job->pass_count == 0 && UsesRedundancy() &&
                            slow_pass_count_ < kMaxSlowPassCount && work.max_repeat_delay > 0ns;
  const std::shared_ptr<Job> repeated_job = is_redundant ? FindJobToRepeat() : nullptr;
  const bool is_hedge = job->live_pass_count != 0;
  const std::optional<uint32_t> lineup_index =
      ChooseLineup(is_hedge, is_hedge ? job.get() : repeated_job.get());
  if (!lineup_index) return false;
  ++pass_count_;
  const uint32_t pass_index = pass_indices_[*lineup_index]++;
  const Topology& topology = environment_.topology();
  const uint32_t rotation =
      ChooseGatewayRotation(topology, topology.GetGatewayIndex(environment_.self()), pass_index);
  const VersionSnapshot& version = versions_.snapshot();
  wire::Envelope message;
  wire::PassStart& start = *message.mutable_pass_start();
  start.set_rows(work.rows);
  uint32_t row_count = work.row_count;
  if (repeated_job) {
    const std::shared_ptr<ScoringWork> repeated_work = repeated_job->work.lock();
    start.mutable_rows()->append(repeated_work->rows);
    row_count += repeated_work->row_count;
    repeated_job->repeat_time = kDistantFuture;
  }
  start.set_repeated_row_count(is_hedge ? row_count : row_count - work.row_count);
  PassCall call(environment_, std::move(message), *version.record,
                monitor_.lineups().BuildLineup(*lineup_index, pass_index), rotation);
  job->lineup_index = *lineup_index;
  if (is_redundant) job->repeat_time = call.start_time() + work.max_repeat_delay;
  const Duration delay = GetHedgeDelay(work.row_count);
  job->hedge_time = call.start_time() + delay * (1 << std::min(job->pass_count, 8U));
  ++job->pass_count;
  ++job->live_pass_count;
  const uint64_t pass_id = call.id();
  const TimePoint late_time = call.start_time() + delay;
  passes_.emplace(pass_id, Pass{std::move(call), job, repeated_job, version, *lineup_index,
                                row_count, late_time});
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
  min_latency_ = std::min(min_latency_.value_or(latency), latency);
  if (pass.row_count <= kMaxOrdinaryRowCount) {
    // The bound keeps the passes that a paused server finally answers from inflating the delays.
    latencies_.Add(std::min(latency, 2 * (pass.late_time - pass.call.start_time())));
  }
  for (const std::shared_ptr<Job>& job : {pass.job, pass.repeated_job}) {
    const std::shared_ptr<ScoringWork> work = job ? std::exchange(job->work, {}).lock() : nullptr;
    if (!work) continue;
    StatusOr<std::vector<RowResult>> results = DecodeScoringResult(
        settings_, pass.version.record->output_bias(), pass.row_count, pass.call.sum());
    if (results.ok()) {
      if (job != pass.job) results->erase(results->begin(), results->end() - work->row_count);
      results->resize(work->row_count);
    }
    work->version = pass.version;
    work->results = std::move(results);
  }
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
  if (versions_.snapshot().record) monitor_.SetView(*versions_.snapshot().record);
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
  }
  for (const std::shared_ptr<Job>& job : jobs_) {
    if (now >= job->repeat_time) {
      job->repeat_time = kDistantFuture;
      StartPass(job, *job->work.lock());
    }
    deadline = std::min({deadline, job->repeat_time,
                         job->hedge_time > now ? job->hedge_time : now + kCheckInterval});
  }
  return deadline;
}

}  // namespace neurocut
