#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "engine/rollback_delta.h"
#include "state/checkpoint_reader.h"
#include "state/replica.h"

namespace neurocut::state {

// Makes the snapshot that the coordinator names the replica's prepared state. That can take
// minutes, so it is done in slices and before the attempt, while the newest state serves scores.
// The attempt then only gives the prepared state its id.
class RollbackPreparer {
 public:
  // The reference arguments must outlive this object. `report_result` asks for a status message.
  RollbackPreparer(runtime::Environment& environment, const model::Network& network,
                   Replica& replica, std::function<void()> report_result)
      : environment_(environment),
        network_(network),
        replica_(replica),
        report_result_(std::move(report_result)) {}

  void HandleDesiredState(const wire::DesiredState& desired_state);
  void HandleStateTransferReply(wire::StateTransferReply& reply);
  // While a read of the initial network takes long, it reports kDeadlineExceeded, which is not
  // final.
  void FillStatus(wire::ServerStatus& status) const;
  // Returns false if there was nothing to do.
  bool ComputeSlice();
  // Call before the replica closes.
  void Reset();

 private:
  enum class Phase {
    kChoosingSource,
    kReadingSnapshot,
    kListingOmittedCells,
    kReadingInitialValues,
    kEncodingDelta,
    kPreparingDelta,
    kPrepared,
    kFailed,
  };
  // Only jobs use it. The first one opens the slice.
  using SharedSlice = std::shared_ptr<std::unique_ptr<model::NetworkSlice>>;

  struct Rollback {
    wire::AttemptId id;
    StateHandle base;
    wire::StateId snapshot;
    TimePoint start_time;
    SharedSlice slice;
    Phase phase = Phase::kChoosingSource;
    wire::StateId snapshot_state;
    TimePoint read_start_time;                 // In kReadingInitialValues.
    std::optional<CheckpointReader> reader;    // Absent for the initial network.
    std::vector<engine::Change> chunk_values;  // Those of the last chunk that `delta` lacks.
    bool has_last_chunk = false;
    std::optional<engine::RollbackDelta> delta;
    model::Digest expected_digest = 0;
    int failed_reader_count = 0;
    std::vector<CheckpointReader> rejected_readers;
    Status error;  // Of kFailed, or of the last rejected source.
  };

  // Gives rollback_ the id of a new coordinator's rollback, if that has the same result.
  void ContinueRollback(const wire::DesiredState& desired_state);
  bool IsPreparedStateOwned() const;
  // Whether an attempt has replaced the base or the prepared state.
  bool IsObsolete() const;
  void StartReading(const wire::CheckpointLocation& snapshot);
  void OpenReader(std::span<const uint32_t> sources);
  bool AddSnapshotValues();
  void ListOmittedCells();
  void EncodeDelta();
  void StartPreparing();
  void PrepareDelta();
  // kDataLoss rejects the present source, if there is one. Any other error is final.
  void HandleError(const Status& error);
  void Finish(const Status& status);

  runtime::Environment& environment_;
  const model::Network& network_;
  Replica& replica_;
  std::function<void()> report_result_;
  std::optional<Rollback> rollback_;
};

}  // namespace neurocut::state
