// Queries and changes of the committed state that admin actions maintain. A function that fails
// changes nothing.
#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "wire/log.pb.h"

namespace neurocut::training {

// These keep a record with the whole state within the limit of the consensus register.
inline constexpr int kMaxPausedProducerCount = 256;
inline constexpr int kMaxRetainedActionCount = 128;
inline constexpr int kMaxAutomaticSnapshotCount = 48;
inline constexpr int kMaxManualSnapshotCount = 16;

// Returns nullptr if no retained action has the non-empty `request_id`.
const wire::AdminAction* FindAction(const wire::AdminState& state, const std::string& request_id);
// At the limit it drops the oldest action, and automatic ones first.
void AppendAction(wire::AdminAction action, wire::AdminState& state);
// For logs.
std::string DescribeAction(const wire::AdminAction& action);

// Fails with kInvalidArgument if a final pause forbids `request`.
Status CheckFinalPause(const wire::AdminRequest& request, const wire::AdminState& state);
// `request` is a PAUSE or a RESUME. Fails with kOutOfRange above kMaxPausedProducerCount.
Status ChangePause(const wire::AdminRequest& request, wire::AdminState& state);

// The index of the first snapshot that has the parameters of `version`. Fails with kNotFound.
StatusOr<int> FindSnapshot(const wire::AdminState& state, uint64_t version);

// Whether a correction up to `head` has shown that `snapshot` includes a step from corrupt memory.
bool HasWrongGradients(const wire::Record& snapshot, const wire::Record& head);

}  // namespace neurocut::training
