#include "verify/verify.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <memory>
#include <string_view>
#include <tuple>

#include "model/load_network.h"
#include "verify/timeline.h"
#include "verify/version_order.h"

namespace neurocut {
namespace {

// Over a shorter run, the model need not have overtaken logistic regression.
constexpr uint32_t kLearningCheckSeconds = 300;

Status CheckCompatible(std::span<const NamedHistory> histories) {
  if (histories.empty()) return MakeError(StatusCode::kInvalidArgument, "no history was given");
  std::map<std::tuple<std::string_view, int64_t, uint64_t, uint32_t>, std::string_view> names;
  for (const auto& [name, content] : histories) {
    if (content.model_toml() != histories.front().content.model_toml()) {
      return MakeError(StatusCode::kInvalidArgument, "{} and {} were recorded on different models",
                       histories.front().name, name);
    }
    const auto [entry, is_new] =
        names.try_emplace({content.machine_id(), content.start_time_us(), content.settings().seed(),
                           content.settings().process_index()},
                          name);
    if (!is_new) {
      return MakeError(StatusCode::kInvalidArgument, "{} and {} are the same history",
                       entry->second, name);
    }
  }
  return OkStatus();
}

Status CheckFingerprints(std::span<const NamedHistory> histories, const Network& network,
                         std::string_view cause) {
  const std::string fingerprint = fmt::format("{:016x}", network.GetFingerprint());
  for (const auto& [name, content] : histories) {
    if (content.model_fingerprint().empty() || content.model_fingerprint() == fingerprint) continue;
    return MakeError(
        StatusCode::kInvalidArgument,
        "{} was recorded on a network with fingerprint {}, but the verifier's has {}: {}", name,
        content.model_fingerprint(), fingerprint, cause);
  }
  return OkStatus();
}

StatusOr<std::unique_ptr<Network>> GenerateNetwork(const NamedHistory& source) {
  StatusOr<std::unique_ptr<Network>> network = ParseGeneratedNetwork(source.content.model_toml());
  if (network.ok()) return network;
  return MakeError(network.status().code(),
                   "the model in {} does not generate a network ({}). If the cluster was created "
                   "from a network directory, pass that with --model",
                   source.name, GetMessage(network.status()));
}

// An interrupted run is shorter than its settings say.
bool IsLongRun(const NamedHistory& source) {
  const history::History& history = source.content;
  if (!history.was_interrupted()) {
    return history.settings().duration_seconds() >= kLearningCheckSeconds;
  }
  return std::ranges::any_of(history.batches(), [&](const history::TrainingBatch& batch) {
    return (batch.scheduled_time_us() - history.start_time_us()) / 1'000'000 >=
           kLearningCheckSeconds;
  });
}

void CheckLearning(const ReplayTotals& totals, Check& check) {
  check.Expect(totals.model_loss_sum < totals.baseline_loss_sum, [&] {
    if (totals.loss_row_count == 0) return std::string("no training batch was acknowledged");
    return fmt::format("the log loss {:.5f} is not below that of logistic regression, {:.5f}",
                       totals.model_loss_sum / totals.loss_row_count,
                       totals.baseline_loss_sum / totals.loss_row_count);
  });
}

}  // namespace

StatusOr<VerificationReport> VerifyHistories(std::span<const NamedHistory> histories,
                                             const VerifyOptions& options) {
  RETURN_IF_ERROR(CheckCompatible(histories));
  if (const double fraction = options.replay.score_sample.version_fraction;
      std::isnan(fraction) || fraction < 0 || fraction > 1) {
    return MakeError(StatusCode::kInvalidArgument, "--sample-scores is {}; it must be from 0 to 1",
                     fraction);
  }
  std::unique_ptr<Network> generated_network;
  if (options.network == nullptr) {
    ASSIGN_OR_RETURN(generated_network, GenerateNetwork(histories.front()));
  }
  const Network& network = generated_network ? *generated_network : *options.network;
  RETURN_IF_ERROR(CheckFingerprints(
      histories, network,
      generated_network
          ? "this program has another generator or other default settings than the cluster's"
          : "--model is not the model that the cluster was created from, or this program has "
            "other default settings"));

  VerificationReport report;
  ASSIGN_OR_RETURN(const Timeline timeline, BuildTimeline(histories, network.settings(), report));
  CheckVersionOrder(histories, report);
  if (report.initial_state.failure_count > 0) return report;
  ReplayTimeline(timeline, network, options.replay, report);
  if (options.require_learning ||
      (report.totals.loss_row_count > 0 && std::ranges::any_of(histories, IsLongRun))) {
    CheckLearning(report.totals, report.learning);
  }
  return report;
}

}  // namespace neurocut
