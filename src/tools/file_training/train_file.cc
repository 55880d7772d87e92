#include "tools/file_training/train_file.h"

#include <algorithm>
#include <cmath>
#include <filesystem>

#include "api/http/json_text.h"
#include "tools/file_training/part_sender.h"
#include "tools/file_training/released_prefix.h"
#include "tools/file_training/sampled_keys.h"
#include "tools/file_training/train_checks.h"

namespace neurocut::tools {
namespace {

constexpr uint64_t kMaxDefaultStepRows = 10'000;
// Each conflict means that another run has started a part.
constexpr int kMaxConflictCount = 100;

// Returns 0 for anything but a regular file.
uint64_t GetInputSize(const std::string& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  return error || path == "-" ? 0 : size;
}

StatusOr<RequestRowReader> OpenInput(const ModelDescription& model,
                                     const TrainFileOptions& options) {
  TableOptions table = options.table;
  table.keeps_other_cells = true;
  return RequestRowReader::Open(options.path, model, table);
}

// The first tag stands for the next part, whose row count is unknown.
std::vector<uint64_t> ListPartTags(const KnownParts& known) {
  std::vector<uint64_t> tags = {ComputePartTag(known.unused_producer_id, /*row_count=*/0)};
  for (const FilePart& part : known.parts) {
    tags.push_back(ComputePartTag(part.producer_id, part.rows.size()));
  }
  return tags;
}

// Returns all rows of `spool` that have the fields of one of `rows`.
std::vector<RowInterval> ListRowsWithEqualFields(const RowSpool& spool,
                                                 std::span<const RowInterval> rows) {
  const std::span<const RowSpool::RowKeys> keys = spool.row_keys();
  std::vector<uint64_t> field_keys;
  for (const RowInterval& interval : rows) {
    for (const auto& row_keys : keys.subspan(interval.begin, interval.size()))
      field_keys.push_back(row_keys.fields);
  }
  std::ranges::sort(field_keys);
  std::vector<RowInterval> equal_rows;
  for (uint64_t index = 0; index < keys.size(); ++index) {
    if (std::ranges::binary_search(field_keys, keys[index].fields))
      equal_rows.push_back({index, index + 1});
  }
  return MergeIntervals(std::move(equal_rows));
}

class Trainer {
 public:
  Trainer(BlockingClient& client, const ModelDescription& model, const TrainFileOptions& options,
          RowSpool& spool, std::string_view request_key)
      : client_(client),
        model_(model),
        options_(options),
        spool_(spool),
        request_key_(request_key),
        anchors_(spool.row_hashes()),
        row_keys_(spool, anchors_),
        summary_{.row_count = spool.row_count(), .positive_count = spool.positive_count()},
        sender_(client, spool, row_keys_, options, request_key, summary_) {}

  // Whether Run has failed because another run sent some of the rows. No request is outstanding.
  bool has_overlap() const { return has_overlap_; }

  StatusOr<TrainSummary> Run() {
    StatusOr<KnownParts> known =
        FindKnownParts(client_, spool_, model_, options_.producer_id, anchors_.has_windows());
    // Only a part that has the same last row shows that this row is complete.
    if (known.ok() ? known->GetEndRowIndex() < spool_.row_count()
                   : absl::IsAlreadyExists(known.status())) {
      RETURN_IF_ERROR(CheckLastLine(spool_));
    }
    ASSIGN_OR_RETURN(known_, std::move(known));
    ResolveUnknownVersions(known_, options_.assumes_no_rollback);
    initial_end_row_index_ = known_.GetEndRowIndex();
    const bool compares_row_keys = !known_.name || IsRemainder(known_);
    if (compares_row_keys) {
      const std::string& id =
          known_.parts.empty() ? known_.unused_producer_id : known_.parts[0].producer_id;
      ASSIGN_OR_RETURN(const ProducerDescription producer, FetchProducer(client_, id));
      sender_.set_searched_version(producer.version);
    }
    RETURN_IF_ERROR(CheckRelearnedRows());
    RETURN_IF_ERROR(CheckKnownParts(spool_, known_));
    if (!options_.assumes_no_rollback) RETURN_IF_ERROR(CheckRollbacksAreRecorded(spool_, known_));
    RETURN_IF_ERROR(ReportUncomparedColumns());
    const std::vector<RowInterval> unsent_rows = ListUnsentRows();
    if (Status refusal = CheckUnsentRows(unsent_rows); !refusal.ok()) {
      // The advice leads to another file, whose run cannot report this one's duplicates.
      if (!absl::IsAlreadyExists(refusal)) return refusal;
      RETURN_IF_ERROR(AddContext(CheckConcurrentRuns(unsent_rows),
                                 fmt::format("{}. Among the applied rows", GetMessage(refusal))));
      return refusal;
    }
    if (compares_row_keys) RETURN_IF_ERROR(CheckUnsentSampledRows());
    for (int conflict_count = 0; known_.GetEndRowIndex() < spool_.row_count();) {
      RETURN_IF_ERROR(CheckKnownParts(spool_, known_));
      ASSIGN_OR_RETURN(const bool is_sent, SendNextPart());
      if (!is_sent && ++conflict_count == kMaxConflictCount) {
        return MakeError(StatusCode::kAlreadyExists, "{} first batches conflicted with other runs",
                         conflict_count);
      }
      RETURN_IF_ERROR(ExtendKnownParts(client_, spool_, anchors_.has_windows(), known_));
    }
    RETURN_IF_ERROR(CheckKnownParts(spool_, known_));
    RETURN_IF_ERROR(SendKnownParts());
    // A rollback may have happened during this run.
    for (FilePart& part : known_.parts) {
      ASSIGN_OR_RETURN(part.producer, FetchProducer(client_, part.producer_id));
    }
    ResolveUnknownVersions(known_, options_.assumes_no_rollback);
    RETURN_IF_ERROR(CheckKnownParts(spool_, known_));
    RETURN_IF_ERROR(sender_.CheckRefusedBatches(AdviseRemainderId(known_)));
    const Status status = compares_row_keys ? CheckConcurrentRuns(unsent_rows) : OkStatus();
    if (absl::IsAlreadyExists(status)) {
      return MakeError(status.code(), "all rows are applied, but {}", GetMessage(status));
    }
    RETURN_IF_ERROR(status);
    summary_.producer_id = known_.name.value_or(known_.parts.back().producer_id);
    return std::move(summary_);
  }

  // Most refusals of Run list rows with a changed field as new. Adds a warning if there are some.
  Status AppendChangedRowWarning(const Status& error) {
    if (!absl::IsAlreadyExists(error) || has_reported_changed_rows_) return error;
    const Status status = CheckSampledRows(client_, spool_, {0, spool_.row_count()});
    if (!absl::IsAlreadyExists(status)) return error;
    return MakeError(error.code(), "{}. But any listed lines may include trained rows: {}",
                     GetMessage(error), GetMessage(status));
  }

 private:
  std::vector<RowInterval> ListUnsentRows() const {
    std::vector<RowInterval> applied_rows;
    for (const FilePart& part : known_.parts) {
      std::ranges::copy(part.ListAppliedRows(), std::back_inserter(applied_rows));
    }
    return SubtractIntervals({{0, spool_.row_count()}}, std::move(applied_rows));
  }

  StatusOr<RowMatches> MatchRowsOfOtherFiles(const KnownParts& known,
                                             std::vector<RowInterval> rows) {
    return row_keys_.MatchRows(client_, std::move(rows), {.own_tags = ListPartTags(known)});
  }

  // Compares the rows after `known` with those of all earlier runs.
  StatusOr<RowMatches> MatchNewRows(const KnownParts& known) {
    ASSIGN_OR_RETURN(RowMatches matches,
                     MatchRowsOfOtherFiles(known, {{known.GetEndRowIndex(), spool_.row_count()}}));
    if (!known.name || IsRemainder(known)) row_keys_.MatchOwnRows(known.GetEndRowIndex(), matches);
    return matches;
  }

  Status CheckUnsentRows(const std::vector<RowInterval>& unsent_rows) {
    if (IsRemainder(known_)) {
      ASSIGN_OR_RETURN(const RowMatches matches, MatchRowsOfOtherFiles(known_, unsent_rows));
      return CheckResumedRows(spool_, known_, unsent_rows, matches);
    }
    const bool is_interrupted =
        !unsent_rows.empty() && unsent_rows[0].begin < known_.GetEndRowIndex();
    return is_interrupted && !known_.name ? CheckInterruptedParts(unsent_rows) : OkStatus();
  }

  // The rows that an interrupted run has not sent have no keys, so another file may have had them.
  Status CheckInterruptedParts(const std::vector<RowInterval>& unsent_rows) {
    const RowInterval new_rows = {known_.GetEndRowIndex(), spool_.row_count()};
    ASSIGN_OR_RETURN(RowMatches matches,
                     MatchRowsOfOtherFiles(known_, SubtractIntervals(unsent_rows, {new_rows})));
    if (matches.repeated_rows.empty() && matches.ambiguous_rows.empty()) return OkStatus();
    ASSIGN_OR_RETURN(const RowMatches new_matches, MatchNewRows(known_));
    std::ranges::copy(new_matches.repeated_rows, std::back_inserter(matches.repeated_rows));
    std::ranges::copy(new_matches.uncertain_rows, std::back_inserter(matches.uncertain_rows));
    std::ranges::copy(new_matches.equal_rows, std::back_inserter(matches.equal_rows));
    return CheckResumedRows(spool_, known_, unsent_rows, matches);
  }

  // Concurrent runs exclude each other only if their overlap has an anchor, or its rows have ids.
  // An earlier run may have been killed before this check, so it covers whole parts. `unsent_rows`
  // are those at the start of this run.
  Status CheckConcurrentRuns(const std::vector<RowInterval>& unsent_rows) {
    const std::vector<uint64_t> own_tags = ListPartTags(known_);
    for (const FilePart& part : known_.parts) {
      const bool was_complete =
          CountRows(SubtractIntervals({part.rows}, unsent_rows)) == part.rows.size();
      RowSearch search = {.own_tags = own_tags};
      const uint64_t tag = ComputePartTag(part.producer_id, part.rows.size());
      if (was_complete) {
        ASSIGN_OR_RETURN(const bool can_repeat_search, CanRepeatSearch(part));
        if (!can_repeat_search) continue;
        search.newest_tag = tag;
      } else if (!spool_.has_row_ids()) {
        search.excluded_tag = tag;
      } else {
        search.sent_tag = tag;
      }
      ASSIGN_OR_RETURN(const RowMatches matches, MatchAppliedRows(part, search));
      Status status = CheckAppliedRows(spool_, matches);
      if (absl::IsAlreadyExists(status) && was_complete && part.rows.end < spool_.row_count()) {
        status = CheckPartWithoutLaterRows(part, search);
      }
      RETURN_IF_ERROR(status);
    }
    return OkStatus();
  }

  // Appended rows change the rules and their limits, so this reads the file again up to the end of
  // `part`. It succeeds if the input is a pipe, or those rows have changed.
  Status CheckPartWithoutLaterRows(const FilePart& part, const RowSearch& search) {
    if (GetInputSize(options_.path) == 0) return OkStatus();
    ASSIGN_OR_RETURN(RequestRowReader reader, OpenInput(model_, options_));
    ASSIGN_OR_RETURN(RowSpool spool, RowSpool::Create(reader, part.rows.end));
    constexpr auto kKey = &RowSpool::RowKeys::columns;
    if (!std::ranges::equal(spool.row_keys(), spool_.row_keys().first(part.rows.end), {}, kKey,
                            kKey)) {
      return OkStatus();
    }
    Trainer trainer(client_, model_, options_, spool, request_key_);
    ASSIGN_OR_RETURN(const RowMatches matches, trainer.MatchAppliedRows(part, search));
    return CheckAppliedRows(spool, matches);
  }

  // Whether a search for the rows of `part`, which is complete, can differ from the one before its
  // first batch only by the rows of concurrent runs.
  StatusOr<bool> CanRepeatSearch(const FilePart& part) {
    // The run that started the next part has searched for this one.
    if (part.rows.end < initial_end_row_index_) return false;
    // Removed columns change the rules and their limits.
    const std::optional<PartMetadata> stored = PartMetadata::Parse(part.producer.metadata);
    if (!stored) return false;
    ASSIGN_OR_RETURN(const RowSpool::Prefix prefix, spool_.ReadPrefix(part.rows.end));
    if (prefix.other_columns.values != stored->other_columns.values) return false;
    // Its own keys must hide those of later runs.
    return HasAllRowKeys(client_, part.producer_id);
  }

  StatusOr<RowMatches> MatchAppliedRows(const FilePart& part, RowSearch search) {
    auto ignored_rows = SubtractIntervals({part.rows}, part.ListAppliedRows());
    if (!ignored_rows.empty()) {
      // An overlap with only the unapplied rows explains each match of a row that equals one.
      ASSIGN_OR_RETURN(const RowMatches matches,
                       row_keys_.MatchRows(client_, part.ListAppliedRows(), search));
      if (matches.repeated_rows.empty() && matches.ambiguous_rows.empty()) {
        ignored_rows = ListRowsWithEqualFields(spool_, ignored_rows);
      }
    }
    std::vector<uint64_t>& own_tags = search.own_tags;
    while (true) {
      ASSIGN_OR_RETURN(RowMatches matches, row_keys_.MatchRows(client_, {part.rows}, search));
      matches.repeated_rows = SubtractIntervals(matches.repeated_rows, ignored_rows);
      matches.ambiguous_rows = SubtractIntervals(matches.ambiguous_rows, ignored_rows);
      if (matches.repeated_rows.empty() && matches.ambiguous_rows.empty()) return matches;
      // A run of a longer copy may have added parts to this file.
      ASSIGN_OR_RETURN(const auto successor_tags, FetchSuccessorTags(client_, own_tags.back()));
      const auto is_own_tag = [&](uint64_t tag) { return std::ranges::count(own_tags, tag) > 0; };
      if (std::ranges::all_of(successor_tags, is_own_tag)) return matches;
      std::ranges::copy(successor_tags, std::back_inserter(own_tags));
    }
  }

  // The advice for undone rows must not be given again once it has been followed.
  Status CheckRelearnedRows() {
    const auto undone_part = std::ranges::find_if(known_.parts, [](const FilePart& part) {
      return part.producer.undone_batches == ProducerDescription::UndoneBatches::kAll;
    });
    if (undone_part == known_.parts.end()) return OkStatus();
    const KnownParts intact{.name = known_.name, .parts = {known_.parts.begin(), undone_part}};
    RETURN_IF_ERROR(CheckKnownParts(spool_, intact));
    ASSIGN_OR_RETURN(std::vector<Overlap> overlaps, anchors_.FindOverlaps(client_, intact.parts));
    std::erase_if(overlaps, [this](const Overlap& overlap) {
      return overlap.is_undone ||
             std::ranges::count(known_.parts, overlap.producer_id, &FilePart::producer_id) > 0;
    });
    ASSIGN_OR_RETURN(const RowMatches matches, MatchNewRows(intact));
    if (overlaps.empty() && matches.repeated_rows.empty()) return OkStatus();
    for (const FilePart& part : std::span(undone_part, known_.parts.end())) {
      overlaps.push_back({part.producer_id, part.rows, part.rows});
    }
    return CheckOverlaps(client_, spool_, intact, std::move(overlaps), matches);
  }

  Status SendKnownParts() {
    for (; sent_part_count_ < known_.parts.size(); ++sent_part_count_) {
      RETURN_IF_ERROR(sender_.SendKnownPart(known_.parts[sent_part_count_]));
    }
    return OkStatus();
  }

  // Checks all new rows, completes the known parts, and sends a new one. Returns false if another
  // run came first.
  StatusOr<bool> SendNextPart() {
    const RowInterval new_rows = {known_.GetEndRowIndex(), spool_.row_count()};
    FilePart part = {known_.unused_producer_id, new_rows,
                     options_.table.row_order == RowOrder::kShuffled};
    if (!known_.parts.empty()) part.previous_part_tag = ListPartTags(known_).back();
    // An anchor that is stored after this makes the first batch fail, and the search finds the
    // rest.
    ASSIGN_OR_RETURN(std::vector<Anchor> anchors,
                     anchors_.ListUnusedAnchors(client_, part.producer_id, part.rows));
    if (const auto anchor = MakeSuccessorAnchor(known_, part)) anchors.push_back(*anchor);
    ASSIGN_OR_RETURN(const auto prefix_anchor, MakeReleasedPrefixAnchor(client_, known_, part));
    if (prefix_anchor) anchors.push_back(*prefix_anchor);
    RETURN_IF_ERROR(CheckRowsAreNew());
    if (part.is_shuffled) RETURN_IF_ERROR(CheckShuffledRows(spool_, new_rows));
    if (!options_.merges_spellings) RETURN_IF_ERROR(CheckSpellings(spool_, new_rows));
    RETURN_IF_ERROR(CheckBatchSizes(spool_, part, sender_.ChooseBatchRows(part)));
    // This counts as score traffic, so it is done only for a limit that ordinary rows may reach.
    if (model_.max_visits_per_row < model::ModelSettings().max_visits_per_row) {
      RETURN_IF_ERROR(CheckWorkLimit(client_, spool_, new_rows, request_key_));
    }
    ReportNewPart(part);
    RETURN_IF_ERROR(SendKnownParts());
    ASSIGN_OR_RETURN(const bool is_sent, sender_.SendNewPart(part, anchors));
    if (!is_sent) return false;
    known_.parts.push_back(std::move(part));
    ++sent_part_count_;
    return true;
  }

  Status CheckUnsentSampledRows() {
    const std::vector<RowInterval> unsent_rows =
        SubtractIntervals(ListUnsentRows(), {{known_.GetEndRowIndex(), spool_.row_count()}});
    if (unsent_rows.empty()) return OkStatus();
    // The applied rows between them have their own fields, and so never count as changed.
    const Status status =
        CheckSampledRows(client_, spool_, {unsent_rows.front().begin, unsent_rows.back().end});
    if (status.ok()) return OkStatus();
    has_reported_changed_rows_ = true;
    ASSIGN_OR_RETURN(const std::string lines, spool_.FormatLines(unsent_rows));
    return AddContext(status, fmt::format("an interrupted run did not send {}. Of those", lines));
  }

  Status CheckRowsAreNew() {
    std::vector<Overlap> overlaps;
    RowMatches matches;
    if (!known_.name || known_.different_part) {
      ASSIGN_OR_RETURN(overlaps, anchors_.FindOverlaps(client_, known_.parts));
      ASSIGN_OR_RETURN(matches, MatchNewRows(known_));
    } else if (IsRemainder(known_)) {
      // Run has compared them with other files.
      row_keys_.MatchOwnRows(known_.GetEndRowIndex(), matches);
    }
    if (!overlaps.empty() || !matches.repeated_rows.empty()) {
      // If another run has just started the same part, the first batch fails and the search
      // resumes.
      ASSIGN_OR_RETURN(const auto producer, FetchProducer(client_, known_.unused_producer_id));
      if (producer.is_used()) return OkStatus();
    }
    // Anchors outlast a first batch that the cluster has had to omit.
    std::erase_if(overlaps, [this](const Overlap& overlap) {
      return overlap.producer_id == known_.unused_producer_id;
    });
    Status status = CheckOverlaps(client_, spool_, known_, std::move(overlaps), matches);
    if (status.ok()) status = CheckAmbiguousRows(spool_, known_, ListUnsentRows(), matches);
    if (status.ok() && (!known_.name || IsRemainder(known_))) {
      status = CheckSampledRows(client_, spool_, {known_.GetEndRowIndex(), spool_.row_count()});
      has_reported_changed_rows_ = !status.ok();
    }
    has_overlap_ = absl::IsAlreadyExists(status);
    return status;
  }

  // A part of this release has the hash of the other columns of all rows before it too.
  Status ReportUncomparedColumns() {
    if (known_.parts.empty() || PartMetadata::Parse(known_.parts.back().producer.metadata)) {
      return OkStatus();
    }
    ASSIGN_OR_RETURN(const RowSpool::Prefix prefix, spool_.ReadPrefix(known_.GetEndRowIndex()));
    if (prefix.other_columns.has_values == 0) return OkStatus();
    options_.on_note(fmt::format(
        "Rows 1 to {} have the fields and labels of a file of an earlier release, which did not "
        "record other columns such as ids; if they are new events, give a new --producer-id",
        known_.GetEndRowIndex()));
    return OkStatus();
  }

  void ReportNewPart(const FilePart& part) const {
    if (part.rows.begin > 0 && sent_part_count_ == 0) {
      options_.on_note(
          fmt::format("Rows 1 to {} equal an earlier file, and are learned only once; if they are "
                      "new events, train them as a separate file with its own --producer-id",
                      part.rows.begin));
    }
  }

  BlockingClient& client_;
  const ModelDescription& model_;
  const TrainFileOptions& options_;
  RowSpool& spool_;
  std::string_view request_key_;
  FileAnchors anchors_;
  FileRowKeys row_keys_;
  TrainSummary summary_;
  PartSender sender_;
  KnownParts known_;
  uint64_t initial_end_row_index_ = 0;  // Of known_, before this run's first batch.
  size_t sent_part_count_ = 0;          // The first ones of known_.parts.
  bool has_overlap_ = false;
  bool has_reported_changed_rows_ = false;
};

StatusOr<RowSpool> ReadValidRows(RequestRowReader& reader, const TrainFileOptions& options) {
  ASSIGN_OR_RETURN(RowSpool spool, RowSpool::Create(reader));
  RETURN_IF_ERROR(reader.ReportOmissions(options.on_note));
  if (spool.row_count() == 0)
    return MakeError(StatusCode::kInvalidArgument, "the file has no rows");
  if (options.table.positive_value && spool.positive_count() == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "no row has the label {}; check --positive, or write the labels as 0 if all "
                     "rows are negative",
                     api::QuoteExcerpt(*options.table.positive_value));
  }
  return spool;
}

}  // namespace

uint64_t ChooseStepRows(uint64_t row_count) {
  const auto step_rows = static_cast<uint64_t>(0.5 * std::sqrt(row_count));
  return std::clamp<uint64_t>(step_rows - step_rows % kDefaultBatchRows, kDefaultBatchRows,
                              kMaxDefaultStepRows);
}

StatusOr<TrainSummary> TrainFile(BlockingClient& client, const ModelDescription& model,
                                 const TrainFileOptions& options) {
  if (options.table.label_column.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the label column's name is empty");
  }
  // A file that grows all the time must still get its refusal.
  constexpr int kMaxReadCount = 3;
  for (int read_count = 1;; ++read_count) {
    const uint64_t input_size = GetInputSize(options.path);
    ASSIGN_OR_RETURN(RequestRowReader reader, OpenInput(model, options));
    ASSIGN_OR_RETURN(RowSpool spool, ReadValidRows(reader, options));
    Trainer trainer(client, model, options, spool, reader.request_key());
    StatusOr<TrainSummary> summary = trainer.Run();
    if (!trainer.has_overlap() || read_count == kMaxReadCount ||
        GetInputSize(options.path) <= input_size) {
      if (!summary.ok()) return trainer.AppendChangedRowWarning(summary.status());
      return summary;
    }
    options.on_note("Reading the file again, because it has grown and another run has its rows");
  }
}

}  // namespace neurocut::tools
