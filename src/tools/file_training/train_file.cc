#include "tools/file_training/train_file.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <random>

#include "api/http/json_text.h"
#include "model/added_fields.h"
#include "tools/file_training/batch_sender.h"
#include "tools/file_training/cluster_queries.h"
#include "tools/file_training/train_checks.h"
#include "tools/tables/cell_text.h"
#include "tools/tables/label_run_limits.h"

namespace neurocut::tools {
namespace {

// A search that has missed the start of another run of its source takes that run for another file.
constexpr int kMaxRefusalCount = 3;

// Online learning follows the latest rows, so those must be the newest.
bool IsSortedByTime(const RowSpool& spool, const TrainOptions& options) {
  return !spool.time_column().empty() && options.table.row_order == RowOrder::kFileUnlessGrouped;
}

class Trainer {
 public:
  Trainer(BlockingClient& client, const ModelDescription& model, const TrainOptions& options,
          Statements statements, RowSpool& spool, uint64_t last_rollback_version)
      : client_(client),
        model_(model),
        options_(options),
        statements_(statements),
        spool_(spool),
        ids_(spool),
        last_rollback_version_(last_rollback_version) {
    summary_.row_count = spool.row_count();
    for (const SpooledFile& file : spool.files()) summary_.positive_count += file.positive_count;
  }

  StatusOr<TrainSummary> Run() {
    ASSIGN_OR_RETURN(wire::LearnedRowsReply state, FetchState());
    int conflict_count = 0;
    int refusal_count = 0;
    while (true) {
      const uint64_t searched_version = state.version();
      const StatusOr<SendPlan> plan =
          MakeSendPlan(client_, spool_, ids_,
                       {.statements = statements_,
                        .source_name = options_.source_name,
                        .is_shuffled = options_.table.row_order == RowOrder::kShuffled,
                        .is_sorted_by_time = IsSortedByTime(spool_, options_),
                        .searched_version = searched_version,
                        .has_learned_ids = state.has_ids(),
                        .statement_time = state.declaration().has_learned_until()
                                              ? std::optional(state.declaration().learned_until())
                                              : std::nullopt});
      Status status = plan.status();
      if (plan.ok()) {
        ASSIGN_OR_RETURN(const std::vector<ScheduledBatch> batches, ScheduleFileBatches(*plan));
        RETURN_IF_ERROR(CheckNewRows(*plan, batches));
        RETURN_IF_ERROR(CheckLabels(batches));
        if (conflict_count == 0) std::ranges::for_each(plan->notes, options_.on_note);
        status = SendFiles(*plan, batches, searched_version);
        if (IsSearchConflict(status)) options_.on_conflict(++conflict_count);
      }
      if (!status.ok() && !IsSearchConflict(status)) return status;
      if (!plan.ok() && ++refusal_count == kMaxRefusalCount) return status;
      ASSIGN_OR_RETURN(state, FetchState());
      if (status.ok()) return std::move(summary_);
      // Each repetition requires that some run has made progress.
      if (state.last_file_version() <= searched_version) return status;
    }
  }

 private:
  // An admin who rolls back during a run may want exactly its rows removed, so it does not go on.
  StatusOr<wire::LearnedRowsReply> FetchState() {
    ASSIGN_OR_RETURN(wire::LearnedRowsReply state, QueryLearnedRows(client_));
    summary_.version = std::max(summary_.version, state.version());
    if (state.last_rollback_version() == last_rollback_version_) return state;
    return MakeError(StatusCode::kAlreadyExists,
                     "a rollback at version {} has interrupted this run. Another run sends the "
                     "rows that the model lacks",
                     state.last_rollback_version());
  }

  StatusOr<std::vector<ScheduledBatch>> ScheduleFileBatches(const SendPlan& plan) const {
    const BatchOptions batch_options = {.batch_rows = options_.batch_rows,
                                        .step_rows = options_.step_rows,
                                        .max_rows_in_flight = options_.max_rows_in_flight};
    return ScheduleBatches(spool_, plan, batch_options, IsSortedByTime(spool_, options_));
  }

  Status CheckNewRows(const SendPlan& plan, std::span<const ScheduledBatch> batches) {
    // Complete traffic in time order has only the groups that have really happened.
    const bool is_sorted = IsSortedByTime(spool_, options_);
    const bool checks_groups = options_.table.row_order != RowOrder::kFile &&
                               !(is_sorted && statements_.are_rows_complete);
    if (checks_groups) RETURN_IF_ERROR(CheckFileOrder(spool_, plan, batches));
    for (size_t index = 0; index < plan.files.size(); ++index) {
      const SpooledFile& file = spool_.files()[index];
      const std::vector<uint64_t>& rows = plan.files[index].new_rows;
      if (rows.empty()) continue;
      Status status = options_.merges_spellings ? OkStatus() : file.spelling_error;
      if (options_.table.row_order == RowOrder::kShuffled) {
        status.Update(CheckShuffledRows(spool_, file, rows));
      }
      if (is_sorted && checks_groups) status.Update(CheckRowOrder(spool_, file, plan.files[index]));
      RETURN_IF_ERROR(plan.files.size() > 1 ? AddContext(status, file.path) : status);
      // This counts as score traffic, so it is done only for a limit that ordinary rows may reach.
      if (model_.max_visits_per_row < model::ModelSettings().max_visits_per_row) {
        RETURN_IF_ERROR(CheckWorkLimit(client_, model_, spool_, rows));
      }
    }
    return OkStatus();
  }

  Status CheckLabels(std::span<const ScheduledBatch> batches) {
    FileLabels file_labels{.has_event_times = !spool_.times().empty()};
    int64_t latest_time = INT64_MIN;
    for (const ScheduledBatch& batch : batches) {
      for (const uint64_t row : batch.rows()) {
        file_labels.labels.push_back(spool_.GetLabel(row));
        if (spool_.has_weights()) file_labels.weights.push_back(spool_.GetWeight(row));
        if (!file_labels.has_event_times) continue;
        const int64_t time = spool_.times()[row].first;
        file_labels.stale_times.push_back(time <= latest_time);
        latest_time = std::max(latest_time, time);
      }
    }
    if (file_labels.labels.empty() || statements_.are_rows_complete) return OkStatus();
    ASSIGN_OR_RETURN(const LabelGuards guards, FetchLabelGuards(client_));
    return CheckFileLabels(guards, file_labels, [&](size_t index) {
      auto batch = batches.begin();
      for (; index >= batch->rows().size(); ++batch) index -= batch->rows().size();
      return spool_.FormatLines({batch->rows()[index]});
    });
  }

  Status SendFiles(const SendPlan& plan, std::span<const ScheduledBatch> batches,
                   uint64_t searched_version) {
    std::random_device device;
    wire::FileRows common_rows;
    common_rows.set_run(uint64_t{device()} << 32 | device() | 1);
    common_rows.set_searched_version(searched_version);
    common_rows.set_id_column(spool_.id_column());
    common_rows.set_time_column(spool_.time_column());
    common_rows.set_weight_column(options_.table.weight_column);
    // A longer name cannot be that of an added field.
    if (std::string label = NormalizeText(options_.table.label_column);
        label.size() <= model::kMaxAddedFieldNameBytes) {
      common_rows.set_label_column(std::move(label));
    }
    common_rows.set_has_statement(statements_.DeclaresNewRows());
    if (statements_.learned_until) common_rows.set_learned_until(*statements_.learned_until);
    summary_.skipped_row_count = summary_.row_count - summary_.applied_row_count;
    summary_.changed_row_count = plan.changed_row_count;
    for (const FilePlan& file : plan.files) {
      summary_.skipped_row_count -= file.new_rows.size();
      if (!file.producer_id.empty()) summary_.producer_id = file.producer_id;
    }
    options_.on_progress(summary_);
    return BatchSender(client_, spool_, common_rows, options_, statements_, summary_)
        .SendBatches(plan, batches);
  }

  BlockingClient& client_;
  const ModelDescription& model_;
  const TrainOptions& options_;
  const Statements statements_;
  RowSpool& spool_;
  const IdMatcher ids_;
  const uint64_t last_rollback_version_;
  TrainSummary summary_;
};

// `kind` is "id", "time" or "weight".
std::string ChooseColumn(std::string_view kind, const std::string& given, bool is_omitted,
                         const std::string& remembered, const NoteHandler& on_note) {
  if (std::string name = NormalizeText(given); !name.empty() || is_omitted) return name;
  if (!remembered.empty()) {
    on_note(fmt::format("Using --{0}-column {1}, as an earlier run did; --no-{0}-column omits it",
                        kind, api::QuoteExcerpt(remembered)));
  }
  return remembered;
}

Status CheckInputs(const RowSpool& spool, const TrainOptions& options,
                   const Statements& statements) {
  if (spool.files().empty()) return absl::InvalidArgumentError("none of the files has a row");
  const bool has_positive_row = std::ranges::any_of(spool.files(), &SpooledFile::positive_count);
  // With --negative, a mistyped --positive fails at the first row that has the real one.
  if (options.table.positive_value && options.table.negative_values.empty() && !has_positive_row) {
    return MakeError(StatusCode::kInvalidArgument,
                     "no row has the label {}; check --positive, or name the other label with "
                     "--negative if all rows are negative",
                     api::QuoteExcerpt(*options.table.positive_value));
  }
  for (const SpooledFile& file : spool.files()) {
    const std::optional<uint64_t> row =
        file.rounded_id_row ? file.rounded_id_row : file.float32_id_row;
    if (!row || statements.are_ids_exact) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "from {} on, the ids in the column {} {}, and rows with changed ids "
                     "could be learned twice. Train the original file, or import the column as "
                     "text. Pass --assume exact-ids if these are the original ids",
                     spool.FormatLines({*row}), api::QuoteExcerpt(spool.id_column()),
                     file.rounded_id_row
                         ? "have only zeros after their 15th digit, or are the float64 values of "
                           "such ids. A spreadsheet rounds longer numbers like that"
                         : "are float32 values. A cast to float32 rounds integers over 16777216");
  }
  if (statements.learned_row_count > spool.row_count()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--assume learned-rows={} exceeds the file's {} rows",
                     *statements.learned_row_count, spool.row_count());
  }
  return OkStatus();
}

}  // namespace

StatusOr<TrainSummary> TrainFiles(BlockingClient& client, const ModelDescription& model,
                                  TrainOptions options) {
  if (options.table.label_column.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the label column's name is empty");
  }
  const int64_t now = absl::ToUnixSeconds(absl::Now());
  ASSIGN_OR_RETURN(const Statements statements, Statements::Parse(options.statements, now));
  if (statements.learned_row_count && options.paths.size() > 1) {
    return absl::InvalidArgumentError("--assume learned-rows requires a single file");
  }
  ASSIGN_OR_RETURN(const wire::LearnedRowsReply state, QueryLearnedRows(client));
  std::string id_column = ChooseColumn("id", options.id_column, options.omits_id_column,
                                       state.declaration().id_column(), options.on_note);
  std::string time_column = ChooseColumn("time", options.time_column, options.omits_time_column,
                                         state.declaration().time_column(), options.on_note);
  std::string& weight_column = options.table.weight_column;
  weight_column = ChooseColumn("weight", weight_column, options.omits_weight_column,
                               state.declaration().weight_column(), options.on_note);
  if (statements.learned_until && time_column.empty()) {
    return absl::InvalidArgumentError("--assume learned-until requires --time-column");
  }
  ASSIGN_OR_RETURN(RowSpool spool, RowSpool::Create(std::move(id_column), std::move(time_column),
                                                    now, options.paths.size() > 1));
  TableOptions table = options.table;
  table.accepts_empty_input = options.paths.size() > 1;  // Spark writes empty part files.
  const bool is_sorted_by_time = IsSortedByTime(spool, options);
  if (is_sorted_by_time) table.row_order = RowOrder::kFile;  // CheckRowOrder follows the sort.
  for (const std::string& path : options.paths) {
    RETURN_IF_ERROR(spool.AddFile(path, model, table, [&](const std::string& note) {
      options.on_note(options.paths.size() > 1 ? fmt::format("{}: {}", path, note) : note);
    }));
  }
  RETURN_IF_ERROR(CheckInputs(spool, options, statements));
  if (is_sorted_by_time && !std::ranges::is_sorted(spool.times(), {}, &EventTime::first)) {
    options.on_note("Sorting the rows by time; --keep-order sends them as they are");
  }
  if (options.table.row_order != RowOrder::kFile) spool.SortFilesByTime();
  ASSIGN_OR_RETURN(
      TrainSummary summary,
      Trainer(client, model, options, statements, spool, state.last_rollback_version()).Run());
  if (summary.skipped_row_count == summary.row_count &&
      (statements.learned_until || statements.learned_row_count ||
       spool.id_column() != state.declaration().id_column() ||
       spool.time_column() != state.declaration().time_column())) {
    options.on_note(
        "The cluster remembers columns and statements only with new rows, so repeat these options "
        "in the next run");
  }
  return summary;
}

}  // namespace neurocut::tools
