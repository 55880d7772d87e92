#include "tools/ingest/partition_plan.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"

namespace neurocut::tools::ingest {
namespace {

Status CheckReplayIsExact(const std::deque<Segment>& segments, const PartitionPlan& plan,
                          const TopicPartition& partition, const IngestOptions& options) {
  for (const Segment& segment : segments) {
    if (segment.generation == 0 || segment.is_skipped) continue;
    const OffsetRanges uncertain = IntersectRanges({segment.offsets}, plan.uncertain_offsets);
    if (uncertain.empty()) continue;
    return MakeError(StatusCode::kDataLoss,
                     "the cluster cannot tell whether a rollback has undone the offsets {0}, so a "
                     "replay could learn them twice; give --skip-offsets {0}",
                     options.FormatSkipOption(partition, uncertain.front()));
  }
  return OkStatus();
}

Status CheckRetained(const std::deque<Segment>& segments, int64_t first_retained_offset,
                     const TopicPartition& partition, const IngestOptions& options) {
  std::string arguments;
  for (const Segment& segment : segments) {
    const OffsetRange deleted{segment.offsets.begin,
                              std::min(segment.offsets.end, first_retained_offset)};
    if (segment.is_skipped || deleted.begin >= deleted.end) continue;
    arguments += " --skip-offsets " + options.FormatSkipOption(partition, deleted);
  }
  if (arguments.empty()) return OkStatus();
  return MakeError(StatusCode::kDataLoss,
                   "retention has deleted messages of {} that the model lacks; the partition now "
                   "begins at offset {}. To continue without them, give{}",
                   partition.ToString(), first_retained_offset, arguments);
}

// Any client with the train right can claim a producer's sequences, but it stores no read mark.
Status CheckClaimsWereRead(IngestContext& context, const TopicPartition& partition,
                           const PartitionPlan& plan, int64_t mark_end_offset,
                           OffsetRange retained) {
  OffsetRanges explained = context.options.GetSkippedOffsets(partition);
  if (mark_end_offset > 0) explained.push_back({0, mark_end_offset});
  for (const Segment& segment : plan.segments) explained.push_back(segment.offsets);
  // Transaction markers and compacted offsets are claimed without a mark.
  for (const OffsetRange range : SubtractRanges({retained}, explained)) {
    ASSIGN_OR_RETURN(const auto messages, context.brokers.FetchMessages(partition, range.begin, 1));
    if (messages.empty() || messages.front().offset() >= range.end) continue;
    return MakeError(
        StatusCode::kDataLoss,
        "the cluster records the offsets {0} as applied, but ingest has not read "
        "them: another client may use the producer {1}. To continue without them, give "
        "--skip-offsets {0}. To learn them, give another --stream-name, and a "
        "--start-time after the learned rows",
        context.options.FormatSkipOption(partition, range),
        context.record.GetProducerId(partition.index, 0));
  }
  return OkStatus();
}

}  // namespace

std::deque<Segment> MarkSkippedSegments(const PartitionPlan& plan, int32_t partition_index,
                                        const IngestOptions& options) {
  const OffsetRanges skipped = options.GetSkippedOffsets({options.topic, partition_index});
  const bool skips_undone = options.rollback_decision && !options.rollback_decision->is_replay;
  std::deque<Segment> segments;
  for (const Segment& segment : plan.segments) {
    const OffsetRanges kept = segment.is_skipped || (segment.generation > 0 && skips_undone)
                                  ? OffsetRanges()
                                  : SubtractRanges({segment.offsets}, skipped);
    std::vector<Segment> parts;
    for (const OffsetRange range : kept) parts.push_back({range, segment.generation});
    for (const OffsetRange range : SubtractRanges({segment.offsets}, kept)) {
      parts.push_back({range, segment.generation, /*is_skipped=*/true});
    }
    std::ranges::sort(parts, {}, &Segment::GetOrder);
    segments.insert(segments.end(), parts.begin(), parts.end());
  }
  return segments;
}

StatusOr<CheckedPlan> FetchCheckedPlan(IngestContext& context, int32_t partition_index) {
  const IngestOptions& options = context.options;
  const TopicPartition partition{options.topic, partition_index};
  // Other processes and retention advance meanwhile. In this order, neither causes a false error.
  ASSIGN_OR_RETURN(const OffsetRange before, context.brokers.FetchRetainedOffsets(partition));
  ASSIGN_OR_RETURN(const PartitionPlan plan, context.record.FetchPlan(partition_index));
  ASSIGN_OR_RETURN(const OffsetRange after, context.brokers.FetchRetainedOffsets(partition));
  if (const int64_t next_offset = plan.segments.back().offsets.begin; next_offset > after.end) {
    return context.record.MakeRecreatedError(
        partition, fmt::format("ends before offset {}, which was learned", next_offset - 1));
  }
  // The query follows that of the plan, so the mark covers all batches that the plan reflects.
  ASSIGN_OR_RETURN(const auto producers,
                   FetchProducers(context.cluster,
                                  std::array{context.record.GetProducerId(partition_index, 0)}));
  const std::string& metadata = producers.front().metadata;
  const int64_t mark_end_offset = metadata.size() < sizeof(ReadMark)
                                      ? 0
                                      : ByteReader(metadata).ReadValue<ReadMark>().GetEndOffset();
  RETURN_IF_ERROR(CheckClaimsWereRead(context, partition, plan, mark_end_offset, after));
  CheckedPlan checked{MarkSkippedSegments(plan, partition_index, options), plan.version, after,
                      metadata, std::min(mark_end_offset, plan.segments.back().offsets.begin)};
  if (plan.HasUndoneOffsets()) {
    const std::optional<RollbackDecision>& decision = options.rollback_decision;
    // A restored cluster reuses versions, so an earlier incident's version may be a higher one.
    ASSIGN_OR_RETURN(const wire::LearnedRowsReply reply, QueryLearnedRows(context.cluster));
    if (!decision || decision->version != reply.last_rollback_version()) {
      return MakeRollbackError(context);
    }
    // The cluster thus refuses to apply the decision to a later rollback.
    checked.no_rollback_after = decision->version;
    RETURN_IF_ERROR(CheckReplayIsExact(checked.segments, plan, partition, options));
  }
  RETURN_IF_ERROR(CheckRetained(checked.segments, before.begin, partition, options));
  return checked;
}

Status MakeRollbackError(IngestContext& context) {
  const std::string& topic = context.options.topic;
  ASSIGN_OR_RETURN(const int32_t partition_count, context.brokers.FetchPartitionCount(topic));
  std::vector<std::string> ranges;
  // In this order, the error lists all offsets that a decision about that rollback covers.
  ASSIGN_OR_RETURN(const wire::LearnedRowsReply reply, QueryLearnedRows(context.cluster));
  for (int32_t index = 0; index < partition_count; ++index) {
    ASSIGN_OR_RETURN(const PartitionPlan plan, context.record.FetchPlan(index));
    for (const Segment& segment : plan.segments) {
      if (segment.generation > 0)
        ranges.push_back(context.options.FormatSkipOption({topic, index}, segment.offsets));
    }
  }
  if (ranges.empty()) return absl::UnavailableError("the undone offsets have changed");
  return MakeError(StatusCode::kDataLoss,
                   "a rollback has undone the offsets {0}. To learn them again, give "
                   "--replay-undone {1}, and --skip-offsets for each bad range. To continue "
                   "without them, give --skip-undone {1}",
                   fmt::join(ranges, " "), reply.last_rollback_version());
}

}  // namespace neurocut::tools::ingest
