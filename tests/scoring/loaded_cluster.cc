#include "tests/scoring/loaded_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "model/load_network.h"
#include "model/rows.h"
#include "runtime/server_set.h"

namespace neurocut::scoring {
namespace {

constexpr uint32_t kFieldCount = 48;
constexpr uint32_t kServerCount = 3;

// Without max_active, large input values make a row tens of times as costly.
std::unique_ptr<model::Network> MakeModel() {
  std::string fields;
  for (uint32_t index = 0; index < kFieldCount; ++index) fields += fmt::format("'f{}',", index);
  return model::ParseGeneratedNetwork(
             fmt::format("[features]\ncategorical = [{}]\n"
                         "[network]\nneurons = 30_000\nseed = 1\nfan_out = 80\ndense_neurons = 0\n"
                         "[training.hidden]\nmax_active = 0\n[defaults]\nversion = 2\n",
                         fields))
      .value();
}

simulation::ClusterOptions MakeClusterOptions(const runtime::Tuning& tuning,
                                              uint32_t gateway_count) {
  return {.partition_count = 1,
          .replica_count = kServerCount,
          .gateway_count = gateway_count,
          .checkpoint_interval = 1h,
          .slice_duration = 10us,
          .links = {.min_delay = 700us, .max_delay = 1400us},
          .costs =
              simulation::CostModel{
                  .nanoseconds_per_visit = 20, .max_speed_ratio = 1, .mean_stall_interval = 0s},
          .tuning = tuning};
}

}  // namespace

double Client::GetShare(absl::FunctionRef<bool(const Exchange&)> predicate,
                        TimePoint end_time) const {
  const auto end = std::ranges::lower_bound(exchanges, end_time, {}, &Exchange::send_time);
  return static_cast<double>(std::count_if(exchanges.begin(), end, predicate)) /
         static_cast<double>(end - exchanges.begin());
}

double Client::GetMissShare() const {
  return GetShare([](const Exchange& exchange) { return exchange.IsMiss(); });
}

size_t Client::CountAnswers(StatusCode code) const {
  return std::ranges::count(exchanges, code, &Exchange::code);
}

LoadedCluster::LoadedCluster(const runtime::Tuning& tuning, uint64_t seed, uint32_t gateway_count)
    : model_(MakeModel()),
      scheduler_(seed, nullptr),
      cluster_(scheduler_, *model_, MakeClusterOptions(tuning, gateway_count)) {
  EXPECT_TRUE(scheduler_.RunUntil(
      [this] {
        return runtime::ServerSet(cluster_.decision().record().view()).ListServers().size() ==
               kServerCount;
      },
      30s));
  scheduler_.RunFor(1s);
}

Client& LoadedCluster::AddClient(ClientOptions options) {
  Client& client = clients_.emplace_back(std::move(options), clients_.size() << 32);
  if (client.options.period != 0s) {
    ScheduleBurst(client, /*due_count=*/0);
  } else if (client.options.rows_per_second != 0) {
    ScheduleArrival(client);
  }
  for (uint32_t index = 0; index < client.options.window; ++index) {
    SendRequest(client, /*is_replaced=*/true);
  }
  return client;
}

void LoadedCluster::ScheduleArrival(Client& client) {
  const double seconds = -std::log1p(-scheduler_.random().DrawFraction()) *
                         client.options.row_count / client.options.rows_per_second;
  scheduler_.Schedule(std::chrono::round<Duration>(seconds * 1s), [this, &client] {
    if (is_stopped_ || client.is_stopped) return;
    SendRequest(client, /*is_replaced=*/false);
    ScheduleArrival(client);
  });
}

void LoadedCluster::ScheduleBurst(Client& client, double due_count) {
  const ClientOptions& options = client.options;
  due_count += options.rows_per_second * ToSeconds(options.period) / options.row_count;
  const Duration delay = options.period - scheduler_.now().time_since_epoch() % options.period;
  scheduler_.Schedule(delay, [this, &client, due_count] {
    if (is_stopped_ || client.is_stopped) return;
    const auto request_count = static_cast<int>(due_count);
    for (int index = 0; index < request_count; ++index) SendRequest(client, /*is_replaced=*/false);
    ScheduleBurst(client, due_count - request_count);
  });
}

runtime::ScoreRequest LoadedCluster::MakeScoreRequest(const ClientOptions& options) {
  const uint32_t input_count = model_->settings().input_count();
  const uint32_t field_count = kFieldCount * options.inputs_per_field;
  const uint32_t field_size = input_count / field_count;
  model::RowBatch rows;
  std::vector<model::Input> inputs(field_count);
  while (rows.row_count() < options.row_count) {
    for (uint32_t field = 0; field < field_count; ++field) {
      const auto offset = static_cast<uint32_t>(scheduler_.random().DrawBelow(field_size));
      inputs[field] = {field * field_size + offset, options.input_value};
    }
    NEUROCUT_CHECK(rows.AppendRow(inputs, input_count).ok());
  }
  return {.rows = rows.Encode(),
          .row_count = rows.row_count(),
          .timeout = options.timeout,
          .max_input_magnitude = rows.GetMaxMagnitude()};
}

void LoadedCluster::SendRequest(Client& client, bool is_replaced) {
  const size_t index = client.exchanges.size();
  client.exchanges.push_back({scheduler_.now()});
  ++open_request_count_;
  const auto on_reply = [this, &client, index, is_replaced](const auto& reply) {
    --open_request_count_;
    Exchange& exchange = client.exchanges[index];
    exchange.latency = scheduler_.now() - exchange.send_time;
    exchange.code = reply.status().code();
    if (is_stopped_) return;
    if (reply.ok()) client.row_count += client.options.row_count;
    if (!is_replaced) return;
    scheduler_.Schedule(1ms, [this, &client] { SendRequest(client, /*is_replaced=*/true); });
  };
  runtime::ScoreRequest request = MakeScoreRequest(client.options);
  request.connection_id = client.first_connection_id + index % client.options.connection_count;
  const NodeId node = cluster_.topology().GetGateway(client.options.gateway_index);
  cluster_.CallGateway(node, [&client, index, on_reply,
                              request = std::move(request)](runtime::GatewayService& service) {
    if (client.options.producer_id.empty()) return service.Score(request, on_reply);
    service.Train(
        {client.options.producer_id, index, request.rows, std::string(request.row_count, '\0')},
        on_reply);
  });
}

void LoadedCluster::FinishLoad(Duration duration) {
  scheduler_.RunFor(duration);
  is_stopped_ = true;
  EXPECT_TRUE(scheduler_.RunUntil([this] { return open_request_count_ == 0; }, 11s));
  EXPECT_EQ(scheduler_.failure(), "");
}

}  // namespace neurocut::scoring
