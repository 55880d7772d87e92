#include "transport/link_table.h"

#include "transport/frame.h"

namespace neurocut::transport {
namespace {

constexpr size_t kMaxDialsPerCheck = 32;
constexpr size_t kMaxWarmUpsPerCheck = 8;
// In addition to one for each node.
constexpr size_t kMaxPendingConnections = 256;

}  // namespace

LinkTable::LinkTable(LinkContext& context, std::unique_ptr<Listener> listener)
    : context_(context),
      listener_(std::move(listener)),
      links_(context.options.topology.node_count()),
      dial_quota_(kMaxDialsPerCheck),
      dial_cursor_(context.options.self.value()) {
  listener_->Start([this](std::unique_ptr<Stream> stream) { Accept(std::move(stream)); });
}

Link& LinkTable::GetLink(NodeId peer) {
  NEUROCUT_CHECK(peer.value() < links_.size());
  std::unique_ptr<Link>& link = links_[peer.value()];
  if (!link) link = std::make_unique<Link>(context_, peer);
  return *link;
}

void LinkTable::FlushLinks() {
  for (const NodeId peer : std::exchange(context_.unflushed_peers, {})) GetLink(peer).Flush();
}

void LinkTable::KeepConnected(std::span<const NodeId> peers) {
  for (const std::unique_ptr<Link>& link : links_) {
    if (link) link->SetKeptConnected(false);
  }
  for (const NodeId peer : peers) {
    if (peer == context_.options.self || !context_.options.topology.IsMember(peer)) continue;
    Link& link = GetLink(peer);
    link.SetKeptConnected(true);
    if (dial_quota_ > 0 && link.DialIfKeptConnected()) --dial_quota_;
  }
}

void LinkTable::UpdateAddresses(std::vector<Address> addresses) {
  for (size_t index = 0; index < std::min(addresses.size(), links_.size()); ++index) {
    std::swap(addresses[index], context_.options.addresses[index]);
    const std::string& host = context_.options.addresses[index].host;
    // An unchanged address may be older than the host in the peer's handshake.
    if (host != addresses[index].host) context_.options.topology.SetHost(NodeId(index), host);
    if (addresses[index] != context_.options.addresses[index] && links_[index] &&
        links_[index]->IsDialledTo(addresses[index])) {
      links_[index]->Fail(OkStatus());
    }
  }
}

void LinkTable::ApplyReplacementCounts() {
  const ReplacementCounts& counts = context_.options.replacement_counts;
  wire::Envelope message;
  message.mutable_replacement_counts()->mutable_counts()->Assign(counts.begin(), counts.end());
  const auto frame =
      std::make_shared<const std::string>(*EncodeFrame(message, context_.has_checksums()));
  for (const std::unique_ptr<Link>& link : links_) {
    if (link) link->ApplyReplacementCounts(frame);
  }
}

void LinkTable::ApplyConfiguration(uint64_t old_number) {
  links_.resize(context_.options.topology.node_count());
  wire::Envelope message;
  *message.mutable_configuration() = runtime::ListChanges(context_.options.topology, old_number);
  const auto frame =
      std::make_shared<const std::string>(*EncodeFrame(message, context_.has_checksums()));
  for (const std::unique_ptr<Link>& link : links_) {
    if (link) link->ApplyConfiguration(frame);
  }
}

void LinkTable::ApplyClusterVersion() {
  wire::Envelope message;
  message.set_cluster_version(context_.cluster_version);
  const auto frame =
      std::make_shared<const std::string>(*EncodeFrame(message, context_.has_checksums()));
  for (const std::unique_ptr<Link>& link : links_) {
    if (link) link->ApplyClusterVersion(frame);
  }
}

bool LinkTable::IsSending(NodeId peer, const wire::Envelope& message) const {
  const std::unique_ptr<Link>& link = links_.at(peer.value());
  return link && link->IsSending(message);
}

std::optional<uint32_t> LinkTable::FindMaxClusterVersion(NodeId peer) const {
  const std::unique_ptr<Link>& link = links_.at(peer.value());
  return link ? link->FindMaxClusterVersion() : std::nullopt;
}

void LinkTable::CheckHealth(TimePoint now) {
  dial_quota_ = kMaxDialsPerCheck;
  size_t warm_up_quota = kMaxWarmUpsPerCheck;
  const size_t first_index = dial_cursor_ + 1;
  for (size_t offset = 0; offset < links_.size(); ++offset) {
    const size_t index = (first_index + offset) % links_.size();
    if (!links_[index]) continue;
    links_[index]->CheckHealth(now);
    if (warm_up_quota > 0 && links_[index]->WarmUpIfKeptConnected()) --warm_up_quota;
    if (dial_quota_ > 0 && links_[index]->DialIfKeptConnected()) {
      --dial_quota_;
      dial_cursor_ = index;
    }
  }
  while (!pending_.empty() && pending_.begin()->second.deadline < now) {
    pending_.erase(pending_.begin());
  }
}

void LinkTable::Accept(std::unique_ptr<Stream> stream) {
  if (pending_.size() >= kMaxPendingConnections + links_.size()) pending_.erase(pending_.begin());
  const uint64_t id = ++accepted_count_;
  // Set once a link owns the stream. Until then, pending_ owns it.
  auto owner = std::make_shared<Link*>(nullptr);
  stream->Start({.on_data =
                     [this, id, owner](std::string_view input) {
                       if (*owner != nullptr) return (*owner)->HandleData(input);
                       const size_t size = input.size();
                       *owner = HandleHandshakeData(id, input);
                       return size - input.size();
                     },
                 .on_drained =
                     [owner] {
                       if (*owner != nullptr) (*owner)->HandleDrained();
                     },
                 .on_close =
                     [this, id, owner](Status cause) {
                       if (*owner != nullptr) return (*owner)->Fail(cause);
                       if (absl::IsUnauthenticated(cause)) LogRefusal(*pending_[id].stream, cause);
                       pending_.erase(id);
                     }},
                &context_.counters);
  pending_[id] = {.stream = std::move(stream), .deadline = BootClock::now() + kHandshakeTimeout};
}

Link* LinkTable::HandleHandshakeData(uint64_t id, std::string_view& input) {
  PendingConnection& pending = pending_.at(id);
  auto handshake = context_.ParseHandshake(*pending.stream, input);
  if (handshake.ok() && !*handshake) return nullptr;
  // A dialer sends nothing more before it has the reply.
  if (!handshake.ok() || pending.is_superseded || !input.empty()) {
    // A dialer that has timed out is routine.
    if (!handshake.ok() && !absl::IsUnavailable(handshake.status())) {
      LogRefusal(*pending.stream, handshake.status());
    }
    pending_.erase(id);
    return nullptr;
  }
  const NodeId sender((*handshake)->sender());
  if (const Status status = context_.VerifyHandshake(**handshake, *pending.stream); !status.ok()) {
    LogRefusal(*pending.stream, status);
    context_.AppendHandshake(*pending.stream, sender, status);
    pending.stream->CloseAfterFlush();
    return nullptr;
  }
  Link& link = GetLink(sender);
  link.Offer(pending.stream, **handshake);
  if (pending.stream) {
    pending.is_superseded = true;
    return nullptr;
  }
  pending_.erase(id);
  return &link;
}

void LinkTable::LogRefusal(const Stream& stream, const Status& cause) {
  context_.LogWarning(fmt::format("refused a connection from {}: {}",
                                  stream.peer_address().ToString(), GetMessage(cause)));
}

}  // namespace neurocut::transport
