#include "tools/verify/verify.h"

#include <cmath>
#include <map>
#include <memory>
#include <string_view>
#include <tuple>

#include "model/load_network.h"
#include "tools/verify/timeline.h"
#include "tools/verify/version_order.h"

namespace neurocut::tools {
namespace {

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

Status CheckFingerprints(std::span<const NamedHistory> histories, const model::Network& network,
                         std::string_view cause) {
  const std::string fingerprint = fmt::format("{:016x}", network.GetFingerprint());
  for (const auto& [name, content] : histories) {
    if (content.model_fingerprint() == fingerprint) continue;
    return MakeError(
        StatusCode::kInvalidArgument,
        "{} was recorded on a network with fingerprint {}, but the verifier's has {}: {}", name,
        content.model_fingerprint(), fingerprint, cause);
  }
  return OkStatus();
}

StatusOr<std::unique_ptr<model::Network>> GenerateNetwork(const NamedHistory& source) {
  StatusOr<std::unique_ptr<model::Network>> network =
      model::ParseGeneratedNetwork(source.content.model_toml(), model::kFirstDefaultsVersion);
  if (network.ok()) return network;
  return MakeError(network.status().code(),
                   "the model in {} does not generate a network ({}). If the cluster was created "
                   "from a network directory, pass that with --model",
                   source.name, GetMessage(network.status()));
}

}  // namespace

StatusOr<VerificationReport> Verifier::VerifyHistories(std::span<const NamedHistory> histories) {
  RETURN_IF_ERROR(CheckCompatible(histories));
  if (const double fraction = options_.replay.score_sample.version_fraction;
      std::isnan(fraction) || fraction < 0 || fraction > 1) {
    return MakeError(StatusCode::kInvalidArgument, "--sample-scores is {}; it must be from 0 to 1",
                     fraction);
  }
  if (options_.network == nullptr && !generated_network_) {
    ASSIGN_OR_RETURN(generated_network_, GenerateNetwork(histories.front()));
  }
  const model::Network& network = generated_network_ ? *generated_network_ : *options_.network;
  RETURN_IF_ERROR(CheckFingerprints(
      histories, network,
      generated_network_
          ? "this program has another generator or other default settings than the cluster's"
          : "--model is not the model that the cluster was created from, or this program has "
            "other default settings"));

  VerificationReport report;
  ASSIGN_OR_RETURN(Timeline timeline, BuildTimeline(histories, network.settings(), report));
  CheckVersionOrder(histories, report);
  if (report.initial_state.failure_count > 0) return report;
  if (!state_) state_.emplace(network, options_.replay);
  RemoveRecords(histories.first(replayed_history_count_), timeline);
  RETURN_IF_ERROR(ReplayTimeline(timeline, options_.replay, *state_, replay_report_));
  replayed_history_count_ = histories.size();
  report.scores = replay_report_.scores;
  report.training_scores = replay_report_.training_scores;
  report.digests = replay_report_.digests;
  report.totals = replay_report_.totals;
  CheckLearning(histories, state_->step_losses, options_.require_learning, report);
  return report;
}

}  // namespace neurocut::tools
