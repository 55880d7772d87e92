// What a gateway offers to its public interfaces, with rows already validated and encoded.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/time.h"
#include "model/explanation.h"
#include "runtime/score_trace.h"
#include "runtime/topology.h"
#include "wire/export.pb.h"
#include "wire/log.pb.h"
#include "wire/status.pb.h"

namespace neurocut::runtime {

// A reply may be written only while its version is younger than this. The margin below 2 seconds
// covers clocks that run at different rates.
inline constexpr Duration kMaxVersionAge = 1990ms;
inline constexpr Duration kDefaultScoreTimeout = 1900ms;
inline constexpr Duration kMaxScoreTimeout = 60s;
inline constexpr size_t kMaxProducerIdBytes = 128;
inline constexpr std::string_view kBenchProducerPrefix = "bench-";
inline constexpr uint64_t kMaxSequence = (uint64_t{1} << 63) - 1;

// A version that is at least as new as any that a client had seen when the request arrived.
struct CurrentVersion {
  Version version;
  // The version was committed after this time on the gateway's clock; kDistantPast if unknown.
  TimePoint committed_after = kDistantPast;
};

// The first row of a request in which a required field has no value.
struct AbsentField {
  uint32_t row_index = 0;
  uint32_t required_index = 0;  // In GuardSettings::required_fields.
};

// Admission refuses no request of this connection, so that an overloaded gateway stays ready.
inline constexpr uint64_t kProbeConnectionId = uint64_t{1} << 63;

struct ScoreRequest {
  // The rows that are no variants. Only they fail the request for the work limit.
  uint32_t CountOwnRows() const { return explanation ? explanation->row_count() : row_count; }

  std::string rows;        // RowBatch::Encode.
  uint32_t row_count = 0;  // From 1 to kMaxRowsPerRequest.
  Version min_version;
  Duration timeout = kDefaultScoreTimeout;
  // Shared by the requests of one connection or gRPC call, whose replies are written in order. Once
  // it is stopped, the service may drop the request, and call its handler with kCancelled.
  std::stop_token cancellation;
  uint64_t connection_id = 0;     // Open connections differ in it, and get equal shares.
  float max_input_magnitude = 1;  // RowBatch::GetMaxMagnitude.
  // By ascending row. The service fails with kInvalidArgument unless all of them are suspended.
  std::vector<AbsentField> absent_fields;
  std::shared_ptr<const model::ExplanationPlan> explanation;  // Null unless `rows` has variants.
};

struct ScoreReply {
  CurrentVersion current;
  std::vector<float> logits;
  ScoreStageTimes stage_times;
  // Of `current.version`. The logits hold for every version with this state.
  std::optional<wire::StateId> state;
  model::Reasons reasons;  // Set by the public interface, which then removes the variants' logits.
};

struct TrainRequest {
  // What the batch is charged to the byte limits, beyond a constant for it and for each row.
  size_t CountBytes() const {
    return rows.size() + sizeof(float) * weights.size() +
           (file_rows ? file_rows->ByteSizeLong() : 0);
  }

  std::string producer_id;
  uint64_t sequence = 0;
  std::string rows;    // RowBatch::Encode.
  std::string labels;  // One byte, 0 or 1, for each of 1 to kMaxRowsPerRequest rows.
  bool return_logits = false;
  // Fail with kAlreadyExists if the producer has another applied batch.
  bool only_if_first = false;
  std::string producer_metadata;  // See wire::Batch.
  uint32_t max_step_rows = 0;     // See wire::Submission.
  // Of the transactions' field values, which `rows` does not determine. Absent for raw inputs.
  std::optional<uint64_t> field_value_hash;
  std::optional<wire::FileRows> file_rows;
  // See wire::Batch. With a last_sequence, `rows` and `labels` may be empty.
  std::optional<uint64_t> last_sequence;
  std::optional<uint64_t> no_rollback_after;
  std::vector<float> weights;  // As in wire::Batch.
  bool is_complete = false;    // See wire::LabelRunSummary.
  uint64_t connection_id = 0;  // As in ScoreRequest. 0 if unknown.
  // HashBytes(rows, HashBytes(labels)), if the parser has spared the node's thread that work.
  std::optional<uint64_t> row_hash;
  // See wire::Batch.
  std::optional<std::string> previous_metadata;
  std::string unless_claimed_by;
};

struct TrainReply {
  Version version;
  Version applied_version;
  bool is_duplicate = false;
  // At version applied_version - 1. Empty for a duplicate, or unless return_logits was set.
  std::vector<float> logits;
  std::optional<Version> last_rollback_version;  // See wire::Outcomes.
};

struct StatusReply {
  // Absent while no majority of controllers answers, and before the first commit.
  std::optional<CurrentVersion> current;
  uint64_t digest = 0;        // Of `current`.
  uint64_t applied_rows = 0;  // At `current`.
  // Absent while no coordinator answers.
  std::optional<wire::ClusterReport> report;
  // A partition of which this gateway reaches no server that holds `current`.
  std::optional<PartitionId> unreachable_partition;
  std::optional<wire::GuardReport> guards;  // At `current` or a later version.
  // It has every node of `report`. Null while the first configuration holds.
  std::shared_ptr<const Topology> topology;
  wire::AddedFields added_fields;  // At `current`.

  bool CanScore(TimePoint now) const {
    return current && now - current->committed_after < kMaxVersionAge && !unreachable_partition &&
           (!report || report->phase() == "running");
  }
};

struct ProducerReply {
  Version version;  // The ranges include every batch that was acknowledged before the request.
  std::vector<wire::SequenceRange> ranges;
  std::string metadata;  // See wire::Batch::producer_metadata.
  wire::ProducerState::RolledBack rolled_back = wire::ProducerState::NONE;
  wire::LearnedRowsReply learned_rows;  // From QueryLearnedRows, which sets no other but `version`.
  std::vector<wire::EpochStart> lineage;  // Likewise, from QueryRunner::GetFullLineage.
  std::vector<wire::SequenceRange> rolled_back_ranges;
  std::vector<wire::SequenceRange> possibly_rolled_back_ranges;
};

template <typename Reply>
using ReplyHandler = std::move_only_function<void(StatusOr<Reply>)>;

struct ScoreCall {
  ScoreRequest request;
  ReplyHandler<ScoreReply> on_reply;
};

struct AdminCall {
  wire::AdminRequest request;
  // The newest version that the sender has seen. The action starts only while that is recent.
  // Absent only for READ_STATE.
  std::optional<Version> seen_version;
  std::stop_token cancellation;  // As in ScoreRequest.
};

// Each handler is called exactly once, possibly before the method returns. Errors use the status
// codes of base/status.h. An implementation states which threads may call it and run the handlers.
class GatewayService {
 public:
  virtual ~GatewayService() = default;

  virtual void Score(ScoreRequest request, ReplyHandler<ScoreReply> on_reply) = 0;
  // Calls Score for each of `calls`, in order.
  virtual void SubmitScores(std::vector<ScoreCall> calls) {
    for (ScoreCall& call : calls) Score(std::move(call.request), std::move(call.on_reply));
  }
  virtual void Train(TrainRequest request, ReplyHandler<TrainReply> on_reply) = 0;
  virtual void GetStatus(ReplyHandler<StatusReply> on_reply) = 0;
  // The reply has every field whose addition was acknowledged before the call.
  virtual void ReadAddedFields(ReplyHandler<wire::AddedFields> on_reply) {
    on_reply(wire::AddedFields());
  }
  virtual void GetProducer(std::string producer_id, ReplyHandler<ProducerReply> on_reply) = 0;
  // NOLINTNEXTLINE(performance-unnecessary-value-param): overrides keep the keys.
  virtual void QueryLearnedRows(wire::LearnedRowsQuery /*query*/,
                                ReplyHandler<ProducerReply> on_reply) {
    on_reply(absl::UnavailableError("this service has no record of learned rows"));
  }
  // NOLINTNEXTLINE(performance-unnecessary-value-param): overrides keep the request.
  virtual void Export(wire::ExportRequest /*request*/, ReplyHandler<wire::ExportReply> on_reply) {
    on_reply(absl::UnavailableError("this service has no parameters to export"));
  }
  // A refused action is an error. After kDeadlineExceeded, resend the same `request`.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): overrides keep the request.
  virtual void Administer(AdminCall /*call*/, ReplyHandler<wire::AdminReply> on_reply) {
    on_reply(absl::UnavailableError("this service has no cluster to administer"));
  }
};

}  // namespace neurocut::runtime
