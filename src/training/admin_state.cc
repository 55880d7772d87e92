#include "training/admin_state.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <utility>

namespace neurocut::training {

const wire::AdminAction* FindAction(const wire::AdminState& state, const std::string& request_id) {
  const auto found = std::ranges::find_if(state.actions(), [&](const wire::AdminAction& action) {
    return action.request().request_id() == request_id;
  });
  return request_id.empty() || found == state.actions().end() ? nullptr : &*found;
}

void AppendAction(wire::AdminAction action, wire::AdminState& state) {
  auto& actions = *state.mutable_actions();
  if (actions.size() >= kMaxRetainedActionCount) {
    const auto automatic = std::ranges::find_if(actions, [](const wire::AdminAction& retained) {
      return retained.request().request_id().empty();
    });
    actions.erase(automatic == actions.end() ? actions.begin() : automatic);
  }
  *actions.Add() = std::move(action);
}

std::string DescribeAction(const wire::AdminAction& action) {
  const wire::AdminRequest& request = action.request();
  std::string text = fmt::format(
      "admin action {} at version {}",
      absl::AsciiStrToLower(wire::AdminRequest::Kind_Name(request.kind())), action.version());
  if (!request.producer_id().empty()) {
    text += fmt::format(", producer \"{}\"", absl::Utf8SafeCHexEscape(request.producer_id()));
  }
  if (action.has_snapshot_version())
    text += fmt::format(", snapshot {}", action.snapshot_version());
  if (request.has_rates()) text += ", " + request.rates().ShortDebugString();
  if (request.has_max_negative_run())
    text += fmt::format(", max_negative_run {}", request.max_negative_run());
  if (request.has_max_positive_run())
    text += fmt::format(", max_positive_run {}", request.max_positive_run());
  if (request.has_feed_burst_rows())
    text += fmt::format(", feed_burst_rows {}", request.feed_burst_rows());
  if (request.has_feed_interval_rows())
    text += fmt::format(", feed_interval_rows {}", request.feed_interval_rows());
  if (!request.field().empty()) {
    text += fmt::format(", field \"{}\"", absl::Utf8SafeCHexEscape(request.field()));
  }
  if (!action.changed_nodes().empty()) text += ": " + action.changed_nodes();
  if (action.error_code() != 0) text += ", refused: " + action.error();
  return text;
}

Status CheckFinalPause(const wire::AdminRequest& request, const wire::AdminState& state) {
  using Request = wire::AdminRequest;
  if (!state.has_final_pause() || request.is_final() ||
      (request.kind() == Request::RESUME && request.producer_id().empty()) ||
      request.kind() == Request::CREATE_SNAPSHOT || request.kind() == Request::DELETE_SNAPSHOT ||
      request.kind() == Request::SET_RETENTION || request.kind() == Request::CHANGE_NODES ||
      request.kind() == Request::FINALIZE_UPGRADE) {
    return OkStatus();
  }
  return absl::InvalidArgumentError(
      "a new cluster continues from this one's final export, and would lack this action; send it "
      "there, or run `neurocut training resume` to go on with this cluster");
}

Status ChangePause(const wire::AdminRequest& request, wire::AdminState& state) {
  const bool is_pause = request.kind() == wire::AdminRequest::PAUSE;
  if (request.producer_id().empty()) {
    if (!request.is_final()) state.set_is_paused(is_pause);
    state.set_has_final_pause(request.is_final());
    return OkStatus();
  }
  auto& ids = *state.mutable_paused_producer_ids();
  const auto found = std::ranges::find(ids, request.producer_id());
  if (is_pause == (found != ids.end())) return OkStatus();
  if (!is_pause) {
    ids.erase(found);
    return OkStatus();
  }
  if (ids.size() >= kMaxPausedProducerCount) {
    return MakeError(StatusCode::kOutOfRange,
                     "{} producers are paused, which is the limit; resume one, or pause all",
                     ids.size());
  }
  *ids.Add() = request.producer_id();
  std::sort(ids.begin(), ids.end());
  return OkStatus();
}

bool HasWrongGradients(const wire::Record& snapshot, const wire::Record& head) {
  return std::ranges::count(head.wrong_snapshot_versions(), snapshot.state().version()) != 0;
}

StatusOr<int> FindSnapshot(const wire::AdminState& state, uint64_t version) {
  std::string earlier = "there is no earlier snapshot";
  for (int index = 0; index < state.snapshots_size(); ++index) {
    const wire::Record& record = state.snapshots(index).record();
    if (version < record.state().version()) break;
    if (version <= record.version()) return index;
    earlier = fmt::format("the newest earlier snapshot is of version {}", record.version());
  }
  return MakeError(StatusCode::kNotFound, "no snapshot has version {}; {}", version, earlier);
}

}  // namespace neurocut::training
