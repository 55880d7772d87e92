#include "tools/evaluate/row_times.h"

#include <algorithm>

#include "api/http/json_text.h"

namespace neurocut::tools {

StatusOr<std::vector<int64_t>> ListSortedTimes(const RowSpool& spool) {
  std::vector<int64_t> times;
  times.reserve(spool.row_count());
  std::vector<uint64_t> early_rows;
  for (const EventTime& time : spool.times()) {
    if (const Status status = time.CheckPrecision(); !status.ok()) {
      return AddContext(status, fmt::format("{}: column {}", spool.FormatLines({times.size()}),
                                            api::QuoteExcerpt(spool.time_column())));
    }
    const int64_t previous_time = times.empty() ? time.first : times.back();
    const bool is_early = time.last < previous_time;
    if (is_early) early_rows.push_back(times.size());
    // A date may follow a time of the same day.
    times.push_back(is_early ? time.first : std::max(time.first, previous_time));
  }
  if (early_rows.empty()) return times;
  const uint64_t row = early_rows.front();
  return MakeError(
      StatusCode::kInvalidArgument,
      "the rows are not in time order: {} has {} UTC, but {} has {} UTC.{} A backtest would score "
      "rows with later labels, so sort the file by the column {}, oldest first",
      spool.FormatLines({row - 1}), FormatEventTime(times[row - 1]), spool.FormatLines({row}),
      FormatEventTime(times[row]),
      early_rows.size() == 1
          ? ""
          : fmt::format(" In all, {} rows are earlier than the row before them: {}.",
                        early_rows.size(), spool.FormatLines(early_rows, /*max_range_count=*/10)),
      api::QuoteExcerpt(spool.time_column()));
}

}  // namespace neurocut::tools
