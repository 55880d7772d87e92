#include "tools/bench/gateway_pool.h"

#include <algorithm>
#include <optional>

#include "api/http/error_codes.h"

namespace neurocut::tools {
namespace {

constexpr Duration kReconnectInterval = 100ms;
// A connection is preferred after this long without a request. Otherwise the spare ones would all
// reach the gateway's idle timeout together, and their new handshakes would delay scores.
constexpr Duration kMaxIdleDuration = 5s;
// The gateway answers it without the cluster. Any status shows that the gateway is running.
constexpr std::string_view kProbePath = "/v2";

std::string_view GetFailureCode(const HttpResponse& response) {
  if (response.status_code == 200) return {};
  // Overload produces most refusals, and their status identifies them without parsing the body.
  if (response.status_code == 429)
    return api::FindHttpError(&api::HttpError::http_status, 429).name;
  return api::FindHttpError(&api::HttpError::code, ToStatus(response).code()).name;
}

}  // namespace

GatewayPool::GatewayPool(boost::asio::io_context& io_context, std::span<const Endpoint> endpoints,
                         PoolOptions options, size_t first_index, OutcomeHandler on_outcome)
    : io_context_(io_context),
      options_(options),
      on_outcome_(std::move(on_outcome)),
      gateway_count_(endpoints.size()),
      links_(endpoints.size() * options.connections_per_gateway),
      selected_index_(first_index % links_.size()) {
  for (size_t index = 0; index < links_.size(); ++index) {
    links_[index].endpoint = endpoints[index % endpoints.size()];
  }
}

void GatewayPool::CheckConnections(TimePoint now) {
  for (size_t index = 0; index < links_.size(); ++index) {
    const Link& link = links_[index];
    const Duration idle_time = now - link.progress_time;
    if (link.state == LinkState::kDown) {
      if (idle_time >= kReconnectInterval) SendProbe(index, now);
    } else if (link.state == LinkState::kProbing || !link.requests.empty()) {
      if (idle_time >= options_.response_timeout) CloseLink(index, "timeout");
    } else if (!link.connection->IsOpen()) {
      SendProbe(index, now);
    }
  }
}

size_t GatewayPool::SelectConnection(TimePoint now) {
  const size_t previous_index = selected_index_;
  for (size_t offset = 1; offset <= gateway_count_; ++offset) {
    const size_t capacity = SelectGateway(GetGatewayIndex(previous_index + offset), now);
    if (capacity != 0) return capacity;
  }
  std::optional<size_t> choice;
  for (size_t offset = 1; offset <= links_.size(); ++offset) {
    const size_t index = (previous_index + offset) % links_.size();
    const Link& link = links_[index];
    if (link.state != LinkState::kOpen) continue;
    if (link.requests.size() >= options_.max_outstanding_count) continue;
    // Among stalled connections, the most recent progress marks a gateway that is only slow.
    if (!choice || link.progress_time > links_[*choice].progress_time + options_.stall_threshold) {
      choice = index;
    }
  }
  if (!choice) return 0;
  selected_index_ = *choice;
  return options_.max_outstanding_count - links_[selected_index_].requests.size();
}

// The first idle connection is reused soon after its last response, so the request carries that
// response's TCP acknowledgement. In rotation, each would be a packet (journal/score-factors.md).
size_t GatewayPool::SelectGateway(size_t gateway_index, TimePoint now) {
  size_t max_capacity = 0;
  for (size_t index = gateway_index; index < links_.size(); index += gateway_count_) {
    const Link& link = links_[index];
    const size_t capacity = options_.max_outstanding_count - link.requests.size();
    if (link.state != LinkState::kOpen || IsStalled(link, now)) continue;
    const bool is_overdue = link.requests.empty() && now - link.progress_time >= kMaxIdleDuration;
    if (capacity <= max_capacity && !is_overdue) continue;
    max_capacity = capacity;
    selected_index_ = index;
  }
  return max_capacity;
}

bool GatewayPool::IsStalled(const Link& link, TimePoint now) const {
  return !link.requests.empty() &&
         now - link.requests.front().send_time >= options_.stall_threshold;
}

bool GatewayPool::IsConnecting() const {
  return std::ranges::all_of(links_,
                             [](const Link& link) { return link.state == LinkState::kProbing; });
}

void GatewayPool::Post(std::string_view path, std::string_view json_body, PoolRequest request) {
  links_[selected_index_].connection->Post(path, json_body, TrackRequest(request));
}

void GatewayPool::Get(std::string_view path, PoolRequest request) {
  links_[selected_index_].connection->Get(path, TrackRequest(request));
}

void GatewayPool::Flush() { links_[selected_index_].connection->Flush(); }

void GatewayPool::AbandonRequests() {
  for (size_t index = 0; index < links_.size(); ++index) CloseLink(index, "timeout");
}

HttpConnection::Handler GatewayPool::TrackRequest(PoolRequest request) {
  Link& link = links_[selected_index_];
  if (link.requests.empty()) link.progress_time = request.send_time;
  link.requests.push_back(request);
  ++outstanding_count_;
  return [this, link_index = selected_index_](StatusOr<HttpResponse> response) {
    if (response.ok()) {
      FinishRequest(link_index, *response, GetFailureCode(*response));
    } else {
      CloseLink(link_index,
                absl::IsAborted(response.status()) ? kNotProcessedCode : "connection_lost");
    }
  };
}

void GatewayPool::SendProbe(size_t link_index, TimePoint now) {
  Link& link = links_[link_index];
  link.state = LinkState::kProbing;
  link.progress_time = now;
  link.connection = HttpConnection::Create(io_context_, link.endpoint);
  link.connection->Get(kProbePath, [this, link_index](StatusOr<HttpResponse> response) {
    if (response.ok()) {
      links_[link_index].state = LinkState::kOpen;
    } else {
      CloseLink(link_index, "connection_lost");
      // A gateway that no longer listens is draining. A request could cross its close of these.
      CloseIdleLinks(link_index);
    }
  });
  link.connection->Flush();
}

void GatewayPool::CloseIdleLinks(size_t link_index) {
  for (size_t index = GetGatewayIndex(link_index); index < links_.size(); index += gateway_count_) {
    const Link& link = links_[index];
    if (link.state == LinkState::kOpen && link.requests.empty()) CloseLink(index, {});
  }
}

void GatewayPool::FinishRequest(size_t link_index, HttpResponse response,
                                std::string_view failure_code) {
  Link& link = links_[link_index];
  link.progress_time = BootClock::now();
  const PoolRequest request = link.requests.front();
  link.requests.pop_front();
  --outstanding_count_;
  on_outcome_({request, link_index, link.progress_time, response, failure_code});
}

void GatewayPool::CloseLink(size_t link_index, std::string_view failure_code) {
  Link& link = links_[link_index];
  link.connection.reset();
  link.state = LinkState::kDown;
  link.progress_time = BootClock::now();
  while (!link.requests.empty()) FinishRequest(link_index, {}, failure_code);
}

}  // namespace neurocut::tools
