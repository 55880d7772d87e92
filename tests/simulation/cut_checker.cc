#include "tests/simulation/cut_checker.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "dataflow/task_id.h"

namespace neurocut::simulation {

void CutChecker::OnSend(NodeId /*sender*/, std::span<const NodeId> /*receivers*/,
                        const wire::Envelope& message) {
  if (message.has_segment()) {
    std::vector<BatchIdentity>& batches = segments_[runtime::GetSegmentKey(message.segment())];
    batches.clear();
    for (const wire::Batch& batch : message.segment().batches()) {
      batches.push_back({batch.producer_id(), batch.sequence(), batch.labels().size()});
    }
  } else if (message.has_training_request()) {
    const wire::TrainingRequest& request = message.training_request();
    Passes& passes = passes_.try_emplace(request.attempt(), request.base().state()).first->second;
    CheckBase(request.attempt(), request.base().state());
    for (const wire::TrainingRequest::Pass& pass : request.passes()) {
      scheduler_.Expect(passes.executions.try_emplace(pass.number(), pass).second,
                        "two executions have the number {}", pass.number());
    }
  } else if (message.stage_request().has_attempt()) {
    CheckBase(message.stage_request().attempt(), message.stage_request().state());
  } else if (message.has_pass_report()) {
    const wire::PassReport& report = message.pass_report();
    passes_[report.attempt()].executions[report.pass_number()].gradient_servers.assign(
        report.gradient_servers().begin(), report.gradient_servers().end());
  } else if (message.has_prepare()) {
    AddPrepare(message.prepare());
  }
}

void CutChecker::CheckBase(const wire::AttemptId& first_attempt, const wire::StateId& base) {
  const auto found = passes_.find(first_attempt);
  scheduler_.Expect(found == passes_.end() || found->second.base == base,
                    "the passes of attempt {}.{} are used on a second base state, version {}",
                    first_attempt.epoch(), first_attempt.number(), base.version());
}

void CutChecker::AddPrepare(const wire::Prepare& prepare) {
  CheckBase(prepare.first_attempt(), prepare.base());
  Cut& cut = cuts_.try_emplace(prepare.attempt(), prepare.first_attempt()).first->second;
  bool is_same_cut = cut.first_attempt == prepare.first_attempt();
  for (int index = 0; const wire::Prepare::TaskIds& tasks : prepare.retained_tasks()) {
    const std::multiset<uint64_t> ids(tasks.ids().begin(), tasks.ids().end());
    is_same_cut &= cut.task_ids.try_emplace(prepare.members(index++), ids).first->second == ids;
  }
  scheduler_.Expect(is_same_cut, "attempt {}.{} has two cuts", prepare.attempt().epoch(),
                    prepare.attempt().number());
}

std::vector<const CutChecker::Execution*> CutChecker::ListExecutions(const Passes& passes,
                                                                     const Cut& cut) {
  std::multiset<std::pair<uint64_t, uint32_t>> tasks;  // Each has its id and its server.
  for (const auto& [server, ids] : cut.task_ids) {
    for (const uint64_t id : ids) tasks.emplace(id, server);
  }
  std::vector<const Execution*> executions;
  std::multiset<std::pair<uint64_t, uint32_t>> expected_tasks;
  for (const auto& [number, execution] : passes.executions) {
    if (execution.gradient_servers.empty()) continue;
    if (execution.plan.is_retained()) {
      if (!tasks.contains({dataflow::MakeTaskId(number, 0), execution.gradient_servers[0]}))
        continue;
      for (uint32_t call_index = 0; const uint32_t server : execution.gradient_servers) {
        expected_tasks.emplace(dataflow::MakeTaskId(number, call_index++), server);
      }
    }
    executions.push_back(&execution);
  }
  scheduler_.Expect(tasks == expected_tasks, "the groups committed different cuts");
  return executions;
}

void CutChecker::CheckRows(const Passes& passes, const Cut& cut, const wire::Record& record) {
  // By batch and row, the number of executions of the cut. Absent for a rejected batch.
  std::map<BatchIdentity, std::optional<std::vector<int>>> execution_counts;
  for (const wire::SegmentReference& segment : record.segments()) {
    for (int index = 0; index + 1 < segment.batch_ranges_size(); index += 2) {
      for (uint32_t position = segment.batch_ranges(index);
           position < segment.batch_ranges(index + 1); ++position) {
        const BatchIdentity& batch = segments_.at(runtime::GetSegmentKey(segment)).at(position);
        auto& counts = execution_counts[batch];
        if (std::ranges::count(segment.rejected_batches(), position) == 0) {
          counts.emplace(batch.row_count);
        }
      }
    }
  }
  for (const Execution* execution : ListExecutions(passes, cut)) {
    for (const wire::BatchSlice& slice : execution->plan.slices()) {
      const auto found = execution_counts.find(
          segments_.at(runtime::GetSegmentKey(slice.segment())).at(slice.position()));
      scheduler_.Expect(found != execution_counts.end(),
                        "the cut of version {} has rows that its record lacks", record.version());
      if (found == execution_counts.end() || !found->second) continue;
      for (uint32_t row = 0; row < slice.row_count(); ++row) {
        ++found->second->at(slice.row_begin() + row);
      }
    }
  }
  for (const auto& counts : std::views::values(execution_counts)) {
    scheduler_.Expect(!counts || std::ranges::count(*counts, 1) == std::ssize(*counts),
                      "a row of version {} is not in exactly one execution of its cut",
                      record.version());
  }
}

void CutChecker::OnDecision(const wire::Decision& decision, bool /*is_late*/) {
  const wire::Record& record = decision.record();
  const auto cut = cuts_.extract(record.state().attempt());
  if (cut.empty() || record.segments().empty()) return;
  const auto passes = passes_.find(cut.mapped().first_attempt);
  if (passes != passes_.end()) CheckRows(passes->second, cut.mapped(), record);
}

}  // namespace neurocut::simulation
