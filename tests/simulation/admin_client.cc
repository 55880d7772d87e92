#include "tests/simulation/admin_client.h"

#include "training/admin_state.h"

namespace neurocut::simulation {
namespace {

using Request = wire::AdminRequest;

constexpr Duration kAnswerTimeout = 60s;
constexpr std::string_view kAbandonedIdPrefix = "abandoned-";

bool IsFinal(const Status& status) {
  return !absl::IsDeadlineExceeded(status) && !absl::IsUnavailable(status);
}

std::string SerializeEffects(wire::AdminState state) {
  state.clear_actions();
  state.clear_automatic_snapshot_elapsed_ms();
  return state.SerializeAsString();
}

}  // namespace

Request MakeAdminRequest(Request::Kind kind, uint64_t version) {
  Request request;
  request.set_kind(kind);
  request.set_version(version);
  return request;
}

void AdminClient::Start(Request request,
                        std::function<void(const StatusOr<wire::AdminReply>&)> on_done) {
  if (request.kind() != Request::READ_STATE && request.request_id().empty()) {
    request.set_request_id(fmt::format("request-{}", request_count_++));
  }
  run_.scheduler.Trace("admin: {}", request.ShortDebugString());
  ++open_request_count_;
  if (request.kind() == Request::ROLLBACK) ++open_rollback_count_;
  PublishPause();
  Send(std::make_shared<OpenRequest>(std::move(request), std::move(on_done)));
}

void AdminClient::Send(const std::shared_ptr<OpenRequest>& open_request) {
  // The client's timeout is shorter than the gateway's, so sendings overlap.
  run_.scheduler.Schedule(run_.scheduler.DrawDuration(300ms, 6s), [this, open_request] {
    if (!open_request->is_done) Send(open_request);
  });
  auto on_reply = [this, open_request,
                   floor = run_.history.seen_version()](const StatusOr<wire::AdminReply>& reply) {
    if (open_request->is_done) return;
    run_.scheduler.Trace("admin: {}: {}", open_request->request.request_id(),
                         reply.ok() ? "answered" : GetMessage(reply.status()));
    if (!IsFinal(reply.status())) return;
    CheckReply(open_request->request, floor, reply);
    open_request->is_done = true;
    --open_request_count_;
    if (open_request->request.kind() == Request::ROLLBACK) --open_rollback_count_;
    PublishPause();
    if (open_request->on_done) open_request->on_done(reply);
  };
  const runtime::Topology& topology = run_.cluster.topology();
  const runtime::AdminCall call{open_request->request,
                                Version(run_.cluster.decision().record().version())};
  run_.cluster.CallGateway(
      topology.GetGateway(run_.scheduler.random().DrawBelow(topology.gateway_count)),
      [call, on_reply](runtime::GatewayService& gateway) { gateway.Administer(call, on_reply); });
}

void AdminClient::SendAbandoned(NodeId gateway, Request request, Version seen_version) {
  request.set_request_id(fmt::format("{}{}", kAbandonedIdPrefix, request_count_++));
  run_.scheduler.Trace("admin: {}", request.ShortDebugString());
  run_.cluster.CallGateway(gateway, [call = runtime::AdminCall{std::move(request), seen_version}](
                                        runtime::GatewayService& service) {
    service.Administer(call, [](const StatusOr<wire::AdminReply>& /*reply*/) {});
  });
}

// A later commit shows that the coordinator has finished that of seen_version, whose age then
// counts.
void AdminClient::SendDelayedRequests(Version head_version) {
  Scheduler& scheduler = run_.scheduler;
  std::erase_if(delayed_requests_, [&](DelayedRequest& delayed) {
    if (head_version <= delayed.seen_version) return false;
    if (!delayed.arrival_time) {
      delayed.arrival_time =
          scheduler.now() + run_.cluster.tuning().request_timeout + scheduler.DrawDuration(1s, 10s);
    }
    if (scheduler.now() < *delayed.arrival_time) return false;
    const runtime::Topology& topology = run_.cluster.topology();
    SendAbandoned(topology.GetGateway(scheduler.random().DrawBelow(topology.gateway_count)),
                  delayed.request, delayed.seen_version);
    return true;
  });
}

void AdminClient::CheckReply(Request request, Version floor,
                             const StatusOr<wire::AdminReply>& reply) {
  if (reply.ok()) {
    run_.history.CheckReplyVersion(Version(reply->version()), floor);
    const wire::AdminState& expected = std::prev(states_.upper_bound(reply->version()))->second;
    run_.scheduler.Expect(reply->state().SerializeAsString() == expected.SerializeAsString(),
                          "a reply has the wrong admin state for version {}", reply->version());
  }
  if (request.kind() == Request::READ_STATE) return;
  const auto found = actions_.find(request.request_id());
  if (!run_.scheduler.Expect(found != actions_.end(), "{} was answered without a commit",
                             request.request_id())) {
    return;
  }
  const wire::AdminAction& action = found->second;
  request.clear_change();  // An action keeps only its hash.
  const StatusCode expected_code =
      action.request().SerializeAsString() == request.SerializeAsString()
          ? static_cast<StatusCode>(action.error_code())
          : StatusCode::kAlreadyExists;
  run_.scheduler.Expect(reply.status().code() == expected_code &&
                            (!reply.ok() || reply->action().version() == action.version()),
                        "the answer to {} differs from its commit", request.request_id());
}

StatusOr<wire::AdminReply> AdminClient::Call(Request request) {
  const auto answer = std::make_shared<std::optional<StatusOr<wire::AdminReply>>>();
  Start(std::move(request), [answer](const StatusOr<wire::AdminReply>& reply) { *answer = reply; });
  const bool is_answered =
      run_.scheduler.RunUntil([&] { return answer->has_value(); }, kAnswerTimeout);
  run_.scheduler.Expect(is_answered, "no progress: an admin request is unanswered; {}",
                        run_.clients.DescribeStatus());
  return answer->value_or(absl::DeadlineExceededError("no answer"));
}

wire::AdminAction AdminClient::Commit(Request request) {
  const StatusOr<wire::AdminReply> reply = Call(std::move(request));
  run_.scheduler.Expect(reply.ok(), "an admin request failed: {}", GetMessage(reply.status()));
  return reply.ok() ? reply->action() : wire::AdminAction();
}

Request AdminClient::DrawRequest() {
  Scheduler& scheduler = run_.scheduler;
  Random& random = scheduler.random();
  Request request = MakeAdminRequest(scheduler.DrawElement(std::array{
      Request::READ_STATE, Request::PAUSE, Request::RESUME, Request::RESUME, Request::RESUME,
      Request::CREATE_SNAPSHOT, Request::CREATE_SNAPSHOT, Request::DELETE_SNAPSHOT,
      Request::ROLLBACK, Request::ROLLBACK, Request::ROLLBACK, Request::SET_RATES}));
  if (request.kind() == Request::PAUSE || request.kind() == Request::RESUME) {
    if (random.DrawBool(0.5))
      request.set_producer_id(fmt::format("producer-{}", random.DrawBelow(2)));
  } else if (request.kind() == Request::DELETE_SNAPSHOT || request.kind() == Request::ROLLBACK) {
    std::vector<uint64_t> versions = {run_.model->settings().initial_version.value(),
                                      run_.history.seen_version().value()};
    for (const wire::Snapshot& snapshot : state().snapshots()) {
      versions.push_back(snapshot.record().version());
      versions.push_back(snapshot.record().state().version());
    }
    request.set_version(scheduler.DrawElement(versions));
    request.set_allows_downtime(request.kind() == Request::ROLLBACK && random.DrawBool(0.7) &&
                                allows_downtime_);
  } else if (request.kind() == Request::SET_RATES) {
    wire::RateChange& change = *request.mutable_rates();
    const auto draw_rate = [&] { return scheduler.DrawElement(std::array{0.0F, 0.01F, 0.3F}); };
    if (random.DrawBool(0.5)) change.set_layer(random.DrawBelow(4));
    if (random.DrawBool(0.5)) change.set_connection_rate(draw_rate());
    if (random.DrawBool(0.5)) change.set_bias_rate(draw_rate());
    if (random.DrawBool(0.3)) change.set_clip(draw_rate());
    if (random.DrawBool(0.5)) change.set_output_rate(draw_rate());
    if (random.DrawBool(0.5)) change.set_output_bias_rate(draw_rate());
  }
  return request;
}

void AdminClient::StartRandomRequests(Duration max_gap, TimePoint end_time) {
  const TimePoint time = run_.scheduler.now() + run_.scheduler.DrawDuration(max_gap / 16, max_gap);
  if (time >= end_time) return;
  run_.scheduler.ScheduleAt(time, [=, this] {
    // Later requests could displace an unanswered one from the retained actions.
    if (request_count_ - finished_request_count_ < training::kMaxRetainedActionCount * 3 / 4) {
      Start(DrawRequest());
      if (run_.scheduler.random().DrawBool(0.3)) {
        delayed_requests_.push_back({DrawRequest(), run_.history.seen_version()});
      }
    }
    StartRandomRequests(max_gap, end_time);
  });
}

void AdminClient::FinishRequests() {
  // Rollbacks take turns, so each open request gets the whole timeout.
  const bool is_answered = run_.scheduler.RunUntil([this] { return is_idle(); },
                                                   (open_request_count_ + 1) * kAnswerTimeout);
  run_.scheduler.Expect(is_answered, "no progress: admin requests are unanswered; {}",
                        run_.clients.DescribeStatus());
  Request resume = MakeAdminRequest(Request::RESUME);
  Commit(resume);
  for (const wire::AdminState paused = state();
       const std::string& id : paused.paused_producer_ids()) {
    resume.set_producer_id(id);
    Commit(resume);
  }
  finished_request_count_ = request_count_;
}

void AdminClient::OnDecision(const wire::Decision& decision, bool /*is_late*/) {
  const wire::Record& record = decision.record();
  SendDelayedRequests(Version(record.version()));
  if (!record.has_admin_state() || states_.contains(record.version())) return;
  const wire::AdminAction& action = *record.admin_state().actions().rbegin();
  const std::string& request_id = action.request().request_id();
  Scheduler& scheduler = run_.scheduler;
  scheduler.Expect(action.version() == record.version() && action.unix_time_ms() != 0,
                   "version {} has an admin state, but no action with a time", record.version());
  scheduler.Expect(request_id.empty() || actions_.emplace(request_id, action).second,
                   "{} was committed twice", request_id);
  scheduler.Expect(!request_id.starts_with(kAbandonedIdPrefix), "{} was committed", request_id);
  scheduler.Expect(action.error_code() == 0 ||
                       SerializeEffects(record.admin_state()) == SerializeEffects(state()),
                   "the refused {} changed the admin state", request_id);
  states_[record.version()] = record.admin_state();
  PublishPause();
}

void AdminClient::PublishPause() {
  run_.is_training_paused = state().is_paused() || open_rollback_count_ != 0;
}

void AdminClient::OnLog(NodeId /*node*/, std::string_view message) {
  for (const std::string_view pattern : kAdminBranches) {
    if (message.contains(pattern)) reached_branches_.insert(pattern);
  }
}

}  // namespace neurocut::simulation
