#include "training/attempt_supervisor.h"

#include <algorithm>
#include <bit>

namespace neurocut::training {

TimePoint AttemptSupervisor::Advance() {
  using Phase = AttemptDriver::Phase;
  AttemptRunner& attempts = parts_.attempts;
  if (!attempts.has_attempt()) return kDistantFuture;
  const TimePoint deadline = attempts.Advance();
  const AttemptDriver& attempt = attempts.attempt();
  const bool is_replay = attempt.plan().is_replay;
  const TimePoint now = parts_.environment.GetTime();
  const Duration progress_timeout = parts_.environment.tuning().steps.progress_timeout *
                                    (is_replay ? attempts.timeout_scale() : 1);
  // A broken link must be found first, since a smaller step would need it too.
  const Duration attempt_timeout =
      std::max(attempts.timeout_scale() * parts_.sizer.GetAttemptTimeout(),
               2 * attempt.plan().timeout_scale * parts_.environment.tuning().link_timeout);
  // Smaller steps would repeat its finished passes.
  const bool is_finishing =
      attempt.has_cut() && now - attempt.progress_time() < parts_.environment.tuning().link_timeout;
  if (attempt.phase() == Phase::kFailed) {
    HandleFailedAttempt(attempt.failure());
  } else if (!parts_.replicas.is_every_partition_covered()) {
    attempts.DiscardAttempt();
  } else if (attempt.phase() == Phase::kPrepared) {
    return kDistantFuture;
  } else if (now - attempt.progress_time() >= progress_timeout) {
    HandleFailedAttempt({.reason = "no pass or group completed within the timeout"});
  } else if (!is_replay && !is_finishing && !attempt.plan().batches.empty() &&
             !parts_.step.IsLarge() && now - attempt.start_time() >= attempt_timeout) {
    SplitStep("is too slow");
  } else {
    return deadline;
  }
  parts_.replicas.AdmitServers();
  return kDistantFuture;
}

void AttemptSupervisor::HandleFailedAttempt(AttemptFailure failure) {
  runtime::Environment& environment = parts_.environment;
  OpenStep& step = parts_.step;
  // A replayed step has been computed before, so its batches are not at fault.
  const bool has_new_batches = !parts_.attempts.attempt().plan().is_replay && !step.empty();
  const AttemptPlan& plan = parts_.attempts.attempt().plan();
  // A slow replica leaves its passes, and so their gradients, to the others of its group.
  const bool may_need_less_memory =
      plan.retains_executions ||
      (plan.batches.size() == 1 && !plan.has_equal_weights &&
       plan.view.ListServers().size() > environment.topology().partition_count);
  parts_.attempts.DiscardAttempt();
  if (failure.cause == AttemptFailure::Cause::kOverMemoryBudget) {
    return may_need_less_memory ? parts_.attempts.MinimizeNextMemory()
                                : HandleOverMemoryBudget(failure);
  }
  if (failure.cause == AttemptFailure::Cause::kFullHistory) {
    environment.Log(runtime::Severity::kInfo, "delaying a step: " + failure.reason);
    return step.Withdraw();
  }
  // The next attempt at the same step leaves that batch out.
  if (failure.cause == AttemptFailure::Cause::kRejectedBatch) {
    return environment.Log(runtime::Severity::kInfo, "repeating an attempt: " + failure.reason);
  }
  const FailureClassifier::Diagnosis diagnosis =
      has_new_batches ? parts_.failure_classifier.ClassifyFailure(failure, parts_.replicas.view())
                      : FailureClassifier::Diagnosis{.are_servers_faulty = true};
  if (diagnosis.are_servers_faulty) {
    parts_.attempts.ExcludeFailedServers(failure);
    parts_.attempts.ObserveFailedAttempt();
    if (const uint32_t count = parts_.attempts.failed_attempt_count();
        failure.failed_servers.empty() && (count < 8 || std::has_single_bit(count))) {
      environment.Log(
          runtime::Severity::kWarning,
          fmt::format("repeating an attempt: {} (failure {} in a row)", failure.reason, count));
    }
  }
  if (!has_new_batches) return;
  if (failure.cause == AttemptFailure::Cause::kMissingRows || diagnosis.defers_batches) {
    step.ExpireSegments();
  }
  const size_t batch_count = step.batches().size();
  if (!diagnosis.are_batches_faulty) parts_.sizer.ObserveFailure(SumSizes(step.batches()));
  step.Withdraw();
  if (!diagnosis.are_batches_faulty) return;
  environment.Log(
      runtime::Severity::kWarning,
      fmt::format("cannot compute a step of {} batches: {}", batch_count, failure.reason));
  parts_.batches.BisectFailedBatches(batch_count, failure.reason);
  if (batch_count == 1) parts_.failure_classifier.ObserveRefusedBatch();
}

void AttemptSupervisor::HandleOverMemoryBudget(const AttemptFailure& failure) {
  if (parts_.step.batches().size() != 1) return SplitStep("needs too much memory");
  LoggedBatch& batch = parts_.step.batches().front();
  if (!batch.rejection.empty()) return;
  const runtime::Topology& topology = parts_.environment.topology();
  const PartitionId partition = topology.GetPartition(failure.failed_servers.front());
  if (parts_.replicas.view().ListGroupMembers(topology, partition).size() ==
      topology.GetReplicaCount(partition)) {
    batch.rejection = failure.reason;
    return;
  }
  // The replicas share the gradients, so the whole group may have the memory.
  parts_.step.Withdraw();
  parts_.batches.RefuseReturnedBatch(
      wire::Outcome::OVERLOADED,
      fmt::format("{}, or send it again once partition {} has all its replicas", failure.reason,
                  partition.value()));
}

void AttemptSupervisor::SplitStep(std::string_view problem) {
  parts_.environment.Log(
      runtime::Severity::kWarning,
      fmt::format("splitting a step of {} batches that {}", parts_.step.batches().size(), problem));
  parts_.sizer.ObserveTimeout(SumSizes(parts_.step.batches()));
  parts_.step.Withdraw();
}

}  // namespace neurocut::training
