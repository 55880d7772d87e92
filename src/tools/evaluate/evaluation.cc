#include "tools/evaluate/evaluation.h"

#include <algorithm>
#include <cmath>
#include <filesystem>

#include "base/thread_pool.h"
#include "base/time.h"
#include "model/load_network.h"
#include "tools/evaluate/row_times.h"
#include "tools/tables/cell_text.h"

namespace neurocut::tools {
namespace {

constexpr int64_t kSecondsPerDay = 86'400;
constexpr auto kDefaultPeriodSeconds =
    std::to_array<int64_t>({1, 10, 60, 600, 3600, int64_t{6} * 3600, kSecondsPerDay,
                            7 * kSecondsPerDay, 28 * kSecondsPerDay, 364 * kSecondsPerDay});
constexpr int64_t kMaxDefaultPeriodCount = 40;
constexpr size_t kMaxPeriodCount = 10'000;
constexpr Duration kProgressInterval = 10s;

struct ModelInput {
  std::unique_ptr<model::Network> network;
  RowSpool spool;
};

StatusOr<RowSpool> ReadRows(const EvaluationOptions& options, const model::ModelSettings& settings,
                            const NoteHandler& on_note) {
  // A time in the future blocks nothing here.
  ASSIGN_OR_RETURN(RowSpool spool, RowSpool::Create("", NormalizeText(options.time_column),
                                                    /*now=*/INT64_MAX / 2, false));
  RETURN_IF_ERROR(spool.AddFile(options.path, DescribeModel(settings), options.table, on_note));
  return spool;
}

Status CheckOptions(const EvaluationOptions& options) {
  if (options.table.label_column.empty() || NormalizeText(options.time_column).empty()) {
    return absl::InvalidArgumentError("--label and --time-column must not be empty");
  }
  if (options.period_seconds == 0) return absl::InvalidArgumentError("--period must not be 0");
  if (!(options.false_positive_rate > 0 && options.false_positive_rate < 1)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--false-positive-rate must be between 0 and 1, such as 0.01, but is {}",
                     options.false_positive_rate);
  }
  std::error_code error;
  if (options.model_paths.size() > 1 &&
      (options.path == "-" || std::filesystem::is_other(options.path, error))) {
    return absl::InvalidArgumentError(
        "each --model reads FILE again, so with several it must be a regular file, not a pipe");
  }
  return OkStatus();
}

Status CheckRows(const EvaluationOptions& options, const ModelInput& input) {
  const SpooledFile& file = input.spool.files().front();
  if (file.positive_count == 0 || file.positive_count == file.row_count()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "all {} rows are {}, but a backtest needs both labels; check --label and "
                     "--positive",
                     file.row_count(), model::kLabelNames[file.positive_count > 0]);
  }
  if (!options.merges_spellings) RETURN_IF_ERROR(file.spelling_error);
  return CheckGuards(input.network->settings(), input.spool);
}

uint64_t HashRows(const RowSpool& spool) {
  return spool.GetPrefixHash(spool.files().front(), spool.row_count());
}

Status DivideRows(const EvaluationOptions& options, Evaluation& evaluation) {
  const std::vector<int64_t>& times = evaluation.times;
  const auto find_row = [&](int64_t time) -> uint64_t {
    return std::ranges::lower_bound(times, time) - times.begin();
  };
  const int64_t span_seconds = times.back() - times.front();
  if (options.warmup_seconds > span_seconds) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--warmup {} leaves no row, since the times are from {} to {}",
                     FormatDurationSeconds(*options.warmup_seconds), FormatEventTime(times.front()),
                     FormatEventTime(times.back()));
  }
  const int64_t warmup_end =
      options.warmup_seconds ? times.front() + *options.warmup_seconds : times[times.size() / 2];
  evaluation.after_warmup = {find_row(warmup_end), times.size(), warmup_end};

  const int64_t period = evaluation.period_seconds = options.period_seconds.value_or(*std::find_if(
      kDefaultPeriodSeconds.begin(), kDefaultPeriodSeconds.end() - 1,
      [&](int64_t seconds) { return span_seconds < seconds * kMaxDefaultPeriodCount; }));
  const int64_t first_midnight = times.front() - times.front() % kSecondsPerDay;
  for (uint64_t row = 0; row < times.size(); row = evaluation.periods.back().end) {
    if (evaluation.periods.size() == kMaxPeriodCount) {
      return MakeError(StatusCode::kOutOfRange, "--period {} exceeds the limit of {} periods",
                       FormatDurationSeconds(period), kMaxPeriodCount);
    }
    const int64_t start_time = times[row] - (times[row] - first_midnight) % period;
    evaluation.periods.push_back({row, find_row(start_time + period), start_time});
  }
  return OkStatus();
}

// Keeps a point if a plot can tell it from the previous one, also with a logarithmic axis.
std::vector<OperatingPoint> SampleCurve(std::span<const OperatingPoint> points) {
  std::vector<OperatingPoint> sample;
  for (const OperatingPoint& point : points) {
    if (sample.empty() || &point == &points.back() || point.recall > sample.back().recall + 0.002 ||
        point.false_positive_rate > sample.back().false_positive_rate * 1.03) {
      sample.push_back(point);
    }
  }
  return sample;
}

void MeasureModels(const EvaluationOptions& options, Evaluation& evaluation) {
  std::vector<bool> is_scored(evaluation.times.size());
  for (size_t row = 0; row < is_scored.size(); ++row) {
    is_scored[row] = std::ranges::none_of(evaluation.models, [&](const ModelEvaluation& model) {
      return std::isnan(model.backtest.scores[row]);
    });
  }
  evaluation.unscored_row_count = std::ranges::count(is_scored, false);
  for (ModelEvaluation& model : evaluation.models) {
    const auto measure = [&](TimeRange range, std::vector<OperatingPoint>* curve = nullptr) {
      ScoreTotals totals;
      std::vector<ScoredRow> rows;
      rows.reserve(range.end - range.begin);
      for (uint64_t index = range.begin; index < range.end; ++index) {
        if (!is_scored[index]) continue;
        const ScoredRow row{.score = model.backtest.scores[index],
                            .weight = evaluation.weights[index],
                            .label = evaluation.labels[index]};
        totals.AddRow(row.score, row.label, row.weight);
        rows.push_back(row);
      }
      const std::optional<Ranking> ranking = Ranking::Create(GroupEqualScores(std::move(rows)));
      if (ranking && curve != nullptr) *curve = SampleCurve(ranking->points());
      return ComputeMeasures(totals, ranking, options.false_positive_rate);
    };
    model.all_rows = measure({0, is_scored.size()});
    model.after_warmup = measure(evaluation.after_warmup, &model.curve);
    for (const TimeRange period : evaluation.periods) model.periods.push_back(measure(period));
  }
}

}  // namespace

StatusOr<Evaluation> EvaluateModels(const EvaluationOptions& options) {
  RETURN_IF_ERROR(CheckOptions(options));
  const auto make_note_handler = [&](const std::string& name) -> NoteHandler {
    if (options.model_paths.size() == 1) return options.on_note;
    return [&options, name](const std::string& note) { options.on_note(name + ": " + note); };
  };
  std::vector<std::unique_ptr<model::Network>> networks;
  for (const std::string& path : options.model_paths) {
    ASSIGN_OR_RETURN(networks.emplace_back(), model::LoadNetwork(path));
  }
  Evaluation evaluation;
  std::vector<ModelInput> inputs;
  for (const std::string& name : options.model_paths) {
    std::unique_ptr<model::Network> network = std::move(networks[inputs.size()]);
    ASSIGN_OR_RETURN(RowSpool spool,
                     ReadRows(options, network->settings(), make_note_handler(name)));
    if (inputs.empty()) {
      ASSIGN_OR_RETURN(evaluation.times, ListSortedTimes(spool));
      RETURN_IF_ERROR(DivideRows(options, evaluation));
      for (uint64_t row = 0; row < spool.row_count(); ++row) {
        evaluation.line_numbers.push_back(spool.GetLineNumber(row));
        evaluation.labels.push_back(spool.GetLabel(row));
        evaluation.weights.push_back(spool.GetWeight(row));
      }
    } else if (spool.row_count() != evaluation.times.size() ||
               HashRows(spool) != HashRows(inputs.front().spool)) {
      return MakeError(StatusCode::kInvalidArgument, "{} has changed while it was read",
                       options.path);
    }
    inputs.push_back({std::move(network), std::move(spool)});
    RETURN_IF_ERROR(AddContext(CheckRows(options, inputs.back()), name));
  }

  // Steps of a few hundred rows cannot keep several cores busy, so the models run concurrently.
  // Each has all threads, because one may take many times longer than the others.
  evaluation.models.resize(inputs.size());
  ThreadPool threads(std::min(inputs.size(), options.backtest.thread_count));
  const auto run_backtest = [&](size_t index, size_t) {
    ModelEvaluation& model = evaluation.models[index];
    model.name = options.model_paths[index];
    const NoteHandler on_note = make_note_handler(model.name);
    BacktestOptions backtest_options = options.backtest;
    backtest_options.on_progress = [&, note_time = BootClock::now()](uint64_t row_count) mutable {
      if (BootClock::now() - note_time < kProgressInterval) return;
      note_time = BootClock::now();
      on_note(fmt::format("Scored {} of {} rows", row_count, evaluation.times.size()));
    };
    ModelInput input = std::move(inputs[index]);
    StatusOr<BacktestResult> result =
        RunBacktest(*input.network, input.spool, evaluation.times, backtest_options);
    if (!result.ok()) return AddContext(result.status(), model.name);
    model.backtest = *std::move(result);
    return OkStatus();
  };
  RETURN_IF_ERROR(RunFallibleTasks(threads, inputs.size(), run_backtest));
  MeasureModels(options, evaluation);
  return evaluation;
}

}  // namespace neurocut::tools
