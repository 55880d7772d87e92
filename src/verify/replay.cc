#include "verify/replay.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <vector>

#include "model/load_network.h"

namespace neurocut {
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

double SumLogLoss(std::span<const LabelledRows> batches, const ReferenceStepResult& result) {
  double sum = 0;
  for (size_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    const std::vector<uint8_t>& labels = batches[batch_index].labels;
    for (size_t index = 0; index < labels.size(); ++index) {
      const double logit = result.batches[batch_index].rows[index].logit;
      const double margin = labels[index] != 0 ? logit : -logit;
      sum += std::max(-margin, 0.0) + std::log1p(std::exp(-std::abs(margin)));
    }
  }
  return sum;
}

class Replayer {
 public:
  Replayer(const Timeline& timeline, const Network& network, const ReplayOptions& options,
           VerificationReport& report)
      : timeline_(timeline),
        report_(report),
        thread_pool_(options.thread_count),
        reference_(network, thread_pool_, options.cache_limit_bytes),
        baseline_network_(CreateBaselineNetwork(network.settings())),
        baseline_(*baseline_network_, thread_pool_, options.cache_limit_bytes) {}

  void ApplyStep(std::span<const BatchRef> batches, bool is_in_last_quarter) {
    std::vector<LabelledRows> rows(batches.size());
    thread_pool_.RunTasks(batches.size(), [&](size_t index, size_t) {
      rows[index] = GetBatchRows(timeline_, batches[index]);
    });
    const ReferenceStepResult result = reference_.ApplyStep(rows);
    const ReferenceStepResult baseline_result = baseline_.ApplyStep(rows);
    ReplayTotals& totals = report_.totals;
    for (size_t index = 0; index < batches.size(); ++index) {
      CheckTrainingScores(batches[index], result.batches[index]);
      totals.trained_row_count += batches[index]->row_count();
      if (is_in_last_quarter) totals.loss_row_count += batches[index]->row_count();
    }
    ++totals.step_count;
    totals.training_visit_count += result.totals.visit_count;
    totals.gradient_connection_count += result.totals.gradient_connection_count;
    if (is_in_last_quarter) {
      totals.model_loss_sum += SumLogLoss(rows, result);
      totals.baseline_loss_sum += SumLogLoss(rows, baseline_result);
    }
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
    const Digest expected = reference_.GetDigest();
    report_.digests.Expect(sample->digest() == expected, [&] {
      return fmt::format("{} has digest {:016x}, but the reference has {:016x}",
                         DescribeRequest(sample), sample->digest(), expected);
    });
  }

 private:
  struct GroupResult {
    uint64_t checksum = 0;
    bool is_over_work_limit = false;
  };

  void ScoreChunks(std::span<const ScoresRef> groups, std::span<const ScoredChunk> chunks,
                   std::vector<GroupResult>& results) {
    std::vector<RowBatch> rows(chunks.size());
    thread_pool_.RunTasks(chunks.size(), [&](size_t index, size_t) {
      const ScoresRef group = groups[chunks[index].group_index];
      timeline_.rows.at(group.source)
          .AppendRows(group->stream_index(), chunks[index].range, rows[index]);
    });
    const std::vector<ReferenceRowResult> scores = reference_.Score(rows);
    report_.totals.scored_row_count += scores.size();
    auto score = scores.begin();
    for (const auto& [group_index, range] : chunks) {
      GroupResult& result = results[group_index];
      for (uint64_t offset = 0; offset < range.row_count; ++offset, ++score) {
        result.checksum +=
            HashScore(range.first_row + offset, score->logit, ComputeScore(score->logit));
        result.is_over_work_limit |= score->is_over_work_limit;
      }
    }
  }

  void CheckTrainingScores(BatchRef batch, const ReferenceBatchResult& result) {
    const history::TrainingAttempt& acknowledgement = *FindAcknowledgement(batch);
    if (!result.is_rejected && !acknowledgement.has_score_checksum()) return;
    uint64_t checksum = 0;
    for (size_t index = 0; index < result.rows.size(); ++index) {
      checksum +=
          HashTrainingScore(batch->first_row() + index, ComputeScore(result.rows[index].logit));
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
  ThreadPool thread_pool_;
  Reference reference_;
  std::unique_ptr<Network> baseline_network_;
  Reference baseline_;
};

}  // namespace

void ReplayTimeline(const Timeline& timeline, const Network& network, const ReplayOptions& options,
                    VerificationReport& report) {
  uint64_t training_row_count = 0;
  uint64_t scored_row_count = 0;
  for (const auto& [version, records] : timeline.versions) {
    training_row_count += records.batch_row_count;
    (options.score_sample.Includes(version) ? scored_row_count
                                            : report.totals.skipped_score_row_count) +=
        records.scored_row_count;
  }
  Replayer replayer(timeline, network, options, report);
  const ReplayTotals& totals = report.totals;
  const auto report_progress = [&] {
    if (!options.report_progress) return;
    options.report_progress(totals.trained_row_count + totals.scored_row_count,
                            training_row_count + scored_row_count);
  };
  report_progress();
  // Empty steps change nothing, so they are skipped.
  for (const auto& [version, records] : timeline.versions) {
    if (!records.batches.empty()) {
      const uint64_t end_row = totals.trained_row_count + records.batch_row_count;
      replayer.ApplyStep(records.batches, 4 * end_row > 3 * training_row_count);
    }
    if (options.score_sample.Includes(version)) replayer.CheckScores(records.scores);
    for (const SampleRef sample : records.samples) replayer.CheckDigest(sample);
    report_progress();
  }
}

}  // namespace neurocut
