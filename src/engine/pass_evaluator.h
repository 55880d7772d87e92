// One partition's part of a pass, as a sequence of stages with an exchange after each.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "engine/gradient_accumulator.h"
#include "engine/partition.h"
#include "engine/workspace.h"
#include "model/global_parameters.h"
#include "model/rows.h"

namespace neurocut::engine {

struct PassState;

// The sequence of kinds depends only on the model's settings and on whether the pass trains.
enum class StageOutputKind {
  kBroadcast,  // payloads[0] goes to every partition.
  kScatter,    // payloads[p] goes to partition p.
  kSum,        // Every partition gets the sum of all partitions' payloads[0].
  kResult,     // The pass has ended; the client gets the sum of all partitions' payloads[0].
};

// For kSum and kResult a payload is an int64 array. Arrays are added element by element modulo
// 2^64, and a shorter array counts as padded with zeros.
struct StageOutput {
  StageOutputKind kind = StageOutputKind::kResult;
  std::vector<std::string> payloads;
  // For kBroadcast, either empty or one element for each record of the payload: only a partition p
  // with bit p % 64 set needs that record. See SplitBroadcast.
  std::vector<uint64_t> destinations;
};

struct StageInput {
  PartitionId origin;  // Not meaningful for kSum.
  std::string_view payload;
};

struct TrainingInput {
  std::vector<uint8_t> labels;             // One for each row.
  std::vector<uint32_t> batch_row_counts;  // The rows are these batches, one after another.
};

// Not thread-safe. `partition` and `gradients` must outlive it, and `version` must stay readable.
// The partition may gain newer versions between calls. The caller validates the arguments: one
// threshold for each layer, input ids of this model, and labels and batches that cover the rows.
class PassEvaluator {
 public:
  // A scoring pass.
  PassEvaluator(const Partition& partition, Version version, model::GlobalParameters parameters,
                model::RowBatch rows);
  // A training pass. A batch with a row over the work limit adds nothing to `gradients`.
  PassEvaluator(const Partition& partition, Version version, model::GlobalParameters parameters,
                model::RowBatch rows, TrainingInput training, GradientAccumulator& gradients);
  PassEvaluator(PassEvaluator&&) noexcept;
  PassEvaluator& operator=(PassEvaluator&&) noexcept;
  ~PassEvaluator();

  // Computes about 0.3 ms of the present stage (bounded by counting work, not by a clock), and
  // returns true once the stage is complete.
  bool ComputeSlice(Workspace& workspace);
  // Call once after each complete stage. A scoring pass may skip it.
  StageOutput TakeOutput();
  // During a kBroadcast exchange, replaces outputs[k] with a payload of the records i of any
  // partition's `payload` for which destinations[i] & filters[k] is not 0. Returns false if it is
  // malformed.
  bool SplitBroadcast(std::string_view payload, std::span<const uint64_t> destinations,
                      std::span<const uint64_t> filters, std::span<std::string> outputs) const;
  // Starts the next stage with the result of the exchange: one element for kSum, and otherwise the
  // non-empty payloads for this partition, its own included, in any order. The payloads need not
  // outlive the call. Fails on a malformed payload; the pass must then be discarded.
  Status AcceptInputs(std::span<const StageInput> inputs, Workspace& workspace);

 private:
  std::unique_ptr<PassState> state_;
};

}  // namespace neurocut::engine
