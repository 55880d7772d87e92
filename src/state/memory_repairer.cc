#include "state/memory_repairer.h"

#include <algorithm>
#include <utility>

#include "engine/memory_repair.h"
#include "engine/range_digests.h"

namespace neurocut::state {
namespace {

// Each keeps the replica's state in memory until the repair ends.
constexpr int kMaxSourceCount = 3;

Status RepairAndVerify(engine::Partition& partition, std::span<const engine::LineIndex> indices,
                       std::string_view copies, std::span<const model::Digest> expected_digests,
                       size_t thread_count) {
  RETURN_IF_ERROR(partition.RepairMemory(indices, copies));
  ThreadPool threads(thread_count);
  const std::vector<model::Digest> digests =
      engine::ComputeRangeDigests(partition.store(), threads);
  const auto mismatch = std::ranges::mismatch(digests, expected_digests).in1;
  if (mismatch == digests.end()) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "cell range {} has an error that its checksums miss",
                   mismatch - digests.begin());
}

// Advances `state` with the partition. It stops at a step that does not follow `state`.
Status ApplySteps(engine::Partition& partition, const wire::DeltaReply& reply,
                  ReplicaState& state) {
  for (int index = 0; index <= reply.later_steps_size(); ++index) {
    const wire::DeltaReply& step = index == 0 ? reply : reply.later_steps(index - 1);
    if (step.after() != state.id || step.state().version() <= state.id.version()) break;
    RETURN_IF_ERROR(partition.ApplyDeltasBeforeRepair(
        Version(step.state().version()), {step.deltas().begin(), step.deltas().end()}));
    state.id = step.state();
    state.digest = step.digest();
    std::ranges::transform(state.range_digests, step.range_changes().digest_changes(),
                           state.range_digests.begin(), std::plus());
  }
  return OkStatus();
}

constexpr std::string_view kPeerOrigin = "of a peer";

}  // namespace

void MemoryRepairer::HandleDesiredState(const wire::DesiredState& desired_state) {
  const auto& sources = desired_state.sync().sources();
  if (sources.empty()) return;
  sources_.clear();
  for (int index = 0; index < std::min(sources.size(), kMaxSourceCount); ++index) {
    sources_.emplace_back(sources[index]);
  }
}

void MemoryRepairer::Start() {
  NEUROCUT_CHECK(!repair_);
  repair_.emplace(
      Repair{.state = *replica_.newest(), .transfer_id = environment_.DrawRandomBits()});
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [partition = replica_.Close(), thread_count = replica_.threads().thread_count()]() mutable {
        ThreadPool threads(thread_count);
        auto indices = engine::FindDamagedLines(partition->store(), threads);
        return std::pair(std::move(partition), std::move(indices));
      },
      [this](auto result) {
        repair_->partition = std::move(result.first);
        if (!result.second.ok()) return Finish(result.second.status());
        if (result.second->empty()) return StartVerification({}, kPeerOrigin);
        repair_->missing_lines = *std::move(result.second);
        AwaitLines();
      });
}

void MemoryRepairer::AwaitLines() {
  repair_->request_time = kDistantPast;
  repair_->deadline = environment_.GetTime() + environment_.tuning().storage.transfer_reply_timeout;
}

void MemoryRepairer::HandleLostState(const wire::StateId& state) {
  if (repair_ && repair_->state.id == state) repair_->is_state_lost = true;
}

TimePoint MemoryRepairer::Advance() {
  if (!repair_) return kDistantFuture;
  const TimePoint now = environment_.GetTime();
  if (now >= repair_->deadline) {
    const std::string message =
        fmt::format("no peer has sent the lines of version {}", repair_->state.id.version());
    if (repair_->is_catching_up) {
      Finish(absl::UnavailableError(message + ", or its deltas"));
      return now;
    }
    environment_.Log(runtime::Severity::kWarning, message);
    StartCorrection();
  }
  // A request without lines only renews the lease.
  if (now >= repair_->request_time) {
    repair_->request_time = now + environment_.tuning().GetPollInterval();
    wire::Envelope message;
    wire::StateTransferRequest& request = *message.mutable_state_transfer_request();
    request.set_transfer_id(repair_->transfer_id);
    request.set_partition(environment_.topology().GetPartition(environment_.self()).value());
    *request.mutable_state() = repair_->state.id;
    request.mutable_lines()->mutable_indices()->Assign(repair_->missing_lines.begin(),
                                                       repair_->missing_lines.end());
    environment_.Multicast(sources_, message);
    repair_->refusal_count = 0;
    if (repair_->needs_deltas && repair_->partition) {
      *message.mutable_delta_request()->mutable_after() = repair_->state.id;
      environment_.Multicast(sources_, message);
    }
  }
  return std::min(repair_->request_time, repair_->deadline);
}

void MemoryRepairer::HandleReply(wire::StateTransferReply& reply) {
  if (!repair_ || reply.transfer_id() != repair_->transfer_id || !repair_->partition) return;
  // The peers' delta logs move on meanwhile, so the timeout is not awaited.
  if (!reply.has_state() && ++repair_->refusal_count == sources_.size() &&
      !repair_->is_catching_up) {
    repair_->deadline = kDistantPast;
  }
  if (reply.state() != repair_->state.id || reply.lines().empty() ||
      reply.lines().size() != repair_->missing_lines.size() * sizeof(engine::CellLine)) {
    return;
  }
  if (repair_->is_catching_up) {
    engine::KeepIndependentValues(repair_->partition->store(), repair_->missing_lines,
                                  *reply.mutable_lines());
  }
  StartVerification(std::move(*reply.mutable_lines()), kPeerOrigin);
}

void MemoryRepairer::HandleDeltaReply(wire::DeltaReply& reply) {
  if (!repair_ || !repair_->needs_deltas || !repair_->partition || !reply.has_state() ||
      reply.after() != repair_->state.id) {
    return;
  }
  repair_->deadline = kDistantFuture;
  repair_->needs_deltas =
      !(reply.later_steps().empty() ? reply : *reply.later_steps().rbegin()).is_newest();
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [partition = std::move(repair_->partition), steps = reply, state = repair_->state]() mutable {
        Status status = ApplySteps(*partition, steps, state);
        return std::tuple(std::move(partition), std::move(state), std::move(status));
      },
      [this](auto result) {
        Status status;
        std::tie(repair_->partition, repair_->state, status) = std::move(result);
        status.ok() ? AwaitLines() : Finish(std::move(status));
      });
}

void MemoryRepairer::StartCorrection() {
  repair_->deadline = kDistantFuture;
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [partition = std::move(repair_->partition), indices = repair_->missing_lines]() mutable {
        StatusOr<std::string> copies = engine::CorrectLines(partition->store(), indices);
        return std::pair(std::move(partition), std::move(copies));
      },
      [this](auto result) {
        repair_->partition = std::move(result.first);
        if (result.second.ok())
          return StartVerification(*std::move(result.second), "that it corrected");
        repair_->is_catching_up = repair_->needs_deltas = true;
        repair_->missing_lines =
            engine::AddDependentLines(repair_->partition->store(), repair_->missing_lines);
        AwaitLines();
      });
}

void MemoryRepairer::StartVerification(std::string copies, std::string_view origin) {
  repair_->deadline = kDistantFuture;
  const size_t line_count = repair_->missing_lines.size();
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [partition = std::move(repair_->partition),
       indices = std::exchange(repair_->missing_lines, {}), copies = std::move(copies),
       digests = repair_->state.range_digests,
       thread_count = replica_.threads().thread_count()]() mutable {
        Status status = RepairAndVerify(*partition, indices, copies, digests, thread_count);
        return std::pair(std::move(partition), std::move(status));
      },
      [this, line_count, origin](auto result) {
        repair_->partition = std::move(result.first);
        if (result.second.ok()) {
          environment_.Log(runtime::Severity::kInfo,
                           fmt::format("repaired version {} with {} line(s) {}",
                                       repair_->state.id.version(), line_count, origin));
        }
        Finish(std::move(result.second));
      });
}

void MemoryRepairer::Finish(Status status) {
  Repair repair = *std::exchange(repair_, std::nullopt);
  if (repair.is_state_lost) status.Update(absl::AbortedError("the commit of its state is lost"));
  if (status.ok()) {
    replica_.Open(std::move(repair.partition),
                  {.id = repair.state.id,
                   .digest = repair.state.digest,
                   .range_digests = std::move(repair.state.range_digests)});
  }
  on_done_(status, std::move(repair.partition));
}

}  // namespace neurocut::state
