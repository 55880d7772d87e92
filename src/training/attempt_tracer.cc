#include "training/attempt_tracer.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/step_knobs.h"

namespace neurocut::training {
namespace {

using Trace = wire::AttemptTrace;
using wire::Wait;

// Bounds the durations in a trace, so that no sum of them overflows.
constexpr uint64_t kMaxTraceMicroseconds = 24h / 1us;
// A shorter delay is not worth the search for its cause.
constexpr Duration kMinUpstreamDelay = 1ms;
// Bounds the number of series in the metrics.
constexpr uint32_t kMaxTracedStageCount = 16;

Duration ToDuration(uint64_t microseconds) {
  return std::chrono::microseconds(std::min(microseconds, kMaxTraceMicroseconds));
}

Wait MakeWait(Wait::Kind kind, NodeId node, Duration delay) {
  Wait wait;
  wait.set_kind(kind);
  wait.set_node(node.value());
  wait.set_delay_us(std::max<Duration>(delay, 0s) / 1us);
  return wait;
}

// The lower one of two, or 0 if `durations` is empty.
Duration GetMedian(std::vector<Duration> durations) {
  if (durations.empty()) return 0s;
  const auto median = durations.begin() + (std::ssize(durations) - 1) / 2;
  std::ranges::nth_element(durations, median);
  return *median;
}

}  // namespace

AttemptTracer::AttemptTracer(const runtime::Environment& environment, StepDelays& delays,
                             uint64_t base_version)
    : environment_(environment),
      delays_(delays),
      start_time_(environment.GetTime()),
      own_waits_(environment.tuning(), start_time_) {
  trace_.set_base_version(base_version);
  trace_.mutable_phase_us()->Resize(Trace::Phase_ARRAYSIZE, 0);
}

AttemptTracer::~AttemptTracer() {
  const TimePoint now = environment_.GetTime();
  TracePasses();
  TracePreparation();
  if (prepare_start_time_ && prepare_end_time_) {
    trace_.set_phase_us(Trace::PASSES, (*prepare_start_time_ - start_time_) / 1us);
    trace_.set_phase_us(Trace::COMMIT, (now - *prepare_end_time_) / 1us);
    AddCriticalWait(MakeWait(Wait::STALL, environment_.self(), own_waits_.stall_duration()));
    TraceCompletions(*prepare_start_time_ - start_time_, now - start_time_);
  } else {
    trace_.set_phase_us(Trace::DISCARDED, (now - start_time_) / 1us);
    trace_.clear_waits();
  }
  for (const Wait& wait : final_waits_) {
    AddSample(wait);
    AddCriticalWait(wait);
  }
  delays_.AddAttempt(std::move(trace_), prepare_end_time_.has_value(), now);
}

wire::WaitTrace AttemptTracer::RemoveInvalidWaits(wire::WaitTrace trace) const {
  auto& waits = *trace.mutable_waits();
  const auto is_invalid = [this](const Wait& wait) {
    return !Wait::Kind_IsValid(wait.kind()) || wait.delay_us() > kMaxTraceMicroseconds ||
           wait.node() >= environment_.topology().node_count();
  };
  waits.erase(std::remove_if(waits.begin(), waits.end(), is_invalid), waits.end());
  return trace;
}

void AttemptTracer::ObservePass(NodeId router, TimePoint dispatch_time,
                                const wire::WaitTrace& trace) {
  ObserveTime();
  pass_reports_.push_back({router, environment_.GetTime() - dispatch_time,
                           RemoveInvalidWaits(trace), dispatch_time - start_time_});
}

void AttemptTracer::ObservePrepareStart() {
  prepare_start_time_ = environment_.GetTime();
  // The preparation of an earlier cut counts as part of the passes.
  group_reports_.clear();
  member_traces_.clear();
}

void AttemptTracer::ObservePrepared(NodeId leader, const wire::Prepared& report) {
  ObserveTime();
  for (const wire::Prepared::Entry& entry : report.entries()) {
    if (!environment_.topology().IsServer(NodeId(entry.server()))) continue;
    member_traces_[NodeId(entry.server())] = RemoveInvalidWaits(entry.trace());
  }
  const wire::WaitTrace& trace = member_traces_[leader] = RemoveInvalidWaits(report.leader_trace());
  std::erase_if(group_reports_, [&](const Report& earlier) { return earlier.sender == leader; });
  group_reports_.push_back({leader, environment_.GetTime() - prepare_start_time_.value(), trace});
}

void AttemptTracer::ObserveDroppedServer(NodeId server) {
  std::vector<Duration> durations;
  for (const wire::WaitTrace& trace : std::views::values(member_traces_)) {
    durations.push_back(ToDuration(trace.duration_us()));
  }
  const Duration duration = environment_.GetTime() - prepare_start_time_.value();
  final_waits_ = {MakeWait(Wait::PREPARED, server, duration - GetMedian(std::move(durations)))};
  AddSample(final_waits_.front());
}

void AttemptTracer::ObserveFailure(std::span<const NodeId> servers) {
  final_waits_.clear();
  for (const NodeId server : servers) {
    if (server.value() >= environment_.topology().node_count()) continue;
    final_waits_.push_back(MakeWait(Wait::FAILURE, server,
                                    (environment_.GetTime() - start_time_) / std::ssize(servers)));
  }
}

void AttemptTracer::AddSample(const Wait& wait) {
  delays_.AddSample(NodeId(wait.node()), {ToDuration(wait.delay_us()), wait.kind()},
                    environment_.GetTime());
}

void AttemptTracer::AddCriticalWait(Wait wait) {
  wait.clear_end_us();
  wait.clear_half_lead_us();
  wait.clear_p90_lead_us();
  if (wait.delay_us() != 0) *trace_.add_waits() = std::move(wait);
}

// A sender that stalls before it has read its request cannot see that. The round trip shows it.
std::vector<Wait> AttemptTracer::TraceSenders(std::span<const Report> reports, Wait::Kind kind) {
  std::vector<Duration> transit_times;
  for (const Report& report : reports) {
    transit_times.push_back(report.round_trip - ToDuration(report.trace.duration_us()));
  }
  const Duration normal_time = GetMedian(transit_times) + own_waits_.stall_duration();
  std::vector<Wait> waits;
  for (size_t index = 0; const Report& report : reports) {
    waits = {MakeWait(Wait::STALL, report.sender, ToDuration(report.trace.stall_us())),
             MakeWait(kind, report.sender, transit_times[index++] - normal_time)};
    for (const Wait& wait : waits) AddSample(wait);
  }
  return waits;
}

void AttemptTracer::TracePasses() {
  for (const Report& report : pass_reports_) {
    for (const Wait& wait : report.trace.waits()) {
      AddSample(wait);
      if (&report == &pass_reports_.back()) AddCriticalWait(wait);
    }
  }
  for (const Wait& wait : TraceSenders(pass_reports_, Wait::PASS_REPORT)) AddCriticalWait(wait);
}

const Wait* AttemptTracer::FindWait(NodeId server, Wait::Kind kind) const {
  const auto trace = member_traces_.find(server);
  if (trace == member_traces_.end()) return nullptr;
  const auto wait = std::ranges::find(trace->second.waits(), kind, &Wait::kind);
  return wait == trace->second.waits().end() ? nullptr : &*wait;
}

// For example, one stalled link makes a delta late, and so its receiver's report.
Wait AttemptTracer::SubtractUpstreamDelay(Wait wait) const {
  const NodeId sender(wait.node());
  const Duration delay = ToDuration(wait.delay_us());
  if (wait.kind() == Wait::GRADIENTS || delay < kMinUpstreamDelay) return wait;
  const Wait::Kind upstream_kind = wait.kind() == Wait::DELTA ? Wait::GRADIENTS : Wait::DELTA;
  const Wait* upstream_wait = FindWait(sender, upstream_kind);
  if (upstream_wait == nullptr) return wait;
  const runtime::Topology& topology = environment_.topology();
  std::vector<Duration> end_times;
  for (const NodeId member : topology.ListGroupMembers(topology.GetPartition(sender))) {
    if (const Wait* member_wait = FindWait(member, upstream_kind)) {
      end_times.push_back(ToDuration(member_wait->end_us()));
    }
  }
  const Duration upstream_delay =
      std::min(ToDuration(upstream_wait->end_us()) - GetMedian(std::move(end_times)),
               upstream_wait->node() == wait.node() ? 0s : ToDuration(upstream_wait->delay_us()));
  return MakeWait(wait.kind(), sender, delay - std::max<Duration>(upstream_delay, 0s));
}

void AttemptTracer::TracePreparation() {
  for (const auto& [server, trace] : member_traces_) {
    AddSample(MakeWait(Wait::STALL, server, ToDuration(trace.stall_us())));
    for (const Wait& wait : trace.waits()) AddSample(SubtractUpstreamDelay(wait));
  }
  const std::vector<Wait> leader_waits = TraceSenders(group_reports_, Wait::PREPARED);
  if (!prepare_start_time_ || !prepare_end_time_ || group_reports_.empty()) return;
  NodeId server = group_reports_.back().sender;
  const auto follow_wait = [&](Wait::Kind kind) {
    const Wait* wait = FindWait(server, kind);
    if (wait != nullptr) server = NodeId(wait->node());
    return wait;
  };
  const Wait* report_wait = follow_wait(Wait::PREPARED);
  const Wait* delta_wait = follow_wait(Wait::DELTA);
  const Wait* gradient_wait = follow_wait(Wait::GRADIENTS);
  for (const Wait* wait : {gradient_wait, delta_wait, report_wait}) {
    if (wait != nullptr) AddCriticalWait(SubtractUpstreamDelay(*wait));
  }
  for (const Wait& wait : leader_waits) AddCriticalWait(wait);
  const uint64_t total_us = (*prepare_end_time_ - *prepare_start_time_) / 1us;
  const uint64_t delta_us = delta_wait != nullptr ? std::min(delta_wait->end_us(), total_us) : 0;
  const uint64_t gradient_us =
      gradient_wait != nullptr ? std::min(gradient_wait->end_us(), delta_us) : 0;
  trace_.set_phase_us(Trace::GRADIENTS, gradient_us);
  trace_.set_phase_us(Trace::DELTAS, delta_us - gradient_us);
  trace_.set_phase_us(Trace::PREPARATION, total_us - delta_us);
}

void AttemptTracer::TraceCompletions(Duration prepare_delay, Duration commit_delay) {
  using Sums = wire::CompletionSums;
  std::map<CompletionTable::Key, std::vector<Duration>> times;
  for (const Report& report : pass_reports_) {
    times[{Sums::PASS_REPORT, 0}].push_back(report.request_delay + report.round_trip);
    uint32_t open_stage_count = 0;  // With a forward hop, but no backward one yet.
    Duration hop_start{};
    for (const Wait& wait : report.trace.waits()) {
      const Duration end = ToDuration(wait.end_us());
      const Duration duration = end - std::exchange(hop_start, end);
      const auto add_hop = [&](Sums::Event event, Sums::Event reply_event, uint32_t stage) {
        times[{event, stage}].push_back(report.request_delay + end);
        delays_.completions().AddQuantiles({reply_event, stage},
                                           {duration - ToDuration(wait.half_lead_us()),
                                            duration - ToDuration(wait.p90_lead_us()), duration},
                                           /*participant_count=*/0);
      };
      if (wait.kind() == Wait::ROWS) {
        times[{Sums::ROWS, 0}].push_back(report.request_delay + end);
      } else if (wait.kind() == Wait::FORWARD_REPLY && open_stage_count < kMaxTracedStageCount) {
        add_hop(Sums::FORWARD, Sums::FORWARD_REPLY, open_stage_count++);
      } else if (wait.kind() == Wait::BACKWARD_REPLY && open_stage_count != 0) {
        add_hop(Sums::BACKWARD, Sums::BACKWARD_REPLY, --open_stage_count);
      }
    }
  }
  for (const wire::WaitTrace& trace : std::views::values(member_traces_)) {
    for (const Wait& wait : trace.waits()) {
      if (wait.kind() != Wait::GRADIENTS && wait.kind() != Wait::DELTA) continue;
      times[{wait.kind() == Wait::DELTA ? Sums::DELTAS : Sums::GRADIENTS, 0}].push_back(
          prepare_delay + ToDuration(wait.end_us()));
    }
  }
  for (const Report& report : group_reports_) {
    times[{Sums::PREPARATION, 0}].push_back(prepare_delay + report.round_trip);
  }
  times[{Sums::COMMIT, 0}] = {commit_delay};
  const auto describe = [](std::string_view name, std::vector<Duration> list) {
    std::ranges::sort(list);
    g_step_line += fmt::format(" {}={}/{}/{}/{}", name, list.front() / 1ms, list[(list.size() - 1) / 2] / 1ms,
                               list[(list.size() - 1) * 9 / 10] / 1ms, list.back() / 1ms);
  };
  g_step_line += fmt::format(" passes={} prepare_at={}", pass_reports_.size(), prepare_delay / 1ms);
  for (const auto& [key, list] : times) describe(fmt::format("{}{}", Sums::Event_Name(key.first), key.second), list);
  // By the last layer of the partition, and from the start of the preparation.
  const runtime::Topology& topology = environment_.topology();
  std::vector<size_t> layers(topology.partition_count);
  for (size_t layer = 0; layer < topology.assignment.layer_partitions.size(); ++layer) {
    for (const PartitionId partition : topology.assignment.layer_partitions[layer]) layers[partition.value()] = layer;
  }
  std::map<std::string, std::vector<Duration>> lists;
  for (const auto& [server, trace] : member_traces_) {
    const size_t layer = layers[topology.GetPartition(server).value()];
    if (const Wait* wait = FindWait(server, Wait::GRADIENTS)) lists[fmt::format("grad{}", layer)].push_back(ToDuration(wait->end_us()));
    if (const Wait* wait = FindWait(server, Wait::DELTA)) {
      lists[fmt::format("delta{}", layer)].push_back(ToDuration(wait->end_us()));
      if (FindWait(server, Wait::PREPARED) == nullptr) lists[fmt::format("apply{}", layer)].push_back(ToDuration(trace.duration_us()) - ToDuration(wait->end_us()));
    }
  }
  for (const Report& report : group_reports_) {
    lists[fmt::format("group{}", layers[topology.GetPartition(report.sender).value()])].push_back(report.round_trip);
    lists["leader_transit"].push_back(report.round_trip - ToDuration(report.trace.duration_us()));
  }
  for (const Report& report : pass_reports_) lists["router_transit"].push_back(report.round_trip - ToDuration(report.trace.duration_us()));
  for (const auto& [name, list] : lists) describe(name, list);
  g_step_line += " waits=";
  for (const Wait& wait : trace_.waits()) {
    if (wait.delay_us() >= 5000) g_step_line += fmt::format("{}:{}:{},", Wait::Kind_Name(wait.kind()), wait.node(), wait.delay_us() / 1000);
  }
  for (auto& [key, key_times] : times) delays_.completions().AddTimes(key, std::move(key_times));
}

}  // namespace neurocut::training
