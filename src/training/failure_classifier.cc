#include "training/failure_classifier.h"

namespace neurocut::training {
namespace {

constexpr Duration kErrorWindow = 60s;
// A batch that hangs or crashes its servers causes no error message. After this many failures in a
// row, the timeouts are at their longest and the servers have been replaced, with no success.
constexpr uint32_t kMaxFailureCount = 6;

}  // namespace

FailureClassifier::Blame FailureClassifier::ClassifyFailure(const StallVerdict& failure,
                                                            const runtime::ServerSet& view) {
  if (!failure.broken_links.empty()) return {.is_on_suspects = true};
  if (failure.computation_error.empty()) {
    return {.is_on_suspects = true, .is_on_batches = ++failure_count_ >= kMaxFailureCount};
  }
  const TimePoint now = environment_.GetTime();
  const runtime::Topology& topology = environment_.topology();
  const NodeId server = failure.suspects.front();
  error_times_[server] = now;
  std::erase_if(error_times_,
                [now](const auto& entry) { return now - entry.second > kErrorWindow; });
  const bool is_server_faulty =
      error_times_.size() == 1 &&
      view.ListGroupMembers(topology, topology.GetPartition(server)).size() > 1;
  return {.is_on_suspects = is_server_faulty, .is_on_batches = !is_server_faulty};
}

}  // namespace neurocut::training
