#include "tools/bench/benchmark.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <random>

#include "api/admin_json.h"
#include "base/files.h"
#include "runtime/gateway_service.h"
#include "tools/bench/machine_id.h"
#include "tools/bench/run_monitor.h"
#include "tools/client/blocking_client.h"
#include "tools/client/json_response.h"
#include "tools/client/model_description.h"

namespace neurocut::tools {
namespace {

constexpr uint32_t kMinProducerCount = 16;  // Over all processes.
constexpr uint32_t kMaxThreadCount = 256;
constexpr double kMaxRate = 1e8;
constexpr uint32_t kMaxRunSeconds = 86'400;
// Rates that keep one thread about a quarter busy with rows of 48 fields.
constexpr double kScoreRatePerThread = 50'000;
constexpr double kTrainRatePerThread = 200'000;
constexpr double kReferenceFieldCount = 48;
// The time for opening connections before the first request.
constexpr Duration kConnectTime = 300ms;

template <typename... Arguments>
Status MakeOptionError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(StatusCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

Status ValidateOptions(const BenchmarkOptions& options) {
  const history::RunSettings& settings = options.settings;
  const auto is_valid_rate = [](double rate) { return rate >= 0 && rate <= kMaxRate; };
  if (!is_valid_rate(settings.score_rate()) || !is_valid_rate(settings.train_rate()) ||
      settings.score_rate() + settings.train_rate() == 0) {
    return MakeOptionError(
        "the score rate is {} and the train rate is {}; both must be from 0 to {}, and one above 0",
        settings.score_rate(), settings.train_rate(), kMaxRate);
  }
  const uint64_t total_seconds = uint64_t{settings.warmup_seconds()} + settings.duration_seconds();
  if (settings.duration_seconds() == 0 || total_seconds > kMaxRunSeconds) {
    return MakeOptionError("--duration must be at least 1, and with --warmup at most {}",
                           kMaxRunSeconds);
  }
  if (settings.process_index() >= settings.process_count()) {
    return MakeOptionError("--process-index {} is not below --process-count {}",
                           settings.process_index(), settings.process_count());
  }
  if (settings.process_count() > 1 && !options.start_wall_time) {
    return MakeOptionError("several processes need a common --start-time");
  }
  const double batch_count =
      settings.train_rate() / kRowsPerBatch * total_seconds / settings.process_count();
  if (batch_count > kMaxBatchesPerProcess) {
    return MakeOptionError("a process would record {:.0f} batches; the limit is {:.0f}",
                           batch_count, kMaxBatchesPerProcess);
  }
  if (options.thread_count > kMaxThreadCount) {
    return MakeOptionError("--threads is {}; the limit is {}", options.thread_count,
                           kMaxThreadCount);
  }
  if (!options.rows_path.empty() && settings.train_rate() > 0 &&
      options.table.label_column.empty()) {
    return MakeOptionError("training on --rows needs --label; or give --train-rate 0");
  }
  if (!options.pause_data_directory.empty() &&
      1s * settings.duration_seconds() <= 3 * kPauseDuration) {
    return MakeOptionError("--pause-nodes needs a --duration above {} seconds",
                           3 * kPauseDuration / 1s);
  }
  return OkStatus();
}

StatusOr<std::unique_ptr<RowSource>> OpenRowSource(const BenchmarkOptions& options,
                                                   const ModelDescription& model,
                                                   history::History& history) {
  if (!model.features || model.features->categorical.size() + model.features->numeric.size() == 0) {
    return MakeOptionError("the cluster's model has no [features], so it takes no transactions");
  }
  if (options.rows_path.empty()) {
    // The verifier generates them again from the model file.
    return CreateGeneratedRows(*model.initial_features, model.input_count, options.settings.seed(),
                               history);
  }
  TableOptions table_options = options.table;
  table_options.features = *model.features;
  ASSIGN_OR_RETURN(const auto table, TableReader::Open(options.rows_path, table_options));
  ASSIGN_OR_RETURN(auto rows, LoadFileRows(*table, *model.features, model.input_count, history));
  options.on_message(fmt::format("Read {} rows from {}; they repeat if the run needs more",
                                 history.file().labels().size(), options.rows_path));
  RETURN_IF_ERROR(table->ReportSummary(options.on_message));
  return rows;
}

StatusOr<ParsedStatus> SampleStatus(BlockingClient& client, history::History& history) {
  const TimePoint send_time = BootClock::now();
  ASSIGN_OR_RETURN(const std::string body, client.FetchStatus());
  const std::optional<ParsedStatus> status = ReplyParser().ParseStatus(body);
  if (!status) return MakeError(StatusCode::kUnavailable, "/v1/status shows no committed version");
  AddStatusSample(*status, send_time, BootClock::now(), history);
  return *status;
}

// A gateway without cluster version 5 does not have the key.
StatusOr<bool> FetchHasFullLabelWeights(BlockingClient& client) {
  return ConvertResponse(client.FetchStatus(), [](const nlohmann::json& status) {
    return !status.value(nlohmann::json::json_pointer("/guards/feed_lowers_weights"), true);
  });
}

Status RecordAdminActions(BlockingClient& client, history::History& history) {
  ASSIGN_OR_RETURN(auto requests,
                   ConvertResponse(client.Get("/v1/admin/state"), [](const nlohmann::json& json) {
                     std::map<uint64_t, std::string> bodies;  // By version.
                     for (const nlohmann::json& action : json.at("actions")) {
                       // An automatic snapshot has no request_id, and does not affect a replay.
                       if (action.contains("error") || !action.at("request").contains("request_id"))
                         continue;
                       nlohmann::json request = action.at("request");
                       request["seen_version"] = 0;  // Required, but no part of the content.
                       bodies[action.at("version")] = request.dump();
                     }
                     return bodies;
                   }));
  for (auto& [version, body] : requests) {
    wire::AdminAction action;
    action.set_version(version);
    ASSIGN_OR_RETURN(const runtime::AdminCall call, api::ParseAdminRequest(body));
    *action.mutable_request() = call.request;
    history.add_admin_actions(action.SerializeAsString());
  }
  return OkStatus();
}

// Only a rollback undoes training, and it also discards what the user's rows have taught since.
Status CheckMayTrain(const BenchmarkOptions& options, BlockingClient& client, ParsedStatus status) {
  // Each status request waits a second for the coordinator.
  constexpr int kMaxRetryCount = 10;
  if (options.may_train_user_model || options.settings.train_rate() == 0 ||
      status.applied_rows == 0) {
    return OkStatus();
  }
  for (int count = 0; count < kMaxRetryCount && !status.has_user_batches.has_value(); ++count) {
    ASSIGN_OR_RETURN(const std::string body, client.FetchStatus());
    status = ReplyParser().ParseStatus(body).value_or(status);
  }
  if (!status.has_user_batches.value_or(true)) return OkStatus();
  return MakeOptionError(
      "the model {} learned from rows that bench did not send, and bench would change it "
      "permanently; give --train-rate 0, or --train-user-model",
      status.has_user_batches.has_value() ? "has" : "may have");
}

StatusOr<TimePoint> ChooseStartTime(std::optional<double> start_wall_time) {
  if (!start_wall_time) return BootClock::now() + kConnectTime;
  const double delay =
      *start_wall_time - ToSeconds(std::chrono::system_clock::now().time_since_epoch());
  if (!(delay >= 0 && delay <= kMaxRunSeconds)) {
    return MakeOptionError("--start-time is {:.1f} seconds from now; it must be from 0 to {}",
                           delay, kMaxRunSeconds);
  }
  return BootClock::now() + Duration(std::llround(delay * 1e9));
}

std::vector<LoadPlan> PlanThreads(const BenchmarkOptions& options,
                                  const model::FeatureSettings& features, TimePoint start_time) {
  const history::RunSettings& settings = options.settings;
  const double score_rate = settings.score_rate() / settings.process_count();
  const double train_rate = settings.train_rate() / settings.process_count();
  const double width =
      std::max((features.categorical.size() + features.numeric.size()) / kReferenceFieldCount, 1.0);
  const double estimate =
      std::ceil(width * (score_rate / kScoreRatePerThread + train_rate / kTrainRatePerThread));
  const uint32_t thread_count =
      options.thread_count > 0
          ? options.thread_count
          : static_cast<uint32_t>(std::clamp<double>(estimate, 1, kMaxThreadCount));
  const uint64_t total_thread_count = uint64_t{thread_count} * settings.process_count();
  const uint64_t producer_count = (kMinProducerCount + total_thread_count - 1) / total_thread_count;
  // Producer ids are new even with a repeated seed, so that no batch is an earlier run's duplicate.
  std::random_device device;
  const uint64_t run_id = std::uniform_int_distribution<uint64_t>()(device);
  std::vector<LoadPlan> plans;
  for (uint32_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    plans.push_back({
        .thread_id = uint64_t{settings.process_index()} * kMaxThreadCount + thread_index,
        .seed = settings.seed(),
        .score_rate = score_rate / thread_count,
        .train_rate = train_rate / thread_count,
        .is_hedging = settings.is_hedging(),
        .explain_share = settings.explain_share(),
        .start_time = start_time,
        .warmup = 1s * settings.warmup_seconds(),
        .end_time = start_time + 1s * (settings.warmup_seconds() + settings.duration_seconds()),
        .drain_timeout = options.drain_timeout,
    });
    for (uint64_t index = 0; index < producer_count; ++index) {
      plans.back().producer_ids.push_back(fmt::format("{}{:016x}-{}", runtime::kBenchProducerPrefix,
                                                      run_id,
                                                      thread_index * producer_count + index));
    }
  }
  return plans;
}

void CollectResults(std::span<const std::unique_ptr<LoadThread>> threads,
                    std::span<const Endpoint> endpoints, history::History& history) {
  const auto merge_into = [](std::span<IntervalStatistics> totals,
                             std::span<const IntervalStatistics> parts) {
    for (size_t index = 0; index < parts.size(); ++index) totals[index].Merge(parts[index]);
  };
  std::vector<IntervalStatistics> gateways(endpoints.size());
  std::vector<IntervalStatistics> seconds(history.settings().warmup_seconds() +
                                          history.settings().duration_seconds());
  for (const auto& thread : threads) {
    thread->MoveToHistory(history);
    merge_into(seconds, thread->recorder().seconds());
    merge_into(gateways, thread->recorder().gateways());
  }
  for (size_t index = 0; index < endpoints.size(); ++index) {
    history::GatewayRecord& record = *history.add_gateways();
    record.set_url(endpoints[index].url.ToString());
    *record.mutable_outcomes() = gateways[index].Encode();
  }
  for (const IntervalStatistics& statistics : seconds) *history.add_seconds() = statistics.Encode();
}

}  // namespace

StatusOr<history::History> RunBenchmark(std::span<const Endpoint> endpoints,
                                        const BenchmarkOptions& options) {
  RETURN_IF_ERROR(ValidateOptions(options));
  if (options.settings.is_hedging() && endpoints.size() < 2) {
    return MakeOptionError("--hedge needs at least two --url, but there is {}", endpoints.size());
  }
  history::History history;
  *history.mutable_settings() = options.settings;
  ASSIGN_OR_RETURN(*history.mutable_machine_id(), ReadMachineId());

  BlockingClient client({endpoints.begin(), endpoints.end()}, {.attempt_timeout = 3s});
  ASSIGN_OR_RETURN(const ModelDescription model, FetchModelDescription(client));
  history.set_model_toml(model.toml_text);
  history.set_model_fingerprint(model.fingerprint);
  history.set_arithmetic_version(model::kArithmeticVersion);
  ASSIGN_OR_RETURN(const std::unique_ptr<RowSource> rows, OpenRowSource(options, model, history));
  ASSIGN_OR_RETURN(const ParsedStatus initial_status, SampleStatus(client, history));
  RETURN_IF_ERROR(CheckMayTrain(options, client, initial_status));
  ASSIGN_OR_RETURN(const bool has_full_label_weights, FetchHasFullLabelWeights(client));
  history.set_has_full_label_weights(has_full_label_weights);

  std::optional<NodePauser> pauser;
  if (!options.pause_data_directory.empty()) {
    pauser.emplace(options.pause_data_directory);
    RETURN_IF_ERROR(pauser->FindProcess(initial_status.coordinator).status());
  }

  ASSIGN_OR_RETURN(const TimePoint start_time, ChooseStartTime(options.start_wall_time));
  history.set_start_time_us(FloorMicroseconds(start_time));
  RaiseOpenFileLimit();
  std::vector<std::unique_ptr<LoadThread>> threads;
  for (const LoadPlan& plan : PlanThreads(options, *model.features, start_time)) {
    threads.push_back(std::make_unique<LoadThread>(plan, endpoints, *rows));
  }
  RunMonitor(endpoints, initial_status, pauser ? &*pauser : nullptr, options.on_message, history)
      .Run(threads);
  CollectResults(threads, endpoints, history);

  // The first client's connection may have reached the gateway's idle timeout.
  BlockingClient final_client({endpoints.begin(), endpoints.end()},
                              {.attempt_timeout = 3s, .retry_timeout = 2s});
  if (const Status status = SampleStatus(final_client, history).status(); !status.ok()) {
    options.on_message(fmt::format("The history has no final digest: {}", GetMessage(status)));
  } else if (const Status error = RecordAdminActions(final_client, history); !error.ok()) {
    options.on_message(fmt::format("The history has no admin actions: {}", GetMessage(error)));
  }
  return history;
}

}  // namespace neurocut::tools
