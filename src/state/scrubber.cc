#include "state/scrubber.h"

#include <algorithm>

#include "state/scrub_pace.h"

namespace neurocut::state {
namespace {

// A slice takes about 0.18 ms: 1.2% of a core; see journal/memory-scrub.md and kernel-budget.md.
constexpr Duration kSliceInterval = 15ms;
// Makes the scrub of a small partition cheaper still.
constexpr Duration kMinScanInterval = 1s;

}  // namespace

Scrubber::Scrubber(runtime::Environment& environment, Replica& replica,
                   CheckpointStore& checkpoints, const CheckpointWriter& writer,
                   std::function<void()> repair_replica)
    : environment_(environment),
      replica_(replica),
      checkpoints_(checkpoints),
      writer_(writer),
      repair_replica_(std::move(repair_replica)),
      partition_(environment.topology().GetPartition(environment.self())) {}

Version Scrubber::GetScrubbedCheckpointVersion() const {
  return progress_ ? std::ranges::min(progress_->checkpoint_versions) : Version();
}

Version Scrubber::GetScannedVersion() const {
  return progress_ ? std::ranges::min(progress_->state_versions) : Version();
}

bool Scrubber::IsScannedSince(TimePoint time) const {
  return progress_ && time < std::ranges::min(progress_->check_times);
}

bool Scrubber::HasUncheckedTraining() const {
  return training_version_ && *training_version_ >= GetScannedVersion();
}

Version Scrubber::GetScrubbedStateVersion() const {
  if (suspicion_ && suspicion_->has_trained) return suspicion_->scrubbed_state_version;
  return HasUncheckedTraining() ? GetScannedVersion()
                                : std::max(GetScannedVersion(), committed_version_);
}

void Scrubber::ObserveTrainingPass(Version base_version) {
  training_version_ = std::max(training_version_.value_or(base_version), base_version);
  may_train_ = true;
  idle_check_count_ = 0;
}

void Scrubber::HandleDesiredState(const wire::DesiredState& desired_state) {
  if (const uint64_t id = unverified_steps_id();
      id != 0 && id == desired_state.scrub().verified_steps_id()) {
    unverified_steps_id_ = 0;
    StoreSuspicion();
  }
  committed_version_ = Version(desired_state.state().version());
  awaited_version_ = Version(desired_state.scrub().awaited_scrub_version());
  may_train_ = desired_state.sync().is_in_view();
  if (may_train_) idle_check_count_ = 0;
  for (const uint64_t stream_id : desired_state.scrub().scrubbed_stream_ids()) {
    checkpoints_.MarkScrubbed(stream_id);
  }
  snapshot_versions_.clear();
  for (const uint64_t version : desired_state.retention().snapshot_versions()) {
    snapshot_versions_.emplace_back(version);
  }
  // The next scan starts at once, since a restart would leave that copy unscrubbed.
  if (progress_ && !MarkScrubbedSnapshots()) {
    progress_->next_slice_time =
        std::min(progress_->next_slice_time, environment_.GetTime() + kSliceInterval);
  }
}

bool Scrubber::MarkScrubbedSnapshots() {
  bool has_marked_all = true;
  for (const Version version : snapshot_versions_) {
    const auto file = writer_.own_files().find(version);
    if (file == writer_.own_files().end()) continue;
    if (IsScannedSince(file->second.time)) {
      checkpoints_.MarkScrubbed(file->second.stream_id);
    } else {
      has_marked_all = false;
    }
  }
  return has_marked_all;
}

bool Scrubber::CheckBeforeOverwrite() {
  if (!HasUncheckedTraining()) return true;
  InitializeProgress();
  if (const Status status = ComputePacedSlice(); !status.ok()) HandleCorruption(status);
  return false;
}

void Scrubber::HandleRequest(const wire::ScrubRequest& request) {
  if (requested_check_ || !replica_.is_open() ||
      request.range_index() >= replica_.partition().store().range_count()) {
    return;
  }
  requested_check_ = StartRangeCheck(request.range_index());
}

void Scrubber::Reset() {
  may_train_ = false;
  while (HasUncheckedTraining()) {
    InitializeProgress();
    if (const Status status = ComputePacedSlice(); !status.ok()) {
      RecordCorruption(status);
      FinishRepair(absl::AbortedError("its memory is about to be replaced"));
    }
  }
  idle_check_count_ = 0;
  progress_.reset();
  requested_check_.reset();
  training_version_.reset();
}

void Scrubber::InitializeProgress() {
  if (progress_) return;
  const size_t part_count = replica_.partition().store().range_count() + 1;
  progress_ = {checkpoints_.GetNewestVersion(partition_), std::vector<Version>(part_count),
               std::vector<Version>(part_count, replica_.newest()->version()),
               std::vector<TimePoint>(part_count, kDistantPast)};
}

bool Scrubber::IsScanAwaited() const {
  const Version newest_version = replica_.newest()->version();
  // A server that returns to an idle cluster writes that snapshot again, and lags until this scan.
  if (std::ranges::count(snapshot_versions_, newest_version) != 0 &&
      writer_.own_files().contains(newest_version) &&
      !IsScannedSince(writer_.own_files().at(newest_version).time)) {
    return true;
  }
  // A replica outside the view may never reach awaited_version_, and one whole scan clears it.
  return GetScrubbedStateVersion() < awaited_version_ &&
         (awaited_version_ <= newest_version || (!may_train_ && HasUncheckedTraining()));
}

TimePoint Scrubber::Advance() {
  if (!replica_.is_open() || !checkpoints_.is_scanned()) return kDistantFuture;
  InitializeProgress();
  const TimePoint now = environment_.GetTime();
  if (replica_.partition().is_corrupt()) {
    HandleCorruption(
        MakeError(StatusCode::kDataLoss,
                  "a pass, a step or a checkpoint read memory that does not match its checksum"));
    return kDistantFuture;
  }
  if (replica_.partition().dirty_cells().has_memory_error() &&
      !std::exchange(progress_->has_counted_bitmap_error, true)) {
    ++corruption_count_;
    environment_.Log(runtime::Severity::kWarning,
                     "found a memory error: a block of the bitmap of changed cells does not match "
                     "its checksum; checkpoints now include all of its cells");
  }
  const bool is_awaited = IsScanAwaited();
  if (!requested_check_ && !is_awaited && now < progress_->next_slice_time) {
    return progress_->next_slice_time;
  }
  const Status status =
      requested_check_ ? ComputeRangeSlice(requested_check_) : ComputePacedSlice();
  if (!status.ok()) {
    HandleCorruption(status);
    return kDistantFuture;
  }
  return requested_check_ || is_awaited ? now : progress_->next_slice_time;
}

Scrubber::RangeCheck Scrubber::StartRangeCheck(size_t range_index) {
  return {range_index, replica_.newest(), {replica_.partition().store(), range_index}};
}

Status Scrubber::ComputeRangeSlice(std::optional<RangeCheck>& check) {
  const Version version = check->state->version();
  const std::optional<model::Digest> digest =
      check->hasher.ComputeSlice(replica_.partition().OpenVersion(version));
  if (!digest) return OkStatus();
  if (const model::Digest expected = check->state->range_digests[check->range_index];
      digest != expected) {
    return MakeError(StatusCode::kDataLoss,
                     "cell range {} has digest {:016x} at version {}, expected {:016x}",
                     check->range_index, *digest, version.value(), expected);
  }
  check.reset();
  return OkStatus();
}

Status Scrubber::ComputePacedSlice() {
  const TimePoint now = environment_.GetTime();
  Progress& progress = *progress_;
  progress.next_slice_time =
      now + ScaleScrubInterval(kSliceInterval, environment_.topology(), environment_.self());
  if (!progress.index_check && !progress.range_check) {
    progress.pending_checkpoint_version = writer_.own_checkpoint_version();
    progress.pending_state_version = replica_.newest()->version();
    progress.pending_check_time = now;
    if (!may_train_) ++idle_check_count_;
    if (progress.part_index == 0) {
      progress.scan_start_time = now;
      progress.index_check.emplace(replica_.partition().store());
    } else {
      progress.range_check = StartRangeCheck(progress.part_index - 1);
    }
  }
  if (progress.index_check) {
    ASSIGN_OR_RETURN(const bool is_complete, progress.index_check->ComputeSlice());
    if (is_complete) progress.index_check.reset();
  } else {
    RETURN_IF_ERROR(ComputeRangeSlice(progress.range_check));
  }
  if (progress.index_check || progress.range_check) return OkStatus();
  progress.checkpoint_versions[progress.part_index] = progress.pending_checkpoint_version;
  progress.state_versions[progress.part_index] = progress.pending_state_version;
  progress.check_times[progress.part_index] = progress.pending_check_time;
  // A replica outside the view may never reach a version after that of its last pass.
  if (idle_check_count_ >= progress.state_versions.size()) training_version_.reset();
  if (++progress.part_index == progress.checkpoint_versions.size()) {
    progress.part_index = 0;
    if (!MarkScrubbedSnapshots()) return OkStatus();
    progress.next_slice_time = std::max(
        progress.next_slice_time,
        progress.scan_start_time +
            ScaleScrubInterval(kMinScanInterval, environment_.topology(), environment_.self()));
  }
  return OkStatus();
}

// A process that ends during a repair loses the memory that could have cleared the suspicion.
void Scrubber::StoreSuspicion() {
  if (!checkpoints_.is_scanned()) return;
  checkpoints_.markers().StoreSuspicion(unverified_steps_id() != 0 ||
                                        (suspicion_ && suspicion_->has_trained));
}

void Scrubber::RecordCorruption(const Status& error) {
  ++corruption_count_;
  suspicion_ = {HasUncheckedTraining(), GetScannedVersion(),
                std::max(progress_->inherited_checkpoint_version, GetScrubbedCheckpointVersion())};
  training_version_.reset();
  StoreSuspicion();
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("found a memory error: {}", GetMessage(error)));
}

void Scrubber::FinishRepair(const Status& status) {
  const Suspicion suspicion = *std::exchange(suspicion_, std::nullopt);
  if (status.ok()) return StoreSuspicion();
  if (suspicion.has_trained) unverified_steps_id_ = environment_.DrawRandomBits() | 1;
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("discarding a corrupt replica: {}", GetMessage(status)));
  checkpoints_.WithdrawAfter(partition_, suspicion.intact_checkpoint_version);
}

void Scrubber::HandleCorruption(const Status& error) {
  RecordCorruption(error);
  repair_replica_();
  NEUROCUT_CHECK(!replica_.is_open() && !progress_);
}

}  // namespace neurocut::state
