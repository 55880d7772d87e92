#include "bench/simulation/trace_collector.h"

#include <algorithm>
#include <ranges>

namespace neurocut::simulation {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

TraceCollector::TraceCollector(Scheduler& scheduler, SimulatedCluster& cluster, TimePoint end_time)
    : scheduler_(scheduler), cluster_(cluster), end_time_(end_time) {
  PollStatus();
}

void TraceCollector::PollStatus() {
  if (scheduler_.now() > end_time_) return;
  scheduler_.Schedule(kPollInterval, [this] { PollStatus(); });
  cluster_.CallGateway(cluster_.topology().GetGateway(0), [this](runtime::GatewayService& service) {
    service.GetStatus([this](const StatusOr<runtime::StatusReply>& reply) {
      if (!reply.ok() || !reply->report) return;
      last_reports_[reply->report->epoch()] = reply->report->step_delays();
      last_report_time_ = scheduler_.now();
      if (first_report_) return;
      first_report_ = reply->report->step_delays();
      first_report_time_ = scheduler_.now();
    });
  });
}

void TraceCollector::FillSummary(RunSummary& summary) const {
  summary.phase_times.assign(wire::AttemptTrace::Phase_ARRAYSIZE, 0);
  summary.delay_times.assign(wire::Wait::Kind_ARRAYSIZE, 0);
  if (!first_report_) return;
  const auto get_growth = [this](const auto& get_counter) {
    double growth = -static_cast<double>(std::invoke(get_counter, *first_report_));
    for (const wire::StepDelayReport& report : std::views::values(last_reports_)) {
      growth += static_cast<double>(std::invoke(get_counter, report));
    }
    return growth;
  };
  const double step_count = get_growth(&wire::StepDelayReport::prepared_attempt_count);
  const double discarded_count = get_growth(&wire::StepDelayReport::discarded_attempt_count);
  summary.step_time = ToMilliseconds(last_report_time_ - first_report_time_) / step_count;
  summary.rows_per_step = summary.applied_rows_per_second * summary.step_time / 1e3;
  summary.discarded_attempt_percent = 100 * discarded_count / (step_count + discarded_count);
  for (int index = 0; double& time : summary.phase_times) {
    time = 1e3 * get_growth([&](const auto& report) { return report.phase_seconds(index); });
    time /= step_count;
    ++index;
  }
  for (int index = 0; double& time : summary.delay_times) {
    time = 1e3 * get_growth([&](const auto& report) { return report.delay_seconds(index); });
    time /= step_count;
    ++index;
  }
}

}  // namespace neurocut::simulation
