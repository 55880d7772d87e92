#include "bench/simulation/usage_recorder.h"

#include <algorithm>

namespace neurocut::simulation {

UsageRecorder::UsageRecorder(Scheduler& scheduler, SimulatedCluster& cluster,
                             const CostModel& costs)
    : scheduler_(scheduler),
      cluster_(cluster),
      costs_(costs),
      start_time_(scheduler.now()),
      first_record_(cluster.decision().record()),
      last_record_(first_record_),
      last_commit_time_(start_time_) {
  for (const NodeId node : cluster_.ListNodes()) cluster_.GetMachine(node).cpu->TakeUsage();
  cluster_.AddObserver(*this);
}

void UsageRecorder::StopRecording() {
  cluster_.RemoveObserver(*this);
  recorded_seconds_ = ToSeconds(scheduler_.now() - start_time_);
  max_commit_gap_ = std::max(max_commit_gap_, scheduler_.now() - last_commit_time_);
  for (const NodeId node : cluster_.ListNodes()) {
    nodes_[node].cpu = cluster_.GetMachine(node).cpu->TakeUsage();
  }
}

void UsageRecorder::OnSend(NodeId sender, std::span<const NodeId> receivers,
                           const wire::Envelope& message) {
  const auto message_count =
      static_cast<double>(std::ssize(receivers) - std::ranges::count(receivers, sender));
  const auto message_size = static_cast<double>(costs_.get_message_size(message));
  if (message.has_prepare() && !prepare_time_) prepare_time_ = scheduler_.now();
  TypeUsage& usage = usage_by_type_[message.body_case()];
  const auto find_controller_traffic = [&](NodeId node) -> ControllerTraffic* {
    if (cluster_.topology().GetRole(node) != runtime::Role::kController) return nullptr;
    return node == cluster_.GetCoordinator() ? &usage.coordinator : &usage.followers;
  };
  if (auto* traffic = find_controller_traffic(sender)) traffic->sent_count += message_count;
  for (const NodeId receiver : receivers) {
    if (receiver == sender) continue;
    nodes_[receiver].received_byte_count += message_size;
    if (auto* traffic = find_controller_traffic(receiver)) ++traffic->received_count;
  }
  for (Traffic* traffic : {&nodes_[sender].sent, &usage.cluster}) {
    traffic->message_count += message_count;
    traffic->byte_count += message_count * message_size;
  }
}

void UsageRecorder::OnDecision(const wire::Decision& decision, bool /*is_late*/) {
  if (decision.record().version() == last_record_.version()) return;
  const runtime::ServerSet view(decision.record().view());
  for (const NodeId server : runtime::ServerSet(last_record_.view()).ListServers()) {
    if (view.Contains(server)) continue;
    ++eviction_count_;
    evicted_servers_.Insert(server);
  }
  last_record_ = decision.record();
  if (prepare_time_) total_prepare_duration_ += scheduler_.now() - *prepare_time_;
  prepare_time_.reset();
  max_commit_gap_ = std::max(max_commit_gap_, scheduler_.now() - last_commit_time_);
  last_commit_time_ = scheduler_.now();
}

void UsageRecorder::PrintRole(runtime::Role role) const {
  const runtime::Topology& topology = cluster_.topology();
  std::vector<NodeId> members = cluster_.ListNodes();
  std::erase_if(members, [&](NodeId node) { return topology.GetRole(node) != role; });
  // Returns the node with the maximum.
  const auto print_column = [&](int precision, const auto& get_total) {
    const auto get_rate = [&](NodeId node) { return get_total(nodes_[node]) / recorded_seconds_; };
    std::ranges::sort(members, {}, get_rate);
    fmt::print("{:>16}", fmt::format("{:.{}f} / {:.{}f}", get_rate(members[members.size() / 2]),
                                     precision, get_rate(members.back()), precision));
    return members.back();
  };
  fmt::print("{:16}", runtime::GetRoleName(role));
  print_column(0, [](const NodeUsage& usage) { return usage.sent.message_count; });
  print_column(1, [](const NodeUsage& usage) { return usage.sent.byte_count / 1e6; });
  print_column(0,
               [](const NodeUsage& usage) { return 100 * ToSeconds(usage.cpu.event_loop_time); });
  print_column(0, [](const NodeUsage& usage) { return 100 * ToSeconds(usage.cpu.network_time); });
  const NodeId busiest_node = print_column(0, [](const NodeUsage& usage) {
    return 100 * ToSeconds(usage.cpu.event_loop_time + usage.cpu.network_time);
  });
  fmt::print("  {}", topology.GetName(busiest_node));
  if (role == runtime::Role::kServer)
    fmt::print(", partition {}", topology.GetPartition(busiest_node).value());
  fmt::print("\n");
}

void UsageRecorder::PrintMessageTypes() const {
  fmt::print("\n{:20}{:>12}{:>8}{:>24}{:>24}\n", "whole cluster", "messages/s", "MB/s",
             "coordinator: out / in", "a follower: out / in");
  const auto format_rates = [this](const ControllerTraffic& traffic, uint32_t node_count) {
    const double seconds = recorded_seconds_ * std::max(1U, node_count);
    return fmt::format("{:.0f} / {:.0f}", traffic.sent_count / seconds,
                       traffic.received_count / seconds);
  };
  for (const auto& [type, usage] : usage_by_type_) {
    fmt::print("{:20}{:12.0f}{:8.1f}{:>24}{:>24}\n",
               wire::Envelope::descriptor()->FindFieldByNumber(type)->name(),
               usage.cluster.message_count / recorded_seconds_,
               usage.cluster.byte_count / 1e6 / recorded_seconds_,
               format_rates(usage.coordinator, 1),
               format_rates(usage.followers, cluster_.topology().controller_count - 1));
  }
}

void UsageRecorder::PrintServers(uint32_t row_scale) const {
  const runtime::Topology& topology = cluster_.topology();
  fmt::print(
      "\nserver     partition slowdown CPU %  MB/s out  MB/s in  visits/us gradients/us "
      "changes/us\n");
  const double microseconds = 1e6 * recorded_seconds_;
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    for (const NodeId server : topology.ListGroupMembers(partition)) {
      const auto& [sent, received_byte_count, cpu] = nodes_[server];
      fmt::print("{:11}{:9}{:9.2f}{:6.0f}{:10.1f}{:9.1f}{:11.1f}{:13.2f}{:11.2f}\n",
                 topology.GetName(server), partition.value(),
                 cluster_.GetMachine(server).cpu->slowdown(),
                 100 * ToSeconds(cpu.event_loop_time + cpu.network_time) / recorded_seconds_,
                 sent.byte_count / microseconds, received_byte_count / microseconds,
                 cpu.work.visit_count * row_scale / microseconds,
                 cpu.work.gradient_count * row_scale / microseconds,
                 cpu.work.change_count * row_scale / microseconds);
    }
  }
}

void UsageRecorder::FillSummary(uint32_t row_scale, RunSummary& summary) const {
  const uint64_t row_count = last_record_.applied_rows() - first_record_.applied_rows();
  summary.applied_rows_per_second = static_cast<double>(row_count * row_scale) / recorded_seconds_;
  summary.max_commit_gap = ToMilliseconds(max_commit_gap_);
  summary.evictions_per_minute = 60 * static_cast<double>(eviction_count_) / recorded_seconds_;
  summary.evicted_server_count = static_cast<double>(evicted_servers_.ListServers().size());
  std::vector<Duration> busy_times;
  for (const NodeId server : cluster_.topology().servers()) {
    const NodeUsage& usage = nodes_[server];
    busy_times.push_back(usage.cpu.event_loop_time);
  }
  std::ranges::sort(busy_times);
  summary.median_server_busy_percent =
      100 * ToSeconds(busy_times[busy_times.size() / 2]) / recorded_seconds_;
}

void UsageRecorder::PrintReport(uint32_t row_scale) const {
  const auto get_scaled_rate = [&](uint64_t count) {
    return static_cast<double>(count) * row_scale / recorded_seconds_;
  };
  const auto step_count = static_cast<double>(last_record_.version() - first_record_.version());
  fmt::print(
      "steps: one every {:.0f} ms, {:.0f} of them from Prepare to the commit; longest commit gap "
      "{:.0f} ms; {:.0f} rows a second applied\n",
      1e3 * recorded_seconds_ / step_count, ToMilliseconds(total_prepare_duration_) / step_count,
      ToMilliseconds(max_commit_gap_),
      get_scaled_rate(last_record_.applied_rows() - first_record_.applied_rows()));
  runtime::WorkCounters work;
  for (const NodeId id : cluster_.ListNodes()) {
    const NodeUsage& usage = nodes_[id];
    work += usage.cpu.work;
  }
  fmt::print("work, in millions a second: {:.0f} visits, {:.1f} gradients, {:.1f} changes\n",
             get_scaled_rate(work.visit_count) / 1e6, get_scaled_rate(work.gradient_count) / 1e6,
             get_scaled_rate(work.change_count) / 1e6);
  fmt::print("\n{:16}{:>16}{:>16}{:>16}{:>16}{:>16}  busiest\n", "median / maximum", "messages/s",
             "MB/s", "event loop %", "network %", "total CPU %");
  for (const runtime::Role role :
       {runtime::Role::kServer, runtime::Role::kGateway, runtime::Role::kController}) {
    PrintRole(role);
  }
  PrintMessageTypes();
}

}  // namespace neurocut::simulation
