#include "tools/export/scrub_wait.h"

#include <algorithm>
#include <thread>

#include "base/notes.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kMaxPollInterval = 1s;
// Polling adds at most this share to the wait.
constexpr int kWaitToPollIntervalRatio = 16;
// Beyond an unpaced scan of the largest partition, and the wait for a server without contact.
constexpr Duration kScrubTimeout = 1h;
constexpr Duration kFirstNoteDelay = 3s;
constexpr Duration kNoteInterval = 60s;

}  // namespace

StatusOr<bool> WaitForScrub(BlockingClient& client, const wire::ExportReply& start) {
  wire::ExportRequest request;
  request.set_action(wire::ExportRequest::CHECK_SCRUB);
  request.set_export_id(start.export_id());
  request.mutable_exported_version()->set_version(start.record().version());
  *request.mutable_exported_version()->mutable_state() = start.record().state();
  const TimePoint start_time = BootClock::now();
  Duration next_note_time = kFirstNoteDelay;
  for (Duration elapsed{}; elapsed < kScrubTimeout; elapsed = BootClock::now() - start_time) {
    ASSIGN_OR_RETURN(const std::string body,
                     client.Post("/v1/export", request.SerializeAsString()));
    wire::ExportReply reply;
    if (!reply.ParseFromString(body)) return MakeResponseError("expected the result of a scrub");
    if (reply.scrub_result() != wire::ExportReply::PENDING) {
      return reply.scrub_result() == wire::ExportReply::SCRUBBED;
    }
    if (elapsed >= next_note_time) {
      next_note_time += kNoteInterval;
      PrintNote(fmt::format(
          "Waiting for the servers to scrub the memory that computed version {}. A server that has "
          "lost contact is awaited for 10 checkpoint intervals; see `neurocut status`",
          start.record().version()));
    }
    std::this_thread::sleep_for(
        std::clamp(elapsed / kWaitToPollIntervalRatio, kMinPollInterval, kMaxPollInterval));
  }
  return MakeError(StatusCode::kUnavailable,
                   "the servers have not scrubbed the memory that computed version {} within {} "
                   "minutes; see `neurocut status`",
                   start.record().version(), kScrubTimeout / 1min);
}

}  // namespace neurocut::tools
