#include "training/failure_classifier.h"

namespace neurocut::training {
namespace {

// A batch that hangs or crashes its servers causes no error message. After this many failures in a
// row, the timeouts are at their longest and the servers have been replaced, with no success.
constexpr uint32_t kMaxFailureCount = 6;

}  // namespace

FailureClassifier::Diagnosis FailureClassifier::ClassifyFailure(const AttemptFailure& failure,
                                                                const runtime::ServerSet& view) {
  if (failure.cause == AttemptFailure::Cause::kStall) {
    return {.are_suspects_faulty = true,
            .are_batches_faulty = ++failure_count_ >= kMaxFailureCount};
  }
  if (failure.cause != AttemptFailure::Cause::kComputation) return {.are_suspects_faulty = true};
  if (failure.suspects.empty()) return {.are_batches_faulty = true};
  const runtime::Topology& topology = environment_.topology();
  const NodeId server = failure.suspects.front();
  const bool is_server_faulty =
      !std::exchange(has_seen_error_, true) &&
      view.ListGroupMembers(topology, topology.GetPartition(server)).size() > 1;
  return {.are_suspects_faulty = is_server_faulty, .are_batches_faulty = !is_server_faulty};
}

}  // namespace neurocut::training
