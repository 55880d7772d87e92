#include "tools/file_training/train_checks.h"

#include <algorithm>
#include <ranges>

#include "api/http/json_text.h"
#include "api/limits.h"
#include "runtime/producer_metadata.h"
#include "tools/file_training/released_prefix.h"
#include "tools/tables/label_order.h"
#include "tools/tables/spelling_counter.h"

namespace neurocut::tools {
namespace {

using enum ProducerDescription::UndoneBatches;

constexpr std::string_view kRemainderIdPrefix = "remainder:";

bool HasUnknownReleasedVersions(const FilePart& part) {
  return part.producer.has_unknown_versions && !PartMetadata::Parse(part.producer.metadata);
}

// Returns advice if the model has some rows of `part`, but perhaps not all.
std::optional<std::string> ExplainMissingRows(const FilePart& part) {
  if (part.producer_id.empty()) {
    return "That run had a --producer-id. If it has not finished or was rolled back, the model "
           "lacks some of them.";
  }
  const std::string name = api::QuoteExcerpt(part.producer_id);
  if (part.producer.undone_batches != kNone) {
    return fmt::format(
        "A rollback has undone some rows of its producer {}. Roll back to a snapshot from before "
        "that run, and run this command again for advice.",
        name);
  }
  if (part.producer.is_used() && part.IsComplete()) return std::nullopt;
  return fmt::format(
      "Its producer {} has not applied all its {} rows, so first finish that run with its own "
      "file.",
      name, part.rows.size());
}

// Returns those of `repeated_rows` that may be new events: they have a value in a column that is no
// field, and no stored row equals them in all columns.
std::vector<RowInterval> SelectUnconfirmedRows(const RowSpool& spool,
                                               const std::vector<RowInterval>& repeated_rows,
                                               const RowMatches& matches) {
  std::vector<RowInterval> rows;
  for (const RowInterval& interval : SubtractIntervals(repeated_rows, matches.equal_rows)) {
    for (uint64_t index = interval.begin; index < interval.end; ++index) {
      const RowSpool::RowKeys& keys = spool.row_keys()[index];
      if (keys.columns != keys.fields) rows.push_back({index, index + 1});
    }
  }
  return MergeIntervals(std::move(rows));
}

std::string AdviseUnclassifiedRows() {
  return fmt::format(
      "Copy those that are new events, if any, to a separate file, and train it with a new "
      "--producer-id that does not start with \"{}\"",
      kRemainderIdPrefix);
}

// Returns the lines of the confirmed `repeated_rows` with `cause`, and advice for the others.
StatusOr<std::string> DescribeRepeatedRows(RowSpool& spool,
                                           const std::vector<RowInterval>& repeated_rows,
                                           const std::vector<RowInterval>& unconfirmed_rows,
                                           std::string_view cause) {
  const auto confirmed_rows = SubtractIntervals(repeated_rows, unconfirmed_rows);
  std::string text;
  if (!confirmed_rows.empty()) {
    ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(confirmed_rows));
    text = fmt::format("{} {}", lines, cause);
  }
  if (unconfirmed_rows.empty()) return text;
  ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(unconfirmed_rows));
  return fmt::format(
      "{}{}{} cannot be classified: they resemble rows that an earlier run sent, but no stored row "
      "equals them in all columns, such as an id or a date. {}",
      text, text.empty() ? "" : ", and ", lines, AdviseUnclassifiedRows());
}

// `covered_rows` are `repeated_rows` and those that may be repeated.
StatusOr<std::optional<std::string>> AdviseSeparateFile(
    RowSpool& spool, const std::vector<RowInterval>& rows,
    const std::vector<RowInterval>& repeated_rows, const std::vector<RowInterval>& covered_rows) {
  const std::vector<RowInterval> new_rows = SubtractIntervals(rows, covered_rows);
  std::vector<RowInterval> certain_rows = repeated_rows;
  std::ranges::copy(new_rows, std::back_inserter(certain_rows));
  const std::vector<RowInterval> uncertain_rows = SubtractIntervals(rows, certain_rows);
  std::string advice;
  if (!new_rows.empty()) {
    ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(new_rows));
    advice = fmt::format(
        "Unless they are corrected or shifted copies of earlier rows, train {} as a separate file",
        lines);
  }
  if (!uncertain_rows.empty()) {
    ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(uncertain_rows));
    advice += fmt::format("{} those of {} that the earlier file lacked",
                          advice.empty() ? "Train a separate file with" : ", with", lines);
  }
  return advice.empty() ? std::nullopt : std::optional(advice + ".");
}

// Anchors give only estimates. Appends those of `overlap`, a complete part, that `matches` does not
// refute.
Status AppendEstimatedRows(BlockingClient& client, RowInterval new_rows, const Overlap& overlap,
                           const RowMatches& matches, std::vector<RowInterval>& repeated_rows,
                           std::vector<RowInterval>& covered_rows) {
  ASSIGN_OR_RETURN(bool has_all_keys, HasAllRowKeys(client, overlap.producer_id));
  std::vector<RowInterval> estimate = overlap.uncertain_rows;
  estimate.push_back(overlap.rows);
  // An anchor that ignores the order may also stand for the parts before its own.
  if (overlap.rows.size() == 0 &&
      new_rows.begin + CountRows(matches.repeated_rows) < overlap.part_rows.end) {
    estimate = {new_rows};
    has_all_keys &= overlap.part_rows.begin <= new_rows.begin;
  }
  if (has_all_keys) {
    estimate = SubtractIntervals(estimate, matches.absent_rows);
  } else {
    repeated_rows.push_back(overlap.rows);
  }
  std::ranges::copy(estimate, std::back_inserter(covered_rows));
  return OkStatus();
}

// The rows of a file that earlier runs of other files sent. The lists may overlap.
struct SentRows {
  std::vector<RowInterval> repeated;  // In the model.
  std::vector<RowInterval> covered;   // Those, and the rows that may be in the model.
  std::vector<RowInterval> undone;    // By a rollback, although another run may have sent them too.
  std::optional<std::string> incomplete_part_advice;  // The model may lack rows of that part.
  bool can_list_missing_rows = true;
};

StatusOr<SentRows> ClassifySentRows(BlockingClient& client, RowInterval new_rows,
                                    std::span<const Overlap> overlaps, const RowMatches& matches) {
  std::vector<RowInterval> learned_rows = matches.repeated_rows;
  for (const Overlap& overlap : overlaps) {
    if (!overlap.is_undone) learned_rows.push_back(overlap.rows);
  }
  SentRows sent = {.repeated = matches.repeated_rows, .covered = matches.repeated_rows};
  std::ranges::copy(matches.uncertain_rows, std::back_inserter(sent.covered));
  for (const Overlap& overlap : overlaps) {
    FilePart part{.producer_id = overlap.producer_id, .rows = overlap.part_rows};
    if (!part.producer_id.empty()) {
      ASSIGN_OR_RETURN(part.producer, FetchProducer(client, part.producer_id));
    }
    if (part.producer_id.empty() ? overlap.is_undone : part.producer.undone_batches == kAll) {
      sent.undone.push_back(overlap.rows.size() > 0 ? overlap.rows : new_rows);
      continue;
    }
    const bool is_learned_again = overlap.is_undone && !learned_rows.empty() &&
                                  SubtractIntervals({overlap.rows}, learned_rows).empty();
    if (is_learned_again) continue;
    std::optional<std::string> explanation = ExplainMissingRows(part);
    // Other files may have supplied the rows that an interrupted run lacks.
    const bool is_in_model =
        overlap.rows.size() > 0 && SubtractIntervals({overlap.rows}, matches.repeated_rows).empty();
    RETURN_IF_ERROR(
        AppendEstimatedRows(client, new_rows, overlap, matches, sent.repeated, sent.covered));
    if (!explanation || is_in_model) continue;
    if (!sent.incomplete_part_advice) sent.incomplete_part_advice = std::move(explanation);
    ASSIGN_OR_RETURN(const bool has_all_keys, HasAllRowKeys(client, overlap.producer_id));
    sent.can_list_missing_rows &= has_all_keys;
  }
  return sent;
}

// Returns how to learn the rows of the file that the model lacks.
StatusOr<std::optional<std::string>> AdviseMissingRows(RowSpool& spool, const KnownParts& known,
                                                       const SentRows& sent) {
  if (!sent.can_list_missing_rows) return sent.incomplete_part_advice;
  const RowInterval new_rows = {known.GetEndRowIndex(), spool.row_count()};
  const std::vector<RowInterval> undone_rows = SubtractIntervals(sent.undone, sent.repeated);
  // A file that starts with all known parts completes them, unless it has a new --producer-id.
  const bool is_complete = std::ranges::all_of(known.parts, &FilePart::IsComplete);
  if (!is_complete && (known.name || sent.incomplete_part_advice || !undone_rows.empty())) {
    ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines({{0, new_rows.begin}}));
    return fmt::format(
        "An earlier run of this file has not finished, so first train {} as a separate file with "
        "the same options, which completes it, and run this command again for advice.",
        lines);
  }
  ASSIGN_OR_RETURN(auto advice,
                   AdviseSeparateFile(spool, {{is_complete ? new_rows.begin : 0, new_rows.end}},
                                      sent.repeated, sent.covered));
  if (advice && sent.incomplete_part_advice) {
    return fmt::format(
        "{} The next advice applies only if that is impossible and that run has stopped. {} Give "
        "that file a new --producer-id{}.",
        *sent.incomplete_part_advice, *advice, AdviseRemainderId(known));
  }
  if (!advice || undone_rows.empty()) return advice;
  ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(undone_rows));
  return fmt::format("{} Give that file a new --producer-id, because a rollback has undone {}{}.",
                     *advice, lines, AdviseRemainderId(known));
}

Status ScoreRows(BlockingClient& client, RowSpool& spool, RowInterval rows,
                 std::string_view request_key) {
  const TransactionWriter writer(spool.options().features);
  std::string body = fmt::format(R"({{"timeout_ms":10000,"{}":[)", request_key);
  TableRow row;
  for (uint64_t row_index = rows.begin; row_index < rows.end; ++row_index) {
    RETURN_IF_ERROR(spool.ReadRow(row_index, row));
    writer.AppendTransaction(row, body);
    body += ',';
  }
  body.back() = ']';
  return client.Post("/v1/score", body + "}").status();
}

// Each row also needs a label, two commas and its row keys, and a first batch has anchors.
constexpr size_t kRowOverheadBytes = 3 + runtime::kMaxRowKeysPerRow * 16;
constexpr size_t kMaxRowBytesPerBatch = api::HttpLimits().max_body_bytes - (64 << 10);

uint64_t CountRowsThatAlwaysFit(const RowSpool& spool) {
  return kMaxRowBytesPerBatch / (spool.max_json_size() + kRowOverheadBytes);
}

}  // namespace

bool IsRemainder(const KnownParts& known) {
  return known.name && known.name->starts_with(kRemainderIdPrefix);
}

std::string AdviseRemainderId(const KnownParts& known) {
  if (known.name && !IsRemainder(known)) return "";
  return fmt::format(
      R"(. Start the id with "{}", so that rows that another file supplies first are refused)",
      kRemainderIdPrefix);
}

void ResolveUnknownVersions(KnownParts& known, bool assumes_no_rollback) {
  for (FilePart& part : known.parts | std::views::reverse) {
    if (assumes_no_rollback && HasUnknownReleasedVersions(part))
      part.producer.undone_batches = kNone;
    if (part.producer.undone_batches != kNone) return;
    assumes_no_rollback |= PartMetadata::Parse(part.producer.metadata).has_value();
  }
}

Status CheckKnownParts(RowSpool& spool, const KnownParts& known) {
  std::vector<RowInterval> undone_rows;
  for (const FilePart& part : known.parts) {
    if (!part.OwnsAllSequences()) {
      return MakeError(StatusCode::kAlreadyExists,
                       "producer {} also has batches from another program; going on could apply "
                       "rows twice",
                       api::QuoteExcerpt(part.producer_id));
    }
    if (part.producer.undone_batches == kAll) undone_rows.push_back(part.rows);
    if (part.producer.undone_batches != kSome) continue;
    ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines({part.rows}));
    return MakeError(
        StatusCode::kAlreadyExists,
        "a rollback may have undone some of {}, and the cluster does not record which. "
        "Roll back to a snapshot from before them, and run this command again for "
        "advice; or give a new --producer-id, which learns the other rows twice{}",
        lines,
        HasUnknownReleasedVersions(part)
            ? ". If no rollback undid any line of this file, pass --assume-no-rollback instead"
            : "");
  }
  if (undone_rows.empty()) return OkStatus();
  std::vector<RowInterval> learned_rows;
  for (const FilePart& part : known.parts) {
    if (part.producer.undone_batches != kNone) continue;
    std::ranges::copy(part.ListAppliedRows(), std::back_inserter(learned_rows));
  }
  ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(undone_rows));
  std::string subject = "the file";
  if (!learned_rows.empty()) {
    ASSIGN_OR_RETURN(subject,
                     spool.FormatLines(SubtractIntervals({{0, spool.row_count()}}, learned_rows)));
    subject += " as a separate file";
  }
  return MakeError(StatusCode::kAlreadyExists,
                   "a rollback has undone {}. To learn them again, train {} with a new "
                   "--producer-id, and keep that id for rows that are appended later{}",
                   lines, subject, AdviseRemainderId(known));
}

Status CheckRollbacksAreRecorded(RowSpool& spool, const KnownParts& known) {
  uint64_t end = 0;
  for (const FilePart& part : known.parts) {
    if (part.producer.may_have_unrecorded_rollback) end = part.rows.end;
    if (PartMetadata::Parse(part.producer.metadata)) end = 0;
  }
  if (end == 0) return OkStatus();
  ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines({{0, end}}));
  return MakeError(
      StatusCode::kAlreadyExists,
      "an earlier release sent {} and later dropped its record of rollbacks, as it did in an "
      "export or a resize. If no rollback undid them, pass --assume-no-rollback. Otherwise train "
      "the undone lines and any new ones as a separate file with a new --producer-id{}",
      lines, AdviseRemainderId(known));
}

Status CheckOverlaps(BlockingClient& client, RowSpool& spool, const KnownParts& known,
                     std::vector<Overlap> overlaps, const RowMatches& matches) {
  const RowInterval new_rows = {known.GetEndRowIndex(), spool.row_count()};
  std::string cause = "repeat rows that an earlier run sent, perhaps with changes";
  RowInterval later_part_rows;
  bool shares_only_first_row = false;
  if (const std::optional<FilePart>& part = known.different_part;
      part && std::ranges::count(overlaps, part->producer_id, &Overlap::producer_id) == 0) {
    const uint64_t end = std::min(part->rows.end, new_rows.end);
    overlaps.push_back({part->producer_id, part->rows, {new_rows.begin, end}});
    // The later parts of an earlier release have no anchors, and their ids depend on the edit.
    if (part->producer.is_used() && !PartMetadata::Parse(part->producer.metadata)) {
      later_part_rows = {end, new_rows.end};
      if (new_rows.begin == 0 && overlaps.size() == 1 && matches.repeated_rows.empty()) {
        shares_only_first_row = true;
        cause =
            "start with the same row as a file of an earlier release, which stored too little to "
            "compare the other rows. If the files are unrelated, give a new --producer-id. "
            "Otherwise this one is an edited copy";
      }
    }
  }
  if (overlaps.empty() && matches.repeated_rows.empty()) return OkStatus();
  ASSIGN_OR_RETURN(SentRows sent, ClassifySentRows(client, new_rows, overlaps, matches));
  ASSIGN_OR_RETURN(const RowInterval released_rows,
                   EstimateReleasedPrefix(client, known, new_rows, overlaps, matches));
  sent.covered.insert(sent.covered.end(), {later_part_rows, released_rows});
  ASSIGN_OR_RETURN(const auto advice, AdviseMissingRows(spool, known, sent));
  std::vector<RowInterval> repeated_rows = sent.repeated;
  if (MergeIntervals(repeated_rows).empty()) {
    for (const Overlap& overlap : overlaps) repeated_rows.push_back(overlap.rows);
  }
  if (MergeIntervals(repeated_rows).empty()) {
    repeated_rows = {new_rows};
    cause = "include rows that an earlier run sent in another order";
  }
  std::vector<RowInterval> unconfirmed_rows;
  if (!shares_only_first_row)
    unconfirmed_rows = SelectUnconfirmedRows(spool, sent.repeated, matches);
  ASSIGN_OR_RETURN(std::string text,
                   DescribeRepeatedRows(spool, repeated_rows, unconfirmed_rows, cause));
  text += '.';
  if (advice || unconfirmed_rows.empty()) {
    text += " " + advice.value_or("Train any rows that it lacked as a separate file.");
  }
  return MakeError(StatusCode::kAlreadyExists,
                   "{} To apply every row of the file regardless, give a new --producer-id", text);
}

Status CheckResumedRows(RowSpool& spool, const KnownParts& known,
                        const std::vector<RowInterval>& unsent_rows, const RowMatches& matches) {
  if (matches.repeated_rows.empty()) return CheckAmbiguousRows(spool, known, unsent_rows, matches);
  std::vector<RowInterval> covered_rows = matches.repeated_rows;
  std::ranges::copy(matches.uncertain_rows, std::back_inserter(covered_rows));
  ASSIGN_OR_RETURN(const auto advice,
                   AdviseSeparateFile(spool, unsent_rows, matches.repeated_rows, covered_rows));
  ASSIGN_OR_RETURN(
      const std::string cause,
      DescribeRepeatedRows(spool, matches.repeated_rows,
                           SelectUnconfirmedRows(spool, matches.repeated_rows, matches),
                           "repeat rows that the run of another file sent"));
  return MakeError(StatusCode::kAlreadyExists, "{}, because {}. {}",
                   IsRemainder(known) ? "this remainder is outdated"
                                      : "the interrupted run of this file cannot be completed",
                   cause,
                   advice
                       ? *advice + " Give that file a new --producer-id" + AdviseRemainderId(known)
                       : "The model has all other rows");
}

Status CheckAmbiguousRows(RowSpool& spool, const KnownParts& known,
                          const std::vector<RowInterval>& unsent_rows, const RowMatches& matches) {
  if (matches.ambiguous_rows.empty()) return OkStatus();
  const std::vector<RowInterval> new_rows = SubtractIntervals(unsent_rows, matches.ambiguous_rows);
  std::string advice = "Delete all those lines from this file, and train any others again";
  // Deleting lines of an interrupted run would make the file an edited copy.
  if (matches.ambiguous_rows.front().begin < known.GetEndRowIndex()) {
    advice = "The model has all other rows";
    if (!new_rows.empty()) {
      ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(new_rows));
      advice = fmt::format("Then train {} as a separate file, with a new --producer-id{}", lines,
                           AdviseRemainderId(known));
    }
  }
  ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(matches.ambiguous_rows));
  return MakeError(
      StatusCode::kAlreadyExists,
      "{} cannot be classified: earlier rows differ from them only within JSON objects or arrays, "
      "or in columns that are not unique, such as a date. Those values may be part of an id, or "
      "metadata. {}. {}",
      lines, AdviseUnclassifiedRows(), advice);
}

Status CheckAppliedRows(RowSpool& spool, const RowMatches& matches) {
  auto unconfirmed_rows = SelectUnconfirmedRows(spool, matches.repeated_rows, matches);
  const auto confirmed_rows = SubtractIntervals(matches.repeated_rows, unconfirmed_rows);
  if (!confirmed_rows.empty()) {
    ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(confirmed_rows));
    return MakeError(StatusCode::kAlreadyExists,
                     "a concurrent run of another file also sent {}, so the model has those twice. "
                     "To undo that, roll back to a snapshot from before both runs",
                     lines);
  }
  std::ranges::copy(matches.ambiguous_rows, std::back_inserter(unconfirmed_rows));
  if (unconfirmed_rows.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines(unconfirmed_rows));
  return MakeError(
      StatusCode::kAlreadyExists,
      "a concurrent run of another file sent rows that differ from {} only within JSON "
      "objects or arrays, or in columns that are not fields. If they are the same "
      "events, roll back to a snapshot from before both runs",
      lines);
}

Status CheckLastLine(RowSpool& spool) {
  if (!spool.may_be_truncated()) return OkStatus();
  ASSIGN_OR_RETURN(const std::string line,
                   spool.FormatLines({{spool.row_count() - 1, spool.row_count()}}));
  return MakeError(StatusCode::kInvalidArgument,
                   "{} ends in an unquoted value without a line feed, so that value may be "
                   "truncated. Train the file once its writer has finished. If the line is "
                   "complete, append a line feed: echo >> FILE",
                   line);
}

Status CheckShuffledRows(RowSpool& spool, RowInterval rows) {
  LabelOrderChecker checker;
  TableRow row;
  for (uint64_t row_index = rows.begin; row_index < rows.end; ++row_index) {
    RETURN_IF_ERROR(spool.ReadRow(row_index, row));
    checker.AddRow(row.label, row.line_number);
  }
  return checker.CheckShuffle({spool.row_count() - spool.positive_count(), spool.positive_count()});
}

Status CheckSpellings(RowSpool& spool, RowInterval rows) {
  const model::FeatureSettings& features = spool.options().features;
  std::vector<SpellingCounter> counters(features.categorical.size() - features.timestamp_count);
  SpellingCounter::LabelCounts row_counts{};
  TableRow row;
  for (uint64_t row_index = rows.begin; row_index < rows.end && !counters.empty(); ++row_index) {
    RETURN_IF_ERROR(spool.ReadRow(row_index, row));
    ++row_counts[row.label];
    for (size_t slot = 0; slot < counters.size(); ++slot) {
      counters[slot].AddCell(row.values[slot], row.label);
    }
  }
  for (size_t slot = 0; slot < counters.size(); ++slot) {
    const std::string& name = features.categorical[slot];
    const std::optional<std::string> collision = counters[slot].DescribeCollision(row_counts);
    if (!collision || !features.IsCanonical(name)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "in the field {}, {}, but the model reads them as one value. List the field "
                     "under features.verbatim in the model file, or pass --merge-spellings if they "
                     "mean the same",
                     api::QuoteExcerpt(name), *collision);
  }
  return OkStatus();
}

Status CheckBatchSizes(RowSpool& spool, const FilePart& part, uint32_t batch_rows) {
  const uint64_t max_batch_rows = CountRowsThatAlwaysFit(spool);
  if (batch_rows <= max_batch_rows) return OkStatus();
  const TransactionWriter writer(spool.options().features);
  const SendOrder order(part);
  TableRow row;
  std::string text;
  for (uint64_t offset = 0; offset < part.rows.size(); ++offset) {
    if (offset % batch_rows == 0) text.clear();
    RETURN_IF_ERROR(spool.ReadRow(order.GetRowIndex(offset), row));
    writer.AppendTransaction(row, text);
    text.append(kRowOverheadBytes, ' ');
    if (text.size() <= kMaxRowBytesPerBatch) continue;
    return MakeError(StatusCode::kOutOfRange,
                     "the batch with line {} would exceed the limit of {} bytes for a request; {}",
                     row.line_number, api::HttpLimits().max_body_bytes,
                     max_batch_rows == 0 ? "remove the longest row"
                                         : fmt::format("pass --batch-rows {}", max_batch_rows));
  }
  return OkStatus();
}

Status CheckWorkLimit(BlockingClient& client, RowSpool& spool, RowInterval rows,
                      std::string_view request_key) {
  uint64_t request_rows = std::clamp<uint64_t>(CountRowsThatAlwaysFit(spool), 1, 250);
  while (rows.size() > 0) {
    const RowInterval request = {rows.begin, std::min(rows.begin + request_rows, rows.end)};
    const Status status = ScoreRows(client, spool, request, request_key);
    if (absl::IsPermissionDenied(status)) break;
    if (status.ok()) {
      rows.begin = request.end;
    } else if (absl::IsOutOfRange(status) && request.size() > 1) {
      request_rows = (request.size() + 1) / 2;  // Narrows the error to one line.
    } else {
      ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines({request}));
      return AddContext(status, lines);
    }
  }
  return OkStatus();
}

}  // namespace neurocut::tools
