#include "tools/verify/requests.h"

#include <fmt/format.h>

#include <algorithm>

namespace neurocut::tools {
namespace {

double GetRunSeconds(const NamedHistory& source, int64_t time_us) {
  return (static_cast<double>(time_us) - source.content.start_time_us()) * 1e-6;
}

}  // namespace

std::string DescribeRequest(BatchRef batch) {
  return fmt::format("batch {} of producer {:?} (scheduled at {:.3f} s in {})", batch->sequence(),
                     batch.source->content.producer_ids(batch->producer_index()),
                     GetRunSeconds(*batch.source, batch->scheduled_time_us()), batch.source->name);
}

std::string DescribeRequest(ScoresRef scores) {
  const std::vector<RowRange> ranges = DecodeRowRanges(*scores.record);
  const RowRange first = ranges.empty() ? RowRange() : ranges.front();
  const RowRange last = ranges.empty() ? RowRange{0, 1} : ranges.back();
  return fmt::format(
      "the scores with version {} among rows {} to {} of stream {} (last sent at {:.3f} s in {})",
      scores->version(), first.first_row, last.first_row + last.row_count - 1,
      scores.source->content.streams(scores->stream_index()).id(),
      GetRunSeconds(*scores.source, scores->last_send_time_us()), scores.source->name);
}

std::string DescribeRequest(SampleRef sample) {
  return fmt::format("the status with version {} (sent at {:.3f} s in {})", sample->version(),
                     GetRunSeconds(*sample.source, sample->send_time_us()), sample.source->name);
}

const history::TrainingAttempt* FindAcknowledgement(BatchRef batch) {
  const auto found =
      std::ranges::find(batch->attempts(), 200U, &history::TrainingAttempt::http_status);
  return found == batch->attempts().end() ? nullptr : &*found;
}

}  // namespace neurocut::tools
