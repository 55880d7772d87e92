#include "training/scrub_query.h"

namespace neurocut::training {

wire::Envelope AnswerScrubQuery(const wire::ExportRequest& query, const wire::Record& head,
                                const Recovery& recovery, CheckpointPlanner& checkpoints) {
  wire::Envelope message;
  wire::ExportReply& reply = *message.mutable_export_reply();
  reply.set_request_id(query.request_id());
  const wire::Checkpoint& exported = query.exported_version();
  if (head.last_replacement_version() > exported.version()) {
    reply.set_scrub_result(wire::ExportReply::REPLACED);
  } else if (exported.state().version() <= head.state().version() && !recovery.is_active() &&
             checkpoints.AwaitScrub(exported.state(), head)) {
    reply.set_scrub_result(wire::ExportReply::SCRUBBED);
  }
  return message;
}

}  // namespace neurocut::training
