#include "tools/verify/replay.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <ranges>
#include <vector>

#include "model/load_network.h"
#include "runtime/training_rates.h"
#include "tools/replay/replay_index.h"

namespace neurocut::tools {
namespace {

// Scored rows are generated in parallel in chunks, and held in memory one window at a time.
constexpr uint64_t kRowsPerChunk = 64;
constexpr size_t kChunksPerWindow = 4096;

struct ScoredChunk {
  size_t group_index = 0;  // Into VersionRecords::scores.
  RowRange range;
};

std::vector<ScoredChunk> SplitIntoChunks(std::span<const ScoresRef> groups) {
  std::vector<ScoredChunk> chunks;
  for (size_t index = 0; index < groups.size(); ++index) {
    for (const auto [first_row, row_count] : DecodeRowRanges(*groups[index].record)) {
      for (uint64_t offset = 0; offset < row_count; offset += kRowsPerChunk) {
        chunks.push_back(
            {index, {first_row + offset, std::min(kRowsPerChunk, row_count - offset)}});
      }
    }
  }
  return chunks;
}

double SumLogLoss(std::span<const uint8_t> labels, const reference::ReferenceBatchResult& result) {
  double sum = 0;
  for (size_t index = 0; index < labels.size(); ++index) {
    const double logit = result.rows[index].logit;
    const double margin = labels[index] != 0 ? logit : -logit;
    sum += std::max(-margin, 0.0) + std::log1p(std::exp(-std::abs(margin)));
  }
  return sum;
}

Status CheckContinuation(const Timeline& timeline, const ReplayState& state) {
  if (!state.last_version) return OkStatus();
  const Version last_step =
      std::max(state.last_rollback_version,
               state.step_losses.empty() ? Version() : state.step_losses.rbegin()->first);
  for (const auto& [version, records] : timeline.versions) {
    if (records.batches.empty() ? version >= last_step : version > *state.last_version) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "an added history has version {}, but the replay has reached version {}; pass "
                     "histories that overlap in time together",
                     version.value(), state.last_version->value());
  }
  return OkStatus();
}

class Replayer {
 public:
  Replayer(const Timeline& timeline, ReplayState& state, VerificationReport& report)
      : timeline_(timeline), report_(report), thread_pool_(state.thread_pool), state_(state) {}

  Status ApplyAdminActions(Version last_version) {
    const auto& actions = timeline_.admin_actions;
    for (auto action = actions.upper_bound(state_.last_admin_version);
         action != actions.end() && action->first <= last_version; ++action) {
      const auto& [version, request] = *action;
      state_.last_admin_version = version;
      if (request.kind() == wire::AdminRequest::SET_RATES) {
        ASSIGN_OR_RETURN(state_.rates[version],
                         runtime::ChangeRates(state_.rates.rbegin()->second, request.rates()));
      } else if (request.kind() == wire::AdminRequest::ROLLBACK) {
        state_.last_rollback_version = version;
        RestoreVersion(Version(request.version()));
      }
      UseRatesAt(version);
    }
    return OkStatus();
  }

  LossSums ApplyStep(Version version, std::span<const BatchRef> batches) {
    const std::vector<model::LabelledRows> rows = GenerateRows(batches);
    UseArithmeticOf(version, batches);
    const reference::ReferenceStepResult result = state_.reference->ApplyStep(rows);
    const reference::ReferenceStepResult baseline_result = state_.baseline->ApplyStep(rows);
    std::vector<LossSums> batch_losses(batches.size());
    thread_pool_.RunTasks(batches.size(), [&](size_t index, size_t) {
      const std::vector<uint8_t>& labels = rows[index].labels;
      batch_losses[index] = {labels.size(), SumLogLoss(labels, result.batches[index]),
                             SumLogLoss(labels, baseline_result.batches[index])};
    });
    LossSums step_loss;
    ReplayTotals& totals = report_.totals;
    for (size_t index = 0; index < batches.size(); ++index) {
      CheckTrainingScores(batches[index], result.batches[index]);
      totals.trained_row_count += batches[index]->row_count();
      step_loss.Add(batch_losses[index]);
    }
    ++totals.step_count;
    totals.training_visit_count += result.totals.visit_count;
    totals.gradient_connection_count += result.totals.gradient_connection_count;
    return step_loss;
  }

  void CheckScores(std::span<const ScoresRef> groups) {
    std::vector<GroupResult> results(groups.size());
    const std::vector<ScoredChunk> chunks = SplitIntoChunks(groups);
    for (size_t begin = 0; begin < chunks.size(); begin += kChunksPerWindow) {
      const size_t count = std::min(kChunksPerWindow, chunks.size() - begin);
      ScoreChunks(groups, std::span(chunks).subspan(begin, count), results);
    }
    for (size_t index = 0; index < groups.size(); ++index) {
      const GroupResult& result = results[index];
      report_.scores.Expect(
          !result.is_over_work_limit && result.checksum == groups[index]->checksum(), [&] {
            return DescribeRequest(groups[index]) +
                   (result.is_over_work_limit ? " include a row that is over the work limit"
                                              : " differ from the reference at that version");
          });
    }
  }

  void CheckDigest(SampleRef sample) {
    const model::Digest expected = state_.reference->GetDigest();
    report_.digests.Expect(sample->digest() == expected, [&] {
      return fmt::format("{} has digest {:016x}, but the reference has {:016x}",
                         DescribeRequest(sample), sample->digest(), expected);
    });
  }

 private:
  struct GroupResult {
    void Add(GroupResult other) {
      checksum += other.checksum;
      is_over_work_limit |= other.is_over_work_limit;
    }

    uint64_t checksum = 0;
    bool is_over_work_limit = false;
  };

  std::vector<model::LabelledRows> GenerateRows(std::span<const BatchRef> batches) {
    std::vector<model::LabelledRows> rows(batches.size());
    thread_pool_.RunTasks(batches.size(), [&](size_t index, size_t) {
      rows[index] = GetBatchRows(timeline_, batches[index]);
    });
    return rows;
  }

  void UseRatesAt(Version version) {
    const model::ModelSettings& settings = state_.network.settings();
    state_.reference->SetRates(
        runtime::ReplaceRates(settings, std::prev(state_.rates.upper_bound(version))->second));
  }

  // Histories from before and after an upgrade differ. Those of formats 1 and 2 have no version.
  void UseArithmeticOf(Version version, std::span<const BatchRef> batches) {
    if (batches.empty()) return;
    state_.reference->SetArithmeticVersion(
        std::max(batches.front().source->content.arithmetic_version(),
                 model::kFirstArithmeticVersion),
        state_.network.settings().output_bias_rate);
    state_.reference->SetLabelWeights(HasFullLabelWeights(version, batches.front().source->content)
                                          ? std::optional(model::kFullLabelWeights)
                                          : std::nullopt);
  }

  // A history of cluster version 4 has the weights of model/feed_discount.h, until an upgrade is
  // finalized during its run.
  bool HasFullLabelWeights(Version version, const history::History& history) const {
    if (history.has_full_label_weights()) return true;
    const Version first_version(
        history.status_samples().empty() ? 0 : history.status_samples(0).version());
    return std::ranges::any_of(timeline_.admin_actions, [&](const auto& action) {
      return action.second.kind() == wire::AdminRequest::FINALIZE_UPGRADE &&
             first_version < action.first && action.first < version;
    });
  }

  // Trains new models on the steps that led to `version`, so no logic of a rollback is shared with
  // the cluster.
  void RestoreVersion(Version version) {
    std::map<Version, std::vector<BatchRef>> steps = timeline_.removed_batches;
    for (const auto& [step_version, records] : timeline_.versions) {
      for (const BatchRef batch : records.batches) steps[step_version].push_back(batch);
    }
    state_.ResetModels();
    const ReplayPlan plan = IndexSteps(version).PlanReplay(version.value()).value();
    for (const auto& [run, versions] : plan.spans) {
      for (const auto& [step_version, batches] :
           std::ranges::subrange(steps.lower_bound(Version(versions.first)),
                                 steps.upper_bound(Version(versions.last)))) {
        const std::vector<model::LabelledRows> rows = GenerateRows(batches);
        UseRatesAt(step_version);
        UseArithmeticOf(step_version, batches);
        state_.reference->ApplyStep(rows);
        state_.baseline->ApplyStep(rows);
      }
    }
  }

  // A history has every step since the initial network, which counts as version 0 here.
  ReplayIndex IndexSteps(Version last_version) const {
    ReplayIndex index{.snapshot_versions = {0}};
    uint64_t last = last_version.value();
    for (const auto& [action_version, request] : std::views::reverse(timeline_.admin_actions)) {
      const uint64_t first = action_version.value();
      if (request.kind() == wire::AdminRequest::ROLLBACK && request.version() < first &&
          first <= last) {
        index.runs[first] = {{first, std::exchange(last, first - 1)}, request.version()};
      }
    }
    if (last > 0) index.runs[1] = {{1, last}};
    return index;
  }

  void ScoreChunks(std::span<const ScoresRef> groups, std::span<const ScoredChunk> chunks,
                   std::vector<GroupResult>& results) {
    std::vector<model::RowBatch> rows(chunks.size());
    thread_pool_.RunTasks(chunks.size(), [&](size_t index, size_t) {
      const ScoresRef group = groups[chunks[index].group_index];
      timeline_.rows.at(group.source)
          .AppendRows(group->stream_index(), chunks[index].range, rows[index]);
    });
    const std::vector<reference::ReferenceRowResult> scores = state_.reference->Score(rows);
    report_.totals.scored_row_count += scores.size();
    std::vector<size_t> offsets = {0};
    for (const model::RowBatch& chunk_rows : rows)
      offsets.push_back(offsets.back() + chunk_rows.row_count());
    std::vector<GroupResult> chunk_results(chunks.size());
    thread_pool_.RunTasks(chunks.size(), [&](size_t index, size_t) {
      const auto [first_row, row_count] = chunks[index].range;
      GroupResult result;
      for (uint64_t offset = 0; offset < row_count; ++offset) {
        const reference::ReferenceRowResult& score = scores[offsets[index] + offset];
        result.Add({HashScore(first_row + offset, score.logit, model::ComputeScore(score.logit)),
                    score.is_over_work_limit});
      }
      chunk_results[index] = result;
    });
    for (size_t index = 0; index < chunks.size(); ++index) {
      results[chunks[index].group_index].Add(chunk_results[index]);
    }
  }

  void CheckTrainingScores(BatchRef batch, const reference::ReferenceBatchResult& result) {
    const history::TrainingAttempt& acknowledgement = *FindAcknowledgement(batch);
    if (!result.is_rejected && !acknowledgement.has_score_checksum()) return;
    uint64_t checksum = 0;
    for (size_t index = 0; index < result.rows.size(); ++index) {
      checksum += HashTrainingScore(batch->first_row() + index,
                                    model::ComputeScore(result.rows[index].logit));
    }
    report_.training_scores.Expect(
        !result.is_rejected && checksum == acknowledgement.score_checksum(), [&] {
          if (result.is_rejected) {
            return DescribeRequest(batch) + " was acknowledged with a row over the work limit";
          }
          return fmt::format("the scores of {} differ from the reference before step {}",
                             DescribeRequest(batch), acknowledgement.applied_version());
        });
  }

  const Timeline& timeline_;
  VerificationReport& report_;
  ThreadPool& thread_pool_;
  ReplayState& state_;
};

}  // namespace

ReplayState::ReplayState(const model::Network& initial_network, const ReplayOptions& options)
    : network(initial_network),
      cache_limit_bytes(options.cache_limit_bytes),
      thread_pool(options.thread_count),
      baseline_network(model::CreateBaselineNetwork(network.settings())),
      rates{{Version(), runtime::GetRates(network.settings())}} {
  ResetModels();
}

void ReplayState::ResetModels() {
  reference.emplace(network, thread_pool, cache_limit_bytes);
  baseline.emplace(*baseline_network, thread_pool, cache_limit_bytes);
}

Status ReplayTimeline(const Timeline& timeline, const ReplayOptions& options, ReplayState& state,
                      VerificationReport& report) {
  RETURN_IF_ERROR(CheckContinuation(timeline, state));
  uint64_t training_row_count = 0;
  uint64_t scored_row_count = 0;
  for (const auto& [version, records] : timeline.versions) {
    training_row_count += records.batch_row_count;
    (options.score_sample.Includes(version) ? scored_row_count
                                            : report.totals.skipped_score_row_count) +=
        records.scored_row_count;
  }
  Replayer replayer(timeline, state, report);
  const ReplayTotals& totals = report.totals;
  const uint64_t earlier_row_count = totals.trained_row_count + totals.scored_row_count;
  const auto report_progress = [&] {
    if (!options.report_progress) return;
    options.report_progress(totals.trained_row_count + totals.scored_row_count - earlier_row_count,
                            training_row_count + scored_row_count);
  };
  report_progress();
  // Empty steps change nothing, so they are skipped.
  for (const auto& [version, records] : timeline.versions) {
    RETURN_IF_ERROR(replayer.ApplyAdminActions(version));
    if (!records.batches.empty())
      state.step_losses[version] = replayer.ApplyStep(version, records.batches);
    if (options.score_sample.Includes(version)) replayer.CheckScores(records.scores);
    for (const SampleRef sample : records.samples) replayer.CheckDigest(sample);
    state.last_version = std::max(state.last_version.value_or(version), version);
    report_progress();
  }
  return OkStatus();
}

}  // namespace neurocut::tools
