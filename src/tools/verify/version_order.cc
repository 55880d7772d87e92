#include "tools/verify/version_order.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <variant>
#include <vector>

namespace neurocut::tools {
namespace {

constexpr uint64_t kMaxVersionAgeMs = 2000;

// A version that a client received. For a group of scores, the times are the earliest reply and the
// latest request, which are the strictest for every check.
struct Observation {
  int64_t send_time_us = 0;
  int64_t reply_time_us = 0;
  uint64_t version = 0;
  std::variant<BatchRef, ScoresRef, SampleRef> request;
};

std::string DescribeObservation(const Observation& observation) {
  return std::visit([](auto request) { return DescribeRequest(request); }, observation.request);
}

void AppendObservations(const NamedHistory& source, std::vector<Observation>& observations) {
  for (const history::TrainingBatch& batch : source.content.batches()) {
    if (const auto* reply = FindAcknowledgement({&source, &batch})) {
      observations.push_back({reply->send_time_us(), reply->reply_time_us(), reply->version(),
                              BatchRef{&source, &batch}});
    }
  }
  for (const history::ScoredVersion& scores : source.content.scored_versions()) {
    observations.push_back({scores.last_send_time_us(), scores.first_reply_time_us(),
                            scores.version(), ScoresRef{&source, &scores}});
  }
  for (const history::StatusSample& sample : source.content.status_samples()) {
    observations.push_back({sample.send_time_us(), sample.reply_time_us(), sample.version(),
                            SampleRef{&source, &sample}});
  }
}

// The newest version that one machine had seen, as a function of time.
class SeenVersions {
 public:
  explicit SeenVersions(std::vector<Observation> observations) {
    std::ranges::sort(observations, {}, &Observation::reply_time_us);
    for (const Observation& observation : observations) {
      if (increases_.empty() || observation.version > increases_.back().version) {
        increases_.push_back(observation);
      }
    }
  }

  // Returns nullptr if no reply had arrived by `time_us`.
  const Observation* FindNewest(int64_t time_us) const {
    const auto next =
        std::ranges::upper_bound(increases_, time_us, {}, &Observation::reply_time_us);
    return next == increases_.begin() ? nullptr : &*(next - 1);
  }

  // The first reply with `version` or a later one. `version` must have been observed.
  const Observation& FindFirst(uint64_t version) const {
    return *std::ranges::lower_bound(increases_, version, {}, &Observation::version);
  }

 private:
  std::vector<Observation> increases_;  // Reply times and versions both ascend.
};

// Returns an empty string if the observation is in order.
std::string FindOrderViolation(const SeenVersions& seen, const Observation& observation) {
  if (const Observation* newest = seen.FindNewest(observation.send_time_us);
      newest != nullptr && newest->version > observation.version) {
    return fmt::format("got version {} after {} had returned version {}", observation.version,
                       DescribeObservation(*newest), newest->version);
  }
  // A step that was already committed when a batch could first be accepted cannot contain it. If
  // the acknowledgement is a duplicate, another process may have sent the batch earlier.
  const BatchRef* batch = std::get_if<BatchRef>(&observation.request);
  if (batch == nullptr || FindAcknowledgement(*batch)->duplicate()) return {};
  const uint64_t applied_version = FindAcknowledgement(*batch)->applied_version();
  const auto first_attempt = std::ranges::find_if_not((*batch)->attempts(), IsRefused);
  if (const Observation* newest = seen.FindNewest(first_attempt->send_time_us());
      newest != nullptr && newest->version >= applied_version) {
    return fmt::format("got applied_version {} after {} had returned version {}", applied_version,
                       DescribeObservation(*newest), newest->version);
  }
  return {};
}

void CheckFreshness(const SeenVersions& seen, ScoresRef scores, Check& check) {
  const Observation& first = seen.FindFirst(scores->version());
  const double age_ms =
      (static_cast<double>(scores->last_send_time_us()) - first.reply_time_us) / 1000;
  const uint64_t stated_age_ms = scores->max_version_age_ms();
  check.Expect(age_ms <= kMaxVersionAgeMs && stated_age_ms < kMaxVersionAgeMs, [&] {
    if (stated_age_ms >= kMaxVersionAgeMs) {
      return fmt::format("one of {} has version_age_ms {}, which must be below {}",
                         DescribeRequest(scores), stated_age_ms, kMaxVersionAgeMs);
    }
    return fmt::format(
        "the last of {} was requested {:.1f} ms after {} had returned version {}; the limit is {} "
        "ms",
        DescribeRequest(scores), age_ms, DescribeObservation(first), first.version,
        kMaxVersionAgeMs);
  });
}

void CheckConnectionOrder(const NamedHistory& source, Check& check) {
  const history::History& content = source.content;
  check.Expect(content.connection_regression_count() == 0, [&] {
    std::string text = fmt::format(
        "in {}, {} scores have a lower version than an earlier score on "
        "the same connection",
        source.name, content.connection_regression_count());
    if (content.connection_regressions().empty()) return text;
    const history::ConnectionRegression& first = content.connection_regressions(0);
    return text + fmt::format("; row {} of stream {} got version {} after version {}", first.row(),
                              content.streams(first.stream_index()).id(), first.version(),
                              first.previous_version());
  });
}

}  // namespace

void CheckVersionOrder(std::span<const NamedHistory> histories, VerificationReport& report) {
  std::map<std::string_view, std::vector<Observation>> machines;
  for (const NamedHistory& source : histories) {
    AppendObservations(source, machines[source.content.machine_id()]);
    CheckConnectionOrder(source, report.connection_order);
  }
  for (auto& [machine_id, observations] : machines) {
    const SeenVersions seen(observations);
    std::ranges::sort(observations, {}, &Observation::send_time_us);
    for (const Observation& observation : observations) {
      const std::string violation = FindOrderViolation(seen, observation);
      report.version_order.Expect(
          violation.empty(), [&] { return DescribeObservation(observation) + " " + violation; });
      if (const ScoresRef* scores = std::get_if<ScoresRef>(&observation.request)) {
        CheckFreshness(seen, *scores, report.freshness);
      }
    }
  }
}

}  // namespace neurocut::tools
