#include "tools/file_training/refusals.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "api/http/json_text.h"

namespace neurocut::tools {
namespace {

std::string DescribeMissingEvidence(const RowSpool& spool,
                                    const wire::LearnedRowsReply::Horizon& horizon) {
  const bool has_ids = !spool.id_column().empty();
  const bool has_times = !spool.time_column().empty();
  std::vector<std::string> causes;
  if (horizon.has_untimed_stream_rows()) {
    causes.emplace_back(
        "rows from other clients or from an earlier release, which have no ids or times");
  }
  if (horizon.has_untimed_file_rows()) {
    causes.emplace_back(
        has_ids || has_times
            ? "rows of files that were trained without this id or time column"
            : "rows of other files, and no --id-column or --time-column is declared");
  }
  if (horizon.has_untimed_expired_rows()) {
    causes.emplace_back("rows whose ids have expired, and which have no time");
  }
  if (causes.empty()) {
    causes.push_back(fmt::format(
        "rows up to the time {}{}", FormatEventTime(horizon.time()),
        has_ids ? " whose ids are absent or have expired" : ", and no --id-column is declared"));
  }
  return fmt::format("The model has learned {}", fmt::join(causes, "; and "));
}

}  // namespace

Status MakeChangedRowsError(const RowSpool& spool, const std::vector<uint64_t>& rows,
                            const std::vector<uint64_t>& first_rows,
                            const std::vector<uint64_t>& relabelled_rows) {
  std::string origin = first_rows.size() < rows.size() ? "a learned row" : "";
  if (!first_rows.empty()) {
    origin += fmt::format("{}an earlier row ({})", origin.empty() ? "" : " or ",
                          spool.FormatLines(first_rows));
  }
  std::string advice = "Pass --assume corrected to skip these rows";
  if (!relabelled_rows.empty()) {
    advice = fmt::format(
        "Labels seem to have changed on {}: {}. A model that learns frauds as good payments scores "
        "fraud too low, so train a row only once its label is final. To replace learned labels, "
        "roll back to a version before them, and train the rows with their final labels. Pass "
        "--assume stale-labels to skip these rows and lose their new labels",
        spool.FormatLines(relabelled_rows), FormatLabelChanges(spool, relabelled_rows));
  }
  return MakeError(
      StatusCode::kAlreadyExists,
      "{}: the id in the column {} is that of {}, but its spelling, the label, the weight, a field "
      "or the time differs. A learned row cannot be replaced. {}, or give an --id-column that "
      "identifies each event, or else --no-id-column",
      spool.FormatLines(rows), api::QuoteExcerpt(spool.id_column()), origin, advice);
}

std::string FormatLabelChanges(const RowSpool& spool,
                               const std::vector<uint64_t>& relabelled_rows) {
  const auto positive_count =
      std::ranges::count_if(relabelled_rows, std::bind_front(&RowSpool::GetLabel, &spool));
  return fmt::format("{} from negative to positive, and {} from positive to negative",
                     positive_count, std::ssize(relabelled_rows) - positive_count);
}

Status MakeSimilarIdsError(const RowSpool& spool, const std::vector<uint64_t>& rows) {
  return MakeError(
      StatusCode::kAlreadyExists,
      "{}: the id in the column {} differs from that of a learned or earlier row only "
      "in its spelling, such as letter case or leading zeros, and the values differ "
      "too. Pass --assume new if these are other events, or --assume corrected to skip "
      "them",
      spool.FormatLines(rows), api::QuoteExcerpt(spool.id_column()));
}

Status MakeRoundedIdsError(const RowSpool& spool, const std::vector<uint64_t>& rows) {
  return MakeError(
      StatusCode::kAlreadyExists,
      "{}: the label, fields and time equal those of a learned row or of another line, and one of "
      "the two ids in the column {} is the other rounded to 15 digits, as by a spreadsheet, or to "
      "16 digits, a float64 or a float32. Remove "
      "the repeated rows, and import the column as text. Pass --assume exact-ids if these are "
      "different events",
      spool.FormatLines(rows), api::QuoteExcerpt(spool.id_column()));
}

Status MakeOverlappingFilesError(const RowSpool& spool, const std::vector<uint64_t>& rows) {
  return MakeError(StatusCode::kAlreadyExists,
                   "{}: an earlier file of this command has equal rows, so the files may overlap. "
                   "Give an --id-column, with which repeated rows are skipped, or remove these "
                   "lines. Pass --assume disjoint-files if they are different events",
                   spool.FormatLines(rows));
}

Status MakeShorterCopyError(const SpooledFile& file) {
  return MakeError(StatusCode::kAlreadyExists,
                   "{} may be an older copy of a longer file with the same name and first row, of "
                   "which the model has rows. Train that file, or give a new --producer-id if this "
                   "one is unrelated",
                   file.path);
}

Status MakeTruncatedRowError(const RowSpool& spool, const SpooledFile& file) {
  return MakeError(StatusCode::kInvalidArgument,
                   "{} ends in an unquoted value without a line feed, so that value may be "
                   "truncated. Train the file once its writer has finished. If the line is "
                   "complete, append a line feed: echo{}{} >> FILE",
                   spool.FormatLines({file.end - 1}), file.compressor_name.empty() ? "" : " | ",
                   file.compressor_name);
}

Status MakeUnprovenRowsError(const RowSpool& spool, const std::vector<uint64_t>& rows,
                             const wire::LearnedRowsReply::Horizon& horizon,
                             uint64_t similar_prefix_row_count) {
  std::string advice = "--assume new if it has none of them";
  if (spool.files().size() == 1) {
    advice += ", or --assume learned-rows=N if it has only the file's first N rows";
  }
  if (spool.files().size() == 1 && similar_prefix_row_count != 0) {
    advice += fmt::format(" (the first {} equal a learned file of another name)",
                          similar_prefix_row_count);
  }
  if (!spool.time_column().empty()) {
    advice +=
        ", or --assume learned-until=TIME if it has the rows up to that time and no later one. The "
        "cluster remembers that time, so that later files need no statement";
  } else {
    advice += fmt::format(". With {}--time-column, later files can be provably new",
                          spool.id_column().empty() ? "--id-column and " : "");
  }
  return MakeError(StatusCode::kAlreadyExists, "{} cannot be proven new. {}. Pass {}",
                   spool.FormatLines(rows), DescribeMissingEvidence(spool, horizon), advice);
}

}  // namespace neurocut::tools
