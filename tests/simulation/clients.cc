#include "tests/simulation/clients.h"

#include <algorithm>

#include "tests/simulation/models.h"
#include "tests/simulation/status_bodies.h"
#include "tests/support/random_network.h"

namespace neurocut::simulation {
namespace {

constexpr Duration kStatusPollInterval = 200ms;
constexpr uint64_t kRangeLength = 4;

}  // namespace

Clients::Clients(Scheduler& scheduler, SimulatedCluster& cluster, HistoryChecker& checker,
                 const model::ModelSettings& settings)
    : scheduler_(scheduler), cluster_(cluster), checker_(checker), settings_(settings) {
  PollStatus();
}

NodeId Clients::DrawGateway() {
  const runtime::Topology& topology = cluster_.topology();
  return topology.GetGateway(scheduler_.random().DrawBelow(topology.gateway_count));
}

void Clients::AddProducer(const ProducerOptions& options) {
  ProduceBatch(producers_.emplace_back(fmt::format("producer-{}", producers_.size()), options));
}

runtime::TrainRequest Clients::MakeBatch(const Producer& producer, uint64_t index) {
  Random& random = scheduler_.random();
  const model::LabelledRows rows =
      MakeRandomRows(settings_, 1 + random.DrawBelow(producer.options.max_row_count), random);
  runtime::TrainRequest request{producer.id, index, rows.rows.Encode(),
                                std::string(rows.labels.begin(), rows.labels.end()),
                                random.DrawBool(0.8)};
  if (random.DrawBool(producer.options.heavy_row_probability)) {
    request.rows += MakeHeavyRow(settings_).Encode();
    request.labels.push_back(1);
  }
  if (!producer.options.has_ranges) return request;
  request.sequence = index * kRangeLength;
  request.last_sequence = request.sequence + kRangeLength - 1;
  if (random.DrawBool(0.3)) request.rows = request.labels = "";
  return request;
}

runtime::TrainRequest Clients::MakeConflictingBatch(const Producer& producer, uint64_t index) {
  runtime::TrainRequest request = MakeBatch(producer, index);
  if (!producer.options.has_ranges) return request;
  request.sequence += scheduler_.random().DrawBelow(kRangeLength);
  request.last_sequence = request.sequence + scheduler_.random().DrawBelow(kRangeLength + 1);
  return request;
}

void Clients::ProduceBatch(Producer& producer) {
  const ProducerOptions& options = producer.options;
  scheduler_.Schedule(scheduler_.DrawDuration(options.interval / 4, options.interval), [&] {
    if (!is_producing_) return ProduceBatch(producer);
    Random& random = scheduler_.random();
    ++open_batch_count_;
    if (!producer.batches.empty() && random.DrawBool(options.duplicate_probability)) {
      return SendUntilAnswered(producer, scheduler_.DrawElement(producer.batches));
    }
    // Swapping each pair of sequences opens and closes gaps in the applied batch table.
    const uint64_t index = producer.batches.size() ^ 1;
    const runtime::TrainRequest request = MakeBatch(producer, index);
    producer.batches.push_back(request);
    if (random.DrawBool(options.conflict_probability)) {
      SendBatch(MakeConflictingBatch(producer, index), [](bool) {});
    }
    if (random.DrawBool(options.concurrent_resend_probability)) SendBatch(request, [](bool) {});
    if (random.DrawBool(options.has_ranges ? 0.5 : 0.05)) QueryProducer(producer.id);
    SendUntilAnswered(producer, request);
  });
}

void Clients::SendUntilAnswered(Producer& producer, const runtime::TrainRequest& request) {
  auto finish = [this, &producer, request,
                 is_finished = std::make_shared<bool>(false)](bool is_final) {
    if (std::exchange(*is_finished, true)) return;
    if (is_final) {
      --open_batch_count_;
      return ProduceBatch(producer);
    }
    scheduler_.Schedule(scheduler_.DrawDuration(1ms, 100ms),
                        [this, &producer, request] { SendUntilAnswered(producer, request); });
  };
  // The client's timeout is often shorter than the gateway's, so sendings overlap.
  scheduler_.Schedule(scheduler_.DrawDuration(300ms, 12s), [finish] { finish(false); });
  SendBatch(request, finish);
}

void Clients::SendBatch(const runtime::TrainRequest& request,
                        std::move_only_function<void(bool)> on_done) {
  checker_.ObserveTrainRequest(request);
  auto on_reply = [this, request, floor = checker_.seen_version(), on_done = std::move(on_done)](
                      const StatusOr<runtime::TrainReply>& reply) mutable {
    scheduler_.Trace("client: batch {}/{}: {}", request.producer_id, request.sequence,
                     reply.ok() ? "acknowledged" : GetMessage(reply.status()));
    checker_.CheckTrainReply(request, floor, reply);
    const bool is_conflict = absl::IsAlreadyExists(reply.status());
    const bool is_rejected = absl::IsOutOfRange(reply.status());
    if (reply.ok()) {
      ++(reply->is_duplicate ? counters_.duplicate_count : counters_.acknowledged_batch_count);
    }
    counters_.conflict_count += is_conflict ? 1 : 0;
    counters_.rejected_batch_count += is_rejected ? 1 : 0;
    counters_.failed_batch_count += absl::IsUnavailable(reply.status()) ? 1 : 0;
    counters_.unknown_outcome_count += absl::IsDeadlineExceeded(reply.status()) ? 1 : 0;
    on_done(reply.ok() || is_conflict || is_rejected);
  };
  cluster_.CallGateway(DrawGateway(), [request, on_reply = std::move(on_reply)](
                                          runtime::GatewayService& gateway) mutable {
    gateway.Train(request, std::move(on_reply));
  });
}

void Clients::QueryProducer(const std::string& producer_id) {
  auto on_reply = [this, producer_id,
                   floor = checker_.seen_version()](const StatusOr<runtime::ProducerReply>& reply) {
    if (reply.ok()) checker_.CheckProducerReply(producer_id, floor, *reply);
  };
  cluster_.CallGateway(DrawGateway(), [producer_id, on_reply](runtime::GatewayService& gateway) {
    gateway.GetProducer(producer_id, on_reply);
  });
}

void Clients::AddScorer(Duration interval) { SendScore(0, interval); }

void Clients::SendScore(uint32_t gateway_index, Duration interval) {
  scheduler_.Schedule(scheduler_.DrawDuration(interval / 4, interval), [=, this] {
    SendScore((gateway_index + 1) % cluster_.topology().gateway_count, interval);
  });
  Random& random = scheduler_.random();
  std::vector<uint32_t> row_indices(random.DrawBool(0.01) ? 70 : 1 + random.DrawBelow(3));
  model::RowBatch rows;
  for (uint32_t& index : row_indices) {
    index = random.DrawBelow(checker_.score_rows().row_count());
    const std::span<const model::Input> row = checker_.score_rows().GetRow(index);
    std::vector<model::Input> inputs(row.begin(), row.end());
    NEUROCUT_CHECK(rows.AppendRow(inputs, settings_.input_count()).ok());
  }
  runtime::ScoreRequest request{rows.Encode(), rows.row_count()};
  if (random.DrawBool(0.03)) request.min_version = checker_.seen_version().GetNext();

  const NodeId node =
      cluster_.topology().GetGateway(gateway_index % cluster_.topology().gateway_count);
  auto on_reply = [=, this, floor = std::max(checker_.seen_version(), request.min_version),
                   send_time = scheduler_.now()](const StatusOr<runtime::ScoreReply>& reply) {
    checker_.CheckScoreReply(row_indices, floor, cluster_.GetMachine(node).clock_offset, reply);
    if (!reply.ok() && !absl::IsOutOfRange(reply.status())) {
      scheduler_.Trace("client: {} refused a score: {}", cluster_.topology().GetName(node),
                       GetMessage(reply.status()));
      ++counters_.refused_score_count;
      return;
    }
    ++counters_.served_score_count;
    served_score_times_[node] = std::max(served_score_times_[node], send_time);
    if (request.min_version != Version()) return;
    counters_.max_score_latency =
        std::max(counters_.max_score_latency, scheduler_.now() - send_time);
  };
  cluster_.CallGateway(node, [request, on_reply](runtime::GatewayService& gateway) {
    gateway.Score(request, on_reply);
  });
}

bool Clients::HasServedScoresSince(TimePoint time) const {
  return std::ranges::all_of(cluster_.topology().gateways,
                             [&](NodeId gateway) { return served_score_times_[gateway] > time; });
}

void Clients::PollStatus() {
  scheduler_.Schedule(kStatusPollInterval, [this] { PollStatus(); });
  auto on_reply = [this, floor = checker_.seen_version(),
                   send_time = scheduler_.now()](StatusOr<runtime::StatusReply> reply) {
    checker_.CheckStatusReply(floor, reply.value());
    if (reply->topology) CheckStatusBodies(scheduler_, *reply);
    if (send_time < status_time_) return;
    status_time_ = send_time;
    report_ = std::move(reply->report);
  };
  cluster_.CallGateway(
      DrawGateway(), [on_reply](runtime::GatewayService& gateway) { gateway.GetStatus(on_reply); });
}

bool Clients::IsHealthySince(TimePoint time) const {
  return status_time_ > time && report_ && report_->phase() == "running" &&
         std::ranges::all_of(report_->nodes(), [](const wire::NodeReport& node) {
           return node.health() == wire::NodeReport::HEALTHY;
         });
}

std::string Clients::DescribeStatus() const {
  if (!report_) return "no coordinator answers";
  std::string text = fmt::format("phase {} at version {} ({})", report_->phase(),
                                 report_->version(), report_->detail());
  for (const wire::NodeReport& node : report_->nodes()) {
    if ((node.health() == wire::NodeReport::HEALTHY && node.awaited_change().empty()) ||
        text.size() > 400) {
      continue;
    }
    text += fmt::format(", {} is {} at {} ({}{})", cluster_.topology().GetName(NodeId(node.node())),
                        wire::NodeReport::Health_Name(node.health()), node.version(),
                        node.lag_reason(), node.awaited_change());
  }
  return text;
}

}  // namespace neurocut::simulation
