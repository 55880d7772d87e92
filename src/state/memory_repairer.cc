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
                       std::optional<std::string> copies,
                       std::span<const model::Digest> expected_digests, size_t thread_count) {
  if (!copies) {
    ASSIGN_OR_RETURN(copies, engine::CorrectLines(partition.store(), indices));
  }
  RETURN_IF_ERROR(partition.RepairMemory(indices, *copies));
  ThreadPool threads(thread_count);
  const std::vector<model::Digest> digests =
      engine::ComputeRangeDigests(partition.store(), threads);
  const auto mismatch = std::ranges::mismatch(digests, expected_digests).in1;
  if (mismatch == digests.end()) return OkStatus();
  return MakeError(StatusCode::kDataLoss, "cell range {} has an error that its checksums miss",
                   mismatch - digests.begin());
}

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
        if (result.second->empty()) return StartVerification(std::string());
        repair_->missing_lines = *std::move(result.second);
        repair_->request_time = kDistantPast;
        repair_->deadline =
            environment_.GetTime() + environment_.tuning().storage.transfer_reply_timeout;
      });
}

void MemoryRepairer::HandleLostState(const wire::StateId& state) {
  if (repair_ && repair_->state.id == state) repair_->is_state_lost = true;
}

TimePoint MemoryRepairer::Advance() {
  if (!repair_) return kDistantFuture;
  const TimePoint now = environment_.GetTime();
  if (now >= repair_->deadline) {
    environment_.Log(
        runtime::Severity::kWarning,
        fmt::format("no peer has sent the lines of version {}", repair_->state.id.version()));
    StartVerification(std::nullopt);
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
  }
  return std::min(repair_->request_time, repair_->deadline);
}

void MemoryRepairer::HandleReply(wire::StateTransferReply& reply) {
  if (repair_ && reply.transfer_id() == repair_->transfer_id && !reply.lines().empty() &&
      reply.lines().size() == repair_->missing_lines.size() * sizeof(engine::CellLine)) {
    StartVerification(std::move(*reply.mutable_lines()));
  }
}

void MemoryRepairer::StartVerification(std::optional<std::string> copies) {
  repair_->deadline = kDistantFuture;
  const std::string_view origin = copies ? "of a peer" : "that it corrected";
  const size_t line_count = repair_->missing_lines.size();
  runtime::RunJobWithResult(
      environment_, runtime::JobQueue::kCompute,
      [partition = std::move(repair_->partition),
       indices = std::exchange(repair_->missing_lines, {}), copies = std::move(copies),
       digests = repair_->state.range_digests,
       thread_count = replica_.threads().thread_count()]() mutable {
        Status status =
            RepairAndVerify(*partition, indices, std::move(copies), digests, thread_count);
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
