#include "tools/verify/timeline.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

namespace neurocut::tools {
namespace {

constexpr uint64_t kMaxScoredRowsPerVersion = 1 << 26;

// The records of one (producer id, sequence): several if more than one process sent it.
using BatchRecords = std::vector<BatchRef>;

std::vector<BatchRecords> GroupBatchesById(std::span<const NamedHistory> histories) {
  std::vector<BatchRecords> groups;
  absl::flat_hash_map<std::pair<std::string_view, uint64_t>, size_t> group_indices;
  for (const NamedHistory& source : histories) {
    for (const history::TrainingBatch& batch : source.content.batches()) {
      if (batch.attempts().empty()) continue;
      const std::string_view producer_id = source.content.producer_ids(batch.producer_index());
      const auto [entry, is_new] =
          group_indices.try_emplace({producer_id, batch.sequence()}, groups.size());
      if (is_new) groups.emplace_back();
      groups[entry->second].push_back({&source, &batch});
    }
  }
  return groups;
}

// The first record that has the original acknowledgement, or else the first that has any.
std::optional<BatchRef> FindAppliedRecord(const BatchRecords& records) {
  std::optional<BatchRef> applied;
  for (const BatchRef record : records) {
    const history::TrainingAttempt* acknowledgement = FindAcknowledgement(record);
    if (acknowledgement == nullptr) continue;
    if (!acknowledgement->duplicate()) return record;
    if (!applied) applied = record;
  }
  return applied;
}

bool HasUnknownOutcome(BatchRef record) {
  return std::ranges::any_of(record->attempts(), [](const history::TrainingAttempt& attempt) {
    return attempt.http_status() != 200 && !IsRefused(attempt);
  });
}

bool HasSameContent(const Timeline& timeline, BatchRef left, BatchRef right) {
  if (left.record == right.record) return true;
  const model::LabelledRows left_rows = GetBatchRows(timeline, left);
  const model::LabelledRows right_rows = GetBatchRows(timeline, right);
  return left_rows.rows == right_rows.rows && left_rows.labels == right_rows.labels &&
         left_rows.weights == right_rows.weights;
}

// Returns an empty string if the replies are consistent with one application of `applied`.
std::string FindExactlyOnceViolation(const Timeline& timeline, const BatchRecords& records,
                                     BatchRef applied, Version initial_version) {
  const uint64_t applied_version = FindAcknowledgement(applied)->applied_version();
  if (Version(applied_version) <= initial_version) {
    return fmt::format("has applied_version {}, but the model starts at version {}",
                       applied_version, initial_version.value());
  }
  size_t original_count = 0;
  for (const BatchRef record : records) {
    for (const history::TrainingAttempt& attempt : record->attempts()) {
      if (attempt.http_status() != 200) continue;
      if (attempt.applied_version() != applied_version) {
        return fmt::format("was acknowledged with applied_version {} and, in {}, with {}",
                           applied_version, record.source->name, attempt.applied_version());
      }
      if (attempt.version() < applied_version) {
        return fmt::format("was acknowledged with version {}, which is below applied_version {}",
                           attempt.version(), applied_version);
      }
      if (!HasSameContent(timeline, applied, record)) {
        return fmt::format("was also acknowledged for other rows, in {}", record.source->name);
      }
      original_count += attempt.duplicate() ? 0 : 1;
    }
  }
  if (original_count > 1) {
    return fmt::format("was acknowledged {} times with duplicate = false", original_count);
  }
  if (original_count == 0 && std::ranges::none_of(records, HasUnknownOutcome)) {
    return "was acknowledged as a duplicate, but every earlier request of it in the histories, if "
           "any, was refused";
  }
  return {};
}

void AddBatches(std::span<const NamedHistory> histories, Version initial_version,
                Timeline& timeline, VerificationReport& report) {
  for (const BatchRecords& records : GroupBatchesById(histories)) {
    const std::optional<BatchRef> applied = FindAppliedRecord(records);
    report.resolved_batches.Expect(
        applied || std::ranges::none_of(records, HasUnknownOutcome), [&] {
          return DescribeRequest(records.front()) +
                 " has an unknown outcome and no acknowledgement; the replay leaves it out";
        });
    if (!applied) continue;
    const std::string violation =
        FindExactlyOnceViolation(timeline, records, *applied, initial_version);
    report.exactly_once.Expect(violation.empty(),
                               [&] { return DescribeRequest(*applied) + " " + violation; });
    VersionRecords& step =
        timeline.versions[Version(FindAcknowledgement(*applied)->applied_version())];
    step.batches.push_back(*applied);
    step.batch_row_count += (*applied)->row_count();
  }
}

Status AddScoresAndSamples(const NamedHistory& source, Timeline& timeline) {
  for (const history::ScoredVersion& scores : source.content.scored_versions()) {
    VersionRecords& records = timeline.versions[Version(scores.version())];
    records.scores.push_back({&source, &scores});
    for (const RowRange& range : DecodeRowRanges(scores)) {
      if (range.row_count > kMaxScoredRowsPerVersion - records.scored_row_count) {
        return MakeError(StatusCode::kOutOfRange, "{}: version {} has more than {} scored rows",
                         source.name, scores.version(), kMaxScoredRowsPerVersion);
      }
      records.scored_row_count += range.row_count;
    }
  }
  for (const history::StatusSample& sample : source.content.status_samples()) {
    timeline.versions[Version(sample.version())].samples.push_back({&source, &sample});
  }
  return OkStatus();
}

Status CheckBatchSizes(const NamedHistory& source) {
  for (const history::TrainingBatch& batch : source.content.batches()) {
    if (batch.row_count() <= model::kMaxRowsPerRequest) continue;
    return MakeError(StatusCode::kOutOfRange, "{} has {} rows; the limit is {}",
                     DescribeRequest(BatchRef{&source, &batch}), batch.row_count(),
                     model::kMaxRowsPerRequest);
  }
  return OkStatus();
}

void CheckAppliedRows(const Timeline& timeline, uint64_t initial_row_count,
                      VerificationReport& report) {
  uint64_t row_count = initial_row_count;
  std::optional<BatchRef> unsampled_batch;  // The first batch after the newest sample.
  for (const auto& [version, records] : timeline.versions) {
    row_count += records.batch_row_count;
    if (!unsampled_batch && !records.batches.empty()) unsampled_batch = records.batches.front();
    for (const SampleRef sample : records.samples) {
      const auto describe_mismatch = [&](std::string_view cause) {
        return fmt::format("{} has applied_rows {}, but the acknowledged batches have {} rows: {}",
                           DescribeRequest(sample), sample->applied_rows(), row_count, cause);
      };
      if (report.initial_state.case_count == 0) {
        report.initial_state.Expect(sample->applied_rows() <= row_count, [&] {
          return describe_mismatch(
              "the histories do not start at the cluster's initial version, so they cannot be "
              "replayed. Pass the history of every run since the cluster was created");
        });
        if (report.initial_state.failure_count > 0) return;
      }
      report.applied_rows.Expect(sample->applied_rows() == row_count, [&] {
        return describe_mismatch(
            sample->applied_rows() < row_count
                ? "an acknowledged batch is lost"
                : "a batch was applied twice or without an acknowledgement, or the history of "
                  "another client is missing");
      });
      unsampled_batch.reset();
    }
  }
  report.final_digest.Expect(report.applied_rows.case_count > 0 && !unsampled_batch, [&] {
    return unsampled_batch
               ? "no status has a version that includes " + DescribeRequest(*unsampled_batch)
               : "the histories have no status sample";
  });
}

Status AddAdminActions(const NamedHistory& source, Timeline& timeline) {
  for (const std::string& bytes : source.content.admin_actions()) {
    wire::AdminAction action;
    if (!action.ParseFromString(bytes) || action.request().version() >= action.version()) {
      return MakeError(StatusCode::kDataLoss, "{} has a malformed admin action", source.name);
    }
    timeline.admin_actions[Version(action.version())] = action.request();
  }
  return OkStatus();
}

void CheckPauses(const Timeline& timeline, VerificationReport& report) {
  if (timeline.admin_actions.empty()) return;
  std::set<std::string> paused_ids;  // The empty id stands for all.
  auto action = timeline.admin_actions.begin();
  for (const auto& [version, records] : timeline.versions) {
    for (; action != timeline.admin_actions.end() && action->first <= version; ++action) {
      const wire::AdminRequest& request = action->second;
      if (request.kind() == wire::AdminRequest::PAUSE) paused_ids.insert(request.producer_id());
      if (request.kind() == wire::AdminRequest::RESUME) paused_ids.erase(request.producer_id());
    }
    for (const BatchRef batch : records.batches) {
      const std::string& id = batch.source->content.producer_ids(batch->producer_index());
      report.pauses.Expect(!paused_ids.contains("") && !paused_ids.contains(id), [&] {
        return DescribeRequest(batch) + " was applied while its producer was paused";
      });
    }
  }
}

}  // namespace

model::LabelledRows GetBatchRows(const Timeline& timeline, BatchRef batch) {
  model::LabelledRows rows;
  timeline.rows.at(batch.source)
      .AppendLabelledRows(batch->stream_index(), {batch->first_row(), batch->row_count()}, rows);
  return rows;
}

void RemoveRecords(std::span<const NamedHistory> histories, Timeline& timeline) {
  std::set<const NamedHistory*> sources;
  for (const NamedHistory& source : histories) sources.insert(&source);
  const auto is_removed = [&](const auto& record) { return sources.contains(record.source); };
  for (auto& [version, records] : timeline.versions) {
    for (const BatchRef batch : records.batches) {
      if (is_removed(batch)) timeline.removed_batches[version].push_back(batch);
    }
    std::erase_if(records.batches, is_removed);
    std::erase_if(records.scores, is_removed);
    std::erase_if(records.samples, is_removed);
    records.batch_row_count = records.scored_row_count = 0;
    for (const BatchRef batch : records.batches) records.batch_row_count += batch->row_count();
    for (const ScoresRef scores : records.scores) {
      for (const RowRange& range : DecodeRowRanges(*scores.record)) {
        records.scored_row_count += range.row_count;
      }
    }
  }
  std::erase_if(timeline.versions, [](const auto& entry) {
    const VersionRecords& records = entry.second;
    return records.batches.empty() && records.scores.empty() && records.samples.empty();
  });
}

StatusOr<Timeline> BuildTimeline(std::span<const NamedHistory> histories,
                                 const model::ModelSettings& settings, VerificationReport& report) {
  Timeline timeline;
  for (const NamedHistory& source : histories) {
    StatusOr<HistoryRows> rows = HistoryRows::Create(source.content, settings);
    if (!rows.ok()) return AddContext(rows.status(), source.name);
    timeline.rows.emplace(&source, *std::move(rows));
    RETURN_IF_ERROR(CheckBatchSizes(source));
    RETURN_IF_ERROR(AddAdminActions(source, timeline));
    RETURN_IF_ERROR(AddScoresAndSamples(source, timeline));
  }
  if (!timeline.versions.empty() && timeline.versions.begin()->first < settings.initial_version) {
    const VersionRecords& records = timeline.versions.begin()->second;
    report.version_order.Expect(false, [&] {
      return fmt::format("the model starts at version {}, after {}",
                         settings.initial_version.value(),
                         records.samples.empty() ? DescribeRequest(records.scores.front())
                                                 : DescribeRequest(records.samples.front()));
    });
  }
  AddBatches(histories, settings.initial_version, timeline, report);
  for (const auto& [version, records] : timeline.versions) {
    if (records.batch_row_count <= model::kMaxRowsPerStep) continue;
    return MakeError(StatusCode::kOutOfRange, "step {} has {} acknowledged rows; the limit is {}",
                     version.value(), records.batch_row_count, model::kMaxRowsPerStep);
  }
  CheckPauses(timeline, report);
  CheckAppliedRows(timeline, settings.initial_applied_rows, report);
  return timeline;
}

}  // namespace neurocut::tools
