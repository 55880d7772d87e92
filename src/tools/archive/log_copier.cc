#include "tools/archive/log_copier.h"

#include "replication/lineage.h"
#include "training/segment_writer.h"

namespace neurocut::tools {
namespace {

constexpr Duration kRereadInterval = 5s;  // An I/O error may be transient.

Status MakeForkError(uint64_t version) {
  return MakeError(StatusCode::kDataLoss,
                   "the cluster's history does not continue the archive's version {}, so it has "
                   "lost commits and reuses their versions; use a new directory",
                   version);
}

}  // namespace

Status LogCopier::ReadNewestRecord() {
  if (archive_.index.runs.empty()) return OkStatus();
  const StepRun& file = archive_.index.runs.rbegin()->second;
  return VisitSteps(*archive_.directory, archive_.manifest.cluster_id(), file, file.versions.last,
                    [this](const archive::Step& step) {
                      newest_record_ = step.record();
                      return OkStatus();
                    });
}

VersionRanges LogCopier::ListMissingSteps(const Source& source, uint64_t last_version) const {
  const uint64_t first_version =
      std::max(archive_.manifest.initial_version(), source.searched_version) + 1;
  const VersionRanges pruned_steps = archive_.ListPrunedSteps();
  VersionRanges missing_steps;
  for (const auto [first, last] :
       ListGaps(archive_.index.ListSteps(), first_version, last_version)) {
    std::ranges::copy(ListGaps(pruned_steps, first, last), std::back_inserter(missing_steps));
  }
  return missing_steps;
}

bool LogCopier::HasSearchedControllers(uint32_t controller_count) const {
  const Source unread_source;
  for (uint32_t index = 0; index < controller_count; ++index) {
    const Source& source = sources_.contains(index) ? sources_.at(index) : unread_source;
    if (!ListMissingSteps(source, newest_record_.version()).empty()) return false;
  }
  return true;
}

StatusOr<LogCopier::Outcome> LogCopier::CopySteps(uint32_t controller_index,
                                                  uint64_t current_version) {
  // A majority has each version before the next one commits.
  if (current_version + 1 < newest_record_.version() && sources_.empty()) {
    return MakeForkError(newest_record_.version());
  }
  Source& source = sources_[controller_index];
  if (BootClock::now() >= source.reread_time) {
    source = {.searched_version = source.searched_version};
  }
  wire::LogRead read;
  read.set_controller_index(controller_index);
  if (ListMissingSteps(source, current_version).empty()) return Outcome{read_log_(read).status()};
  // A log lists a segment under the end of its lifetime.
  const uint64_t max_lifetime =
      training::kMaxSegmentLifetimeScale * runtime::Tuning().steps.segment_lifetime_versions;
  while (!ListMissingSteps(source, current_version).empty()) {
    *read.mutable_cursor() = source.cursor;
    read.clear_versions();
    // The missing steps only become fewer, so no block that the cursor has passed is needed later.
    for (const auto [first, last] : ListMissingSteps(source, UINT64_MAX - max_lifetime)) {
      wire::SequenceRange& range = *read.add_versions();
      range.set_first(first);
      range.set_last(last + max_lifetime);
    }
    const StatusOr<wire::LogReadReply> reply = read_log_(read);
    if (!reply.ok()) return Outcome{reply.status()};
    RETURN_IF_ERROR(source.assembler.AddBlocks(*reply));
    source.cursor = reply->cursor();
    for (archive::Step& step : source.assembler.TakeSteps(archive_.index)) {
      RETURN_IF_ERROR(AppendStep(std::move(step)));
    }
    source.may_have_skipped_blocks |= reply->has_durable_version() && reply->durable_version() == 0;
    if (!reply->is_at_end()) continue;
    if (source.may_have_skipped_blocks) {
      source.reread_time = std::min(source.reread_time, BootClock::now() + kRereadInterval);
    } else {
      source.searched_version = std::max(source.searched_version, reply->durable_version());
    }
    break;
  }
  return Outcome();
}

Status LogCopier::AppendStep(archive::Step step) {
  const wire::Record& record = step.record();
  if (newest_record_.version() != 0 &&
      (replication::HaveDiverged(newest_record_, record) ||
       (record.version() == newest_record_.version() + 1 &&
        record.previous_record_hash() != replication::HashRecord(newest_record_)))) {
    return MakeForkError(newest_record_.version());
  }
  if (record.version() > newest_record_.version()) newest_record_ = record;
  return writer_.AppendStep(std::move(step));
}

}  // namespace neurocut::tools
