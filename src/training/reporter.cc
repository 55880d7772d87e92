#include "training/reporter.h"

#include <algorithm>

#include "runtime/cluster_version.h"

namespace neurocut::training {
namespace {

constexpr Duration kWindow = 3s;
// A controller's disk normally trails the newest version by a step or two.
constexpr uint64_t kMaxHealthyVersionLag = 20;
constexpr Duration kMinLoggedCommitGap = 1s;

}  // namespace

void Reporter::ObserveStep(StepSummary summary, Duration duration) {
  const TimePoint now = environment_.GetTime();
  producers_.AddStep(std::exchange(summary.producers, {}), now);
  samples_.push_back({now, duration, std::move(summary)});
  while (samples_.front().time < now - kWindow) samples_.pop_front();
}

void Reporter::ObserveCommitStart(const AttemptDriver* attempt) {
  attempt_start_time_ = attempt_end_time_ = commit_start_time_ = environment_.GetTime();
  if (attempt == nullptr) return;
  // Empty steps may have committed during the attempt.
  attempt_start_time_ = std::max(attempt->start_time(), commit_end_time_);
  attempt_end_time_ = attempt->start_time() + attempt->duration();
}

void Reporter::ObserveCommitEnd(Version version) {
  const TimePoint now = environment_.GetTime();
  const TimePoint previous_time = std::exchange(commit_end_time_, now);
  if (now - previous_time < kMinLoggedCommitGap) return;
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("version {} took {} ms: {} before its last attempt, {} in that "
                               "attempt, {} waiting for the log, {} in etcd",
                               version.value(), (now - previous_time) / 1ms,
                               (attempt_start_time_ - previous_time) / 1ms,
                               (attempt_end_time_ - attempt_start_time_) / 1ms,
                               (commit_start_time_ - attempt_end_time_) / 1ms,
                               (now - commit_start_time_) / 1ms));
}

const char* Reporter::GetPhase(const wire::Record* head) const {
  if (recovery_.is_blocked()) return "blocked";
  if (recovery_.is_active()) return recovery_.is_restoring() ? "restoring" : "replaying";
  if (head == nullptr) return "starting";
  return replicas_.is_every_partition_covered() ? "running" : "blocked";
}

wire::ClusterReport Reporter::MakeReport(const wire::Record* head) const {
  const runtime::Topology& topology = environment_.topology();
  wire::ClusterReport report;
  report.set_coordinator(environment_.self().value());
  report.set_phase(GetPhase(head));
  report.set_detail(recovery_.detail());
  if (report.detail().empty() && head != nullptr && head->is_log_full()) {
    report.set_detail("the training log has nearly filled the controllers' disks or memory");
  }
  report.set_view_change_count(replicas_.view_change_count());
  if (head != nullptr) {
    report.set_version(head->version());
    report.set_cluster_version(runtime::GetClusterVersion(*head));
    report.set_digest(head->digest());
    report.set_applied_rows(head->applied_rows());
    report.set_checkpoint_version(head->checkpoint().version());
  }
  AddStepFigures(report);
  producers_.FillReport(log_.applied_batch_table(), environment_.GetTime(), report);
  *report.mutable_traffic() = reports_.SumTraffic();
  const std::vector<PartitionId> under_replicated = inventory_.ListUnderReplicated(
      head == nullptr ? wire::StateId() : head->checkpoint().state());
  for (const NodeId node : topology.ListNodes()) {
    if (topology.GetRole(node) == runtime::Role::kServer) {
      AddServer(node, head, under_replicated, report);
      continue;
    }
    wire::NodeReport& entry = *report.add_nodes();
    entry.set_node(node.value());
    if (!peers_.IsAlive(node)) continue;
    entry.set_health(wire::NodeReport::HEALTHY);
    if (topology.GetRole(node) == runtime::Role::kGateway) {
      if (const auto partition = reports_.FindUnreachablePartition(node, replicas_.view())) {
        entry.set_health(wire::NodeReport::LAGGING);
        entry.set_lag_reason(fmt::format("reaches no server of partition {}", partition->value()));
      }
      continue;
    }
    const std::optional<Version> durable_version = peers_.GetDurableVersion(node);
    entry.set_version(durable_version.value_or(Version()).value());
    if (!durable_version || entry.version() + kMaxHealthyVersionLag < report.version() ||
        !peers_.IsCaughtUp(node) || peers_.GetHeartbeat(node).lacks_retained_log() ||
        !HasLogFromBeforeItsStart(node, *durable_version)) {
      entry.set_health(wire::NodeReport::LAGGING);
    }
    if (std::string reason = DescribeBrokenLink(node); !reason.empty()) {
      entry.set_health(wire::NodeReport::LAGGING);
      entry.set_lag_reason(std::move(reason));
    }
  }
  for (wire::NodeReport& entry : *report.mutable_nodes()) {
    entry.set_max_cluster_version(
        environment_.FindMaxClusterVersion(NodeId(entry.node())).value_or(0));
  }
  return report;
}

// Every majority of the healthy controllers must be able to commit and to answer version reads,
// since an operator may stop the others.
std::string Reporter::DescribeBrokenLink(NodeId controller) const {
  const runtime::Topology& topology = environment_.topology();
  for (const NodeId gateway : topology.gateways) {
    if (reports_.IsReportingSteadily(gateway) &&
        !reports_.links().AreConnected(gateway, controller)) {
      return "a gateway has no link to it";
    }
  }
  const wire::Heartbeat& heartbeat = peers_.GetHeartbeat(controller);
  const runtime::ServerSet unreachable_nodes(heartbeat.failures().unreachable_nodes());
  for (const NodeId peer : topology.ListControllers()) {
    if (peers_.IsAlive(peer) && unreachable_nodes.Contains(peer)) {
      return "no link to " + topology.GetName(peer);
    }
  }
  if (!heartbeat.connectivity().covers_every_partition() &&
      peers_.GetHeartbeat(environment_.self()).connectivity().covers_every_partition()) {
    return "reaches no usable server of some partition";
  }
  return {};
}

// The majority that synced those versions may have included the controller's previous disk. A
// record's timestamps name the processes that the coordinator knew when it built the record.
bool Reporter::HasLogFromBeforeItsStart(NodeId controller, Version durable_version) const {
  if (log_.head() == nullptr || durable_version >= Version(log_.head()->version())) return true;
  const wire::Record* record = log_.FindCoveringRecord(durable_version);
  return record != nullptr &&
         std::ranges::count(record->timestamps(),
                            peers_.GetHeartbeat(controller).timestamp().incarnation(),
                            &wire::Timestamp::incarnation) != 0;
}

void Reporter::AddServer(NodeId server, const wire::Record* head,
                         std::span<const PartitionId> under_replicated,
                         wire::ClusterReport& report) const {
  const runtime::Topology& topology = environment_.topology();
  wire::NodeReport& entry = *report.add_nodes();
  const wire::ServerStatus* status = replicas_.FindStatus(server);
  if (status != nullptr) entry = status->report();
  entry.set_node(server.value());
  if (const TimePoint time = replicas_.GetExclusionTime(server); time > kDistantPast) {
    entry.set_seconds_since_view_exit(ToSeconds(environment_.GetTime() - time));
  }
  if (status == nullptr) return;
  entry.set_has_disk_error(status->storage().has_disk_error());
  const bool is_cut_off = reports_.IsCutOffFromGateway(server);
  if (is_cut_off) entry.set_lag_reason("a gateway has no link to it");
  if (status->storage().is_disk_slow()) entry.set_lag_reason("slow disk");
  if (status->failures().is_disk_stalled()) entry.set_lag_reason("stalled disk");
  entry.set_version(status->state().version());
  report.set_scored_rows_per_second(report.scored_rows_per_second() +
                                    status->scored_rows_per_second());
  // Healthy includes a writer's own copy and enough copies of the partition elsewhere, so that an
  // operator who waits for every server to be healthy may take the next one.
  const auto holds = [&](const wire::Checkpoint& checkpoint) {
    return runtime::IsInitialState(checkpoint.state()) ||
           inventory_.HoldsCheckpoint(server, topology.GetPartition(server), checkpoint.state());
  };
  if (!status->has_state()) {
    entry.set_health(wire::NodeReport::LOADING);
  } else if (head != nullptr && replicas_.IsInSync(server) &&
             runtime::ServerSet(head->view()).Contains(server) &&
             replicas_.state() == head->state() && !status->storage().has_disk_error() &&
             !inventory_.HasStalledDisk(server) && !is_cut_off &&
             !std::ranges::binary_search(under_replicated, topology.GetPartition(server)) &&
             (!checkpoints_.IsWriter(server) || holds(head->checkpoint()) ||
              holds(head->previous_checkpoint()))) {
    entry.set_health(wire::NodeReport::HEALTHY);
    entry.set_version(head->version());
  } else {
    entry.set_health(wire::NodeReport::LAGGING);
    if (ReplicaTracker::HasFaultyMemory(*status)) entry.set_lag_reason("repeated memory errors");
  }
}

void Reporter::AddStepFigures(wire::ClusterReport& report) const {
  const TimePoint now = environment_.GetTime();
  if (samples_.empty() || samples_.back().time < now - kWindow) return;
  StepSummary sum;
  sum.totals.active_counts.resize(samples_.front().summary.totals.active_counts.size());
  Duration duration{};
  size_t step_count = 0;
  for (const StepSample& sample : samples_) {
    if (sample.time < now - kWindow) continue;
    const model::StepTotals& totals = sample.summary.totals;
    duration += sample.duration;
    ++step_count;
    sum.totals.row_count += totals.row_count;
    sum.visit_count += sample.summary.visit_count;
    sum.log_loss_sum += sample.summary.log_loss_sum;
    for (size_t layer = 0; layer < totals.active_counts.size(); ++layer) {
      sum.totals.active_counts[layer] += totals.active_counts[layer];
    }
  }
  const auto row_count = static_cast<double>(std::max<uint64_t>(1, sum.totals.row_count));
  report.set_trained_rows_per_second(
      sum.totals.row_count / ToSeconds(std::clamp<Duration>(now - start_time_, 1ms, kWindow)));
  report.set_step_seconds(ToSeconds(duration) / step_count);
  report.set_log_loss(sum.log_loss_sum / row_count);
  report.set_mean_visits_per_row(sum.visit_count / row_count);
  for (const uint64_t active_count : sum.totals.active_counts) {
    report.add_mean_active_neurons(active_count / row_count);
  }
}

}  // namespace neurocut::training
