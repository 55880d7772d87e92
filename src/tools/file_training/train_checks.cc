#include "tools/file_training/train_checks.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "api/json_request_parser.h"
#include "model/rows.h"
#include "tools/file_training/batch_plan.h"
#include "tools/tables/label_order.h"

namespace neurocut::tools {
namespace {

// For rows that were sorted by time. --keep-order would send them in the files' order instead.
constexpr std::string_view kTimeOrderAdvice =
    "--assume complete if the events happened in this order and none is missing";

StatusOr<model::RowBatch> EncodeRows(api::JsonRequestParser& parser, uint32_t input_count,
                                     RowSpool& spool, std::span<const uint64_t> rows) {
  std::string body = fmt::format(R"({{"{}":[)", spool.request_key());
  for (const uint64_t row : rows) {
    RETURN_IF_ERROR(spool.AppendJson(row, body));
    body += ',';
  }
  body.back() = ']';
  ASSIGN_OR_RETURN(const runtime::ScoreRequest request, parser.ParseScoreRequest(body += '}'));
  model::RowBatch batch;
  RETURN_IF_ERROR(batch.AppendEncoded(request.rows, input_count));
  return batch;
}

// Sends raw inputs, because a row to learn may lack a field that a scored transaction must have.
Status ScoreRows(BlockingClient& client, const model::RowBatch& batch) {
  std::string body = R"({"timeout_ms":10000,"inputs":[)";
  for (uint32_t row_index = 0; row_index < batch.row_count(); ++row_index) {
    const std::span<const model::Input> row = batch.GetRow(row_index);
    body += fmt::format(R"({{"indices":[{}],"values":[{}]}},)",
                        fmt::join(row | std::views::transform(&model::Input::neuron), ","),
                        fmt::join(row | std::views::transform(&model::Input::value), ","));
  }
  body.back() = ']';
  return client.Post("/v1/score", body + "}").status();
}

// Whether `batches` merge several files, so that a group with `label` is no longer one.
bool IsGroupDivided(const RowSpool& spool, bool label, std::span<const ScheduledBatch> batches) {
  if (std::ranges::is_sorted(batches, {}, &ScheduledBatch::file)) return false;
  LabelOrderChecker checker;
  std::array<uint64_t, 2> row_counts{};  // By label.
  for (const ScheduledBatch& batch : batches) {
    for (const uint64_t row : batch.rows()) {
      checker.AddRow(spool.GetLabel(row), row);
      ++row_counts[spool.GetLabel(row)];
    }
  }
  return row_counts[label] > row_counts[!label] && !checker.FindGroup();
}

}  // namespace

Status CheckFileOrder(const RowSpool& spool, const SendPlan& plan,
                      std::span<const ScheduledBatch> batches) {
  const auto has_new_rows = [](const FilePlan& file) { return !file.new_rows.empty(); };
  if (std::ranges::count_if(plan.files, has_new_rows) < 2) return OkStatus();
  LabelOrderChecker checker;  // Its line numbers are indices in `spool`.
  for (size_t file_index = 0; file_index < plan.files.size(); ++file_index) {
    const FilePlan& file = plan.files[file_index];
    if (!has_new_rows(file)) continue;
    for (const uint64_t index :
         ListSendOrder(file.record, spool.GetTimes(spool.files()[file_index]))) {
      checker.AddRow(spool.GetLabel(file.first_row_index + index), file.first_row_index + index);
    }
  }
  const std::optional<LabelOrderChecker::Run> run = checker.FindGroup();
  if (!run || IsGroupDivided(spool, run->label, batches)) return OkStatus();
  const bool is_sorted = !spool.times().empty() && plan.files.front().record.is_shuffled == 0;
  return MakeError(
      StatusCode::kInvalidArgument,
      "the files are grouped by label, which would bias every score: the {} rows from "
      "{} to {} are all {}. Put both labels into one file, in time order or with "
      "--shuffle, which does not mix files; or pass {}",
      run->row_count, spool.FormatLines({run->first_line_number}),
      spool.FormatLines({run->last_line_number}), run->label ? "positive" : "negative",
      is_sorted ? kTimeOrderAdvice : "--keep-order if the events happened in this order");
}

Status CheckRowOrder(const RowSpool& spool, const SpooledFile& file, const FilePlan& plan) {
  LabelOrderChecker checker;
  for (const uint64_t index : ListSendOrder(plan.record, spool.GetTimes(file))) {
    checker.AddRow(spool.GetLabel(file.begin + index), spool.GetLineNumber(file.begin + index));
  }
  if (plan.record.format != RunRecord::kSortedFormat) return checker.CheckOrder();
  return AddContext(checker.CheckOrder(fmt::format("pass --shuffle, or {}", kTimeOrderAdvice)),
                    "in time order");
}

Status CheckShuffledRows(const RowSpool& spool, const SpooledFile& file,
                         std::span<const uint64_t> rows) {
  std::vector<uint64_t> sorted_rows(rows.begin(), rows.end());
  std::ranges::sort(sorted_rows);
  LabelOrderChecker checker;
  for (const uint64_t row : sorted_rows)
    checker.AddRow(spool.GetLabel(row), spool.GetLineNumber(row));
  return checker.CheckShuffle({file.row_count() - file.positive_count, file.positive_count});
}

Status CheckWorkLimit(BlockingClient& client, const ModelDescription& model, RowSpool& spool,
                      std::span<const uint64_t> rows) {
  const auto parser = api::JsonRequestParser::Create(
      {.features = model.features, .layers = {{.end = model.input_count}}});
  size_t request_rows = std::clamp<size_t>(CountRowsThatAlwaysFit(spool), 1, 250);
  while (!rows.empty()) {
    const std::span<const uint64_t> request = rows.first(std::min(request_rows, rows.size()));
    const StatusOr<model::RowBatch> batch = EncodeRows(*parser, model.input_count, spool, request);
    const Status status = batch.ok() ? ScoreRows(client, *batch) : batch.status();
    if (absl::IsPermissionDenied(status)) break;
    if (status.ok()) {
      rows = rows.subspan(request.size());
    } else if (absl::IsOutOfRange(status) && request.size() > 1) {
      request_rows = (request.size() + 1) / 2;  // Narrows the error to one line.
    } else {
      return AddContext(status, spool.FormatLines({request.begin(), request.end()}));
    }
  }
  return OkStatus();
}

}  // namespace neurocut::tools
