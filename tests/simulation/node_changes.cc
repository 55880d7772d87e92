#include "tests/simulation/node_changes.h"

#include "base/bytes.h"
#include "runtime/configuration.h"

namespace neurocut::simulation {
namespace {

using runtime::NodeState;

constexpr Duration kCompletionTimeout = 60s;
constexpr uint32_t kMaxRandomAdditionCount = 12;

size_t CountActive(const runtime::Topology& topology, PartitionId partition) {
  return std::ranges::count_if(topology.ListGroupMembers(partition),
                               [&](NodeId server) { return topology.IsActive(server); });
}

}  // namespace

wire::AdminRequest MakeChangeRequest(wire::ConfigurationChange change) {
  wire::AdminRequest request = MakeAdminRequest(wire::AdminRequest::CHANGE_NODES);
  request.set_change_hash(HashBytes(change.SerializeAsString()));
  *request.mutable_change() = std::move(change);
  return request;
}

NodeChanges::NodeChanges(Simulation& run, AdminClient& admin)
    : run_(run),
      admin_(admin),
      committed_(run.cluster.topology()),
      state_version_(run.cluster.decision().record().state().version()) {
  run.cluster.AddObserver(*this);
}

wire::ConfigurationChange NodeChanges::MakeAddition(uint32_t server_count, uint32_t gateway_count) {
  wire::ConfigurationChange change;
  for (uint32_t index = 0; index < server_count + gateway_count; ++index) {
    wire::ConfiguredNode& node = *change.add_added_nodes();
    node.set_is_gateway(index >= server_count);
    node.set_name(
        fmt::format("added-{}-{}", node.is_gateway() ? "gateway" : "server", added_count_));
    node.set_zone(
        committed_.GetMember(NodeId(added_count_++ % committed_.first_server_count)).zone);
  }
  return change;
}

wire::ConfigurationChange NodeChanges::DrawChange() {
  Scheduler& scheduler = run_.scheduler;
  Random& random = scheduler.random();
  wire::ConfigurationChange change;
  if (random.DrawBool(0.4) && added_count_ < kMaxRandomAdditionCount) {
    change = MakeAddition(random.DrawBelow(4), random.DrawBool(0.3) ? 1 : 0);
    if (random.DrawBool(0.8)) return change;
  }
  for (uint64_t count = 1 + random.DrawBelow(2); count > 0; --count) {
    const std::string& server = committed_.GetName(scheduler.DrawElement(committed_.servers()));
    const double fraction = random.DrawFraction();
    if (fraction < 0.5) {
      change.add_removed_names(server);
    } else if (fraction < 0.65) {
      change.add_drained_names(server);
    } else if (fraction < 0.85) {
      change.add_restored_names(server);
    } else {
      change.add_removed_names(committed_.GetName(scheduler.DrawElement(committed_.gateways)));
    }
  }
  return change;
}

void NodeChanges::StartRandomChanges(Duration max_gap, TimePoint end_time) {
  const TimePoint time = run_.scheduler.now() + run_.scheduler.DrawDuration(max_gap / 8, max_gap);
  if (time >= end_time) return;
  run_.scheduler.ScheduleAt(time, [=, this] {
    admin_.Start(MakeChangeRequest(DrawChange()));
    StartRandomChanges(max_gap, end_time);
  });
}

void NodeChanges::StartRandomLosses(TimePoint end_time) {
  Scheduler& scheduler = run_.scheduler;
  const TimePoint time = scheduler.now() + scheduler.DrawDuration(2s, 15s);
  if (time >= end_time) return;
  scheduler.ScheduleAt(time, [=, this, &scheduler] {
    const PartitionId partition(scheduler.random().DrawBelow(committed_.partition_count));
    for (uint64_t count = 1 + scheduler.random().DrawBelow(3); count > 0; --count) {
      run_.cluster.Kill(scheduler.DrawElement(committed_.ListGroupMembers(partition)),
                        Crash::kPower, scheduler.DrawDuration(5s, 25s));
    }
    StartRandomLosses(end_time);
  });
}

void NodeChanges::ExpectCompletion() {
  std::vector<NodeId> changing_nodes;
  const auto is_complete = [&] {
    changing_nodes = committed_.ListNodes();
    std::erase_if(changing_nodes, [this](NodeId node) {
      return committed_.IsActive(node) || committed_.GetState(node) == NodeState::kDraining;
    });
    return changing_nodes.empty();
  };
  const bool has_completed = run_.scheduler.RunUntil(is_complete, kCompletionTimeout);
  run_.scheduler.Expect(has_completed, "no progress: the change of {} is incomplete; {}",
                        runtime::DescribeNodes(committed_, changing_nodes),
                        run_.clients.DescribeStatus());
}

void NodeChanges::OnSend(NodeId sender, std::span<const NodeId> /*receivers*/,
                         const wire::Envelope& message) {
  if (!committed_.IsMember(sender) || committed_.GetRole(sender) != runtime::Role::kController ||
      (!message.has_prepare() && !message.has_training_request())) {
    return;
  }
  const runtime::Topology& topology = *run_.cluster.GetMachine(sender).topology;
  const wire::AttemptId& attempt =
      message.has_prepare() ? message.prepare().attempt() : message.training_request().attempt();
  const uint64_t number = topology.configuration_number;
  run_.scheduler.Expect(
      attempt_configurations_.try_emplace(attempt, number).first->second == number,
      "attempt {}.{} has two configurations", attempt.epoch(), attempt.number());
  for (const uint32_t member : message.prepare().members()) {
    run_.scheduler.Expect(topology.IsMember(NodeId(member)), "an attempt uses the removed {}",
                          topology.GetName(NodeId(member)));
  }
}

void NodeChanges::CheckSuccessor(const wire::Record& record, const runtime::Topology& next) {
  Scheduler& scheduler = run_.scheduler;
  scheduler.Expect(next.configuration_number == committed_.configuration_number + 1 &&
                       record.segments().empty() && record.state().version() == state_version_,
                   "version {} skips a configuration, or is also a step", record.version());
  for (PartitionId partition; partition.value() < next.partition_count;
       partition = partition.GetNext()) {
    const size_t first_count =
        std::ranges::count(std::span(next.members).first(next.first_server_count), partition,
                           &runtime::Member::partition);
    scheduler.Expect(CountActive(next, partition) >= std::min<size_t>(2, first_count),
                     "version {} leaves partition {} too few servers", record.version(),
                     partition.value());
  }
  for (NodeId node; node.value() < next.node_count(); node = node.GetNext()) {
    if (next.GetMember(node).change_number != next.configuration_number) continue;
    reached_states_.insert(next.GetState(node));
    const bool is_new = node.value() >= committed_.node_count();
    scheduler.Expect(is_new ? next.GetState(node) == NodeState::kJoining
                            : next.IsMember(node) || committed_.IsOutgoing(node),
                     "{} has skipped a state", next.GetName(node));
    if (is_new && committed_.FindNode(next.GetName(node))) ++move_count_;
  }
}

void NodeChanges::OnDecision(const wire::Decision& decision, bool /*is_late*/) {
  const wire::Record& record = decision.record();
  if (record.configuration_number() > committed_.configuration_number) {
    runtime::Topology next = committed_;
    const Status status = runtime::ApplyConfiguration(record.admin_state().configuration(), next);
    if (!run_.scheduler.Expect(status.ok(), "{}", GetMessage(status))) return;
    CheckSuccessor(record, next);
    committed_ = std::move(next);
  }
  run_.scheduler.Expect(record.configuration_number() == committed_.configuration_number,
                        "version {} has the outdated configuration {}", record.version(),
                        record.configuration_number());
  if (const auto found = attempt_configurations_.find(record.state().attempt());
      found != attempt_configurations_.end() && record.state().version() != state_version_) {
    run_.scheduler.Expect(found->second == committed_.configuration_number,
                          "version {} was computed in an earlier configuration", record.version());
  }
  state_version_ = record.state().version();
}

}  // namespace neurocut::simulation
