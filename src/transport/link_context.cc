#include "transport/link_context.h"

#include <absl/strings/escaping.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "runtime/cluster_version.h"
#include "transport/frame.h"

namespace neurocut::transport {
namespace {

constexpr size_t kMaxRefusalBytes = 512;

std::string DescribeShape(const runtime::Topology& topology) {
  return fmt::format("{} partitions, {} servers, {} controllers, {} gateways",
                     topology.partition_count, topology.first_server_count,
                     topology.controller_count, topology.first_gateway_count);
}

template <typename T>
Status ExpectEqual(std::string_view field, const T& actual, const T& expected) {
  if (actual == expected) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition, "{} is [{}], expected [{}]", field,
                   absl::CEscape(fmt::format("{:.100}", fmt::format("{}", actual))), expected);
}

}  // namespace

uint32_t GetReplacementCount(const wire::Handshake& handshake, NodeId node) {
  return std::cmp_less(node.value(), handshake.replacement_counts_size())
             ? handshake.replacement_counts(static_cast<int>(node.value()))
             : 0;
}

runtime::VersionRange GetClusterVersions(const wire::Handshake& handshake) {
  const uint32_t max = handshake.max_cluster_version();
  return {handshake.min_cluster_version() == 0 ? max : handshake.min_cluster_version(), max};
}

LinkContext::LinkContext(boost::asio::io_context& io_context, EventLoopOptions options,
                         std::optional<TlsContext> tls, uint64_t incarnation)
    : io_context(io_context),
      options(std::move(options)),
      tls(std::move(tls)),
      incarnation(incarnation),
      own_replacement_count(this->options.replacement_counts[this->options.self.value()]),
      logger(this->options.topology.GetName(this->options.self),
             std::make_shared<spdlog::sinks::stderr_sink_mt>()),
      random(incarnation) {}

void LinkContext::AppendHandshake(Stream& stream, NodeId receiver, const Status& refusal) {
  wire::Handshake handshake;
  handshake.set_max_cluster_version(options.cluster_versions.max);
  handshake.set_min_cluster_version(options.cluster_versions.min);
  handshake.set_cluster_version(cluster_version);
  handshake.set_cluster_id(options.cluster_id);
  handshake.set_model_fingerprint(options.model_fingerprint);
  handshake.set_topology_shape(DescribeShape(options.topology));
  handshake.set_sender(options.self.value());
  handshake.set_receiver(receiver.value());
  handshake.set_incarnation(incarnation);
  handshake.set_sequence(++handshake_count);
  handshake.mutable_replacement_counts()->Assign(options.replacement_counts.begin(),
                                                 options.replacement_counts.end());
  handshake.set_replacement_counts(static_cast<int>(options.self.value()), own_replacement_count);
  if (own_replacement_count != 0) handshake.set_host(options.topology.GetMember(options.self).host);
  if (options.topology.configuration_number != 0) {
    handshake.set_configuration(runtime::ListChanges(options.topology).SerializeAsString());
  }
  if (options.get_seen_record && receiver.value() < options.topology.node_count() &&
      options.topology.GetRole(receiver) == runtime::Role::kController) {
    handshake.set_seen_record(options.get_seen_record().SerializeAsString());
  }
  handshake.set_refusal(std::string(GetMessage(refusal).substr(0, kMaxRefusalBytes)));
  stream.Append(*EncodeFrame(handshake, has_checksums()));
}

StatusOr<std::optional<wire::Handshake>> LinkContext::ParseHandshake(
    Stream& stream, std::string_view& input) const {
  if (!tls) RETURN_IF_ERROR(stream.CheckPeerUser());
  const auto payload = ParseFrame(input, kMaxHandshakeBytes, has_checksums());
  if (!payload.ok()) return AddContext(payload.status(), "the input is not a node's handshake");
  if (!*payload) return std::nullopt;
  wire::Handshake handshake;
  if (!handshake.ParseFromArray((*payload)->data(), (*payload)->size())) {
    return Status(StatusCode::kInvalidArgument, "the handshake is malformed");
  }
  return handshake;
}

Status LinkContext::VerifyHandshake(const wire::Handshake& handshake, const Stream& stream) {
  Status sender_status = VerifySender(handshake, stream);
  if (sender_status.ok()) sender_status = VerifyVersions(handshake);
  const auto& counts = handshake.replacement_counts();
  if (sender_status.ok()) on_replacement_counts(ReplacementCounts(counts.begin(), counts.end()));
  if (!handshake.refusal().empty()) {
    return MakeError(StatusCode::kFailedPrecondition, "the peer refused this node: {}",
                     absl::CEscape(handshake.refusal().substr(0, kMaxRefusalBytes)));
  }
  RETURN_IF_ERROR(sender_status);
  if (!is_replaced() && options.topology.IsMember(options.self)) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition, "this process of {} was replaced",
                   options.topology.GetName(options.self));
}

// The sender may be a node that only its own configuration lists, so this precedes its other
// checks.
Status LinkContext::AdoptConfiguration(const wire::Handshake& handshake,
                                       const std::string& certificate_name) {
  if (handshake.configuration().empty()) return OkStatus();
  wire::Configuration changes;
  if (!changes.ParseFromString(handshake.configuration())) {
    return Status(StatusCode::kInvalidArgument, "the handshake's configuration is malformed");
  }
  // A removed or replaced machine still has a certificate of the authority.
  const std::string name = certificate_name.substr(0, certificate_name.find('#'));
  bool is_revoked = false;
  if (const std::optional<NodeId> node = options.topology.FindNode(name); tls && node) {
    const uint32_t count =
        std::max(options.replacement_counts[node->value()], GetReplacementCount(handshake, *node));
    is_revoked =
        !options.topology.IsMember(*node) || certificate_name != GetCertificateName(name, count);
  }
  if (is_revoked && changes.number() > options.topology.configuration_number) {
    return MakeError(StatusCode::kFailedPrecondition, "that process of {} was replaced or removed",
                     name);
  }
  const Status status = on_configuration(changes);
  if (wire::RecordId seen_record; !status.ok() && !is_revoked && options.on_conflicting_peer &&
                                  seen_record.ParseFromString(handshake.seen_record())) {
    options.on_conflicting_peer(tls ? name : fmt::format("node id {}", handshake.sender()),
                                seen_record);
  }
  return status;
}

Status LinkContext::VerifySender(const wire::Handshake& handshake, const Stream& stream) {
  if (const runtime::VersionRange range = GetClusterVersions(handshake);
      std::max(range.min, options.cluster_versions.min) >
      std::min(range.max, options.cluster_versions.max)) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "protocol versions are [{} to {}], expected one of [{} to {}]", range.min,
                     range.max, options.cluster_versions.min, options.cluster_versions.max);
  }
  RETURN_IF_ERROR(ExpectEqual("cluster id", handshake.cluster_id(), options.cluster_id));
  RETURN_IF_ERROR(
      ExpectEqual("model fingerprint", handshake.model_fingerprint(), options.model_fingerprint));
  RETURN_IF_ERROR(
      ExpectEqual("topology", handshake.topology_shape(), DescribeShape(options.topology)));
  // The adoption closes `stream` if it removes the node that was dialled.
  const std::string certificate_name = tls ? stream.GetPeerName() : "";
  RETURN_IF_ERROR(AdoptConfiguration(handshake, certificate_name));
  RETURN_IF_ERROR(ExpectEqual("receiver id", handshake.receiver(), options.self.value()));
  const NodeId sender(handshake.sender());
  if (sender.value() >= options.topology.node_count() || sender == options.self) {
    return MakeError(StatusCode::kFailedPrecondition, "sender id {} is not another node's id",
                     sender.value());
  }
  const std::string& name = options.topology.GetName(sender);
  if (!options.topology.IsMember(sender)) {
    return MakeError(StatusCode::kFailedPrecondition, "{} was removed as node id {}", name,
                     sender.value());
  }
  const uint32_t count = GetReplacementCount(handshake, sender);
  if (const uint32_t known_count = options.replacement_counts[sender.value()];
      count < known_count) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "that process of {} was replaced: its replacement count is {}, expected {}",
                     name, count, known_count);
  }
  if (!tls) return OkStatus();
  return ExpectEqual("certificate name", certificate_name, GetCertificateName(name, count));
}

Status LinkContext::VerifyVersions(const wire::Handshake& handshake) {
  RETURN_IF_ERROR(AdoptPeerVersion(handshake.cluster_version()));
  if (cluster_version == 0) return OkStatus();
  return runtime::CheckClusterVersion(GetClusterVersions(handshake), cluster_version,
                                      options.topology.GetName(NodeId(handshake.sender())));
}

Status LinkContext::AdoptPeerVersion(uint32_t version) {
  if (version <= cluster_version) return OkStatus();
  on_cluster_version(version);
  return runtime::CheckClusterVersion(options.cluster_versions, version,
                                      options.topology.GetName(options.self));
}

void LinkContext::LogWarning(std::string_view message) {
  const TimePoint now = BootClock::now();
  if (warning_quota_time >= now) return;
  warning_quota_time = std::max(warning_quota_time, now - 10s) + 1s;
  logger.warn(message);
}

}  // namespace neurocut::transport
