#include "consensus/etcd_client.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <nlohmann/json.hpp>

#include "consensus/etcd_formats.pb.h"
#include "consensus/naming.h"

namespace neurocut::consensus {
namespace {

namespace http = boost::beast::http;
using Json = nlohmann::json;

constexpr size_t kMaxConnectionCount = 16;

std::string EncodeBase64(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

// The gateway writes 64-bit integers as strings, and omits fields that have their default value.
uint64_t GetInteger(const Json& object, const char* name) {
  return std::stoull(object.value(name, "0"));
}

// Throws if a field has an unexpected type.
StatusOr<EtcdReply> DecodeReply(const Json& json, uint64_t expected_member_id) {
  const uint64_t member_id = GetInteger(json.at("header"), "member_id");
  if (member_id != expected_member_id) {
    return MakeError(StatusCode::kUnavailable, "reply from member {:x}; expected {:x}", member_id,
                     expected_member_id);
  }
  EtcdReply reply{.is_swapped = json.value("succeeded", false),
                  .leader_id = GetInteger(json, "leader"),
                  .term = GetInteger(json, "raftTerm"),
                  .is_learner = json.value("isLearner", false)};
  if (json.contains("responses") && !reply.is_swapped) {
    const Json& range = json["responses"].at(0).at("response_range");
    if (range.contains("kvs")) {
      const Json& pair = range["kvs"].at(0);
      reply.version = static_cast<int64_t>(GetInteger(pair, "version"));
      std::string stored;
      if (!absl::Base64Unescape(pair.value("value", ""), &stored)) {
        return absl::DataLossError("the value is not base64");
      }
      ASSIGN_OR_RETURN(reply.value, StripChecksum(stored));
    }
  }
  if (json.contains("member")) reply.added_member_id = GetInteger(json["member"], "ID");
  for (const Json& member : json.value("members", Json::array())) {
    reply.members.push_back({.id = GetInteger(member, "ID"),
                             .name = member.value("name", ""),
                             .peer_url = member.at("peerURLs").at(0),
                             .is_learner = member.value("isLearner", false)});
  }
  return reply;
}

StatusOr<EtcdReply> ParseResponse(const http::response<http::string_body>& response,
                                  uint64_t expected_member_id) {
  constexpr size_t kMaxErrorBytes = 200;
  if (response.result() == http::status::no_content) return EtcdReply();  // Of the peer port.
  if (response.result() != http::status::ok) {
    return MakeError(StatusCode::kUnavailable, "HTTP status {}: {}", response.result_int(),
                     response.body().substr(0, kMaxErrorBytes));
  }
  try {
    return DecodeReply(Json::parse(response.body()), expected_member_id);
  } catch (const std::exception& error) {
    return MakeError(StatusCode::kUnavailable, "malformed reply: {}", error.what());
  }
}

}  // namespace

EtcdRequest EtcdRequest::EncodeSwap(std::string_view key, int64_t expected_version,
                                    std::string value) {
  return {"/v3/kv/txn",
          fmt::format(R"({{"compare":[{{"key":"{0}","target":"VERSION","version":"{1}"}}],)"
                      R"("success":[{{"request_put":{{"key":"{0}","value":"{2}"}}}}],)"
                      R"("failure":[{{"request_range":{{"key":"{0}"}}}}]}})",
                      EncodeBase64(key), expected_version,
                      EncodeBase64(AppendChecksum(std::move(value))))};
}

EtcdRequest EtcdRequest::EncodeStatus() { return {"/v3/maintenance/status", "{}"}; }

EtcdRequest EtcdRequest::EncodeListMembers() { return {"/v3/cluster/member/list", "{}"}; }

EtcdRequest EtcdRequest::EncodeAddLearner(const std::string& peer_url) {
  return {"/v3/cluster/member/add", Json{{"peerURLs", {peer_url}}, {"isLearner", true}}.dump()};
}

EtcdRequest EtcdRequest::EncodePromote(uint64_t member_id) {
  return {"/v3/cluster/member/promote", fmt::format(R"({{"ID":"{}"}})", member_id)};
}

EtcdRequest EtcdRequest::EncodeRemove(uint64_t member_id) {
  return {"/v3/cluster/member/remove", fmt::format(R"({{"ID":"{}"}})", member_id)};
}

EtcdRequest EtcdRequest::EncodeUpdate(uint64_t member_id, const std::string& peer_url) {
  return {"/v3/cluster/member/update",
          Json{{"ID", std::to_string(member_id)}, {"peerURLs", {peer_url}}}.dump()};
}

EtcdRequest EtcdRequest::EncodeTransferLeadership(uint64_t member_id) {
  return {"/v3/maintenance/transfer-leadership", fmt::format(R"({{"targetID":"{}"}})", member_id)};
}

EtcdRequest EtcdRequest::EncodeCampaign(uint64_t etcd_cluster_id, uint64_t member_id,
                                        uint64_t term) {
  constexpr int kTimeoutNowType = 14;
  etcd::RaftMessage message;
  message.set_type(kTimeoutNowType);
  message.set_receiver_id(member_id);
  message.set_term(term);
  return {"/raft", message.SerializeAsString(),
          fmt::format("X-Etcd-Cluster-ID: {:x}\r\nX-Server-Version: 3.4.23\r\n", etcd_cluster_id)};
}

struct EtcdClient::Connection {
  std::unique_ptr<transport::Stream> stream;
  Handler on_reply;  // Null while the connection is idle.
  TimePoint deadline;
  std::optional<http::response_parser<http::string_body>> parser;
};

EtcdClient::EtcdClient(boost::asio::io_context& io_context, transport::Address address,
                       std::optional<transport::TlsContext> tls, uint64_t member_id)
    : io_context_(io_context),
      address_(std::move(address)),
      tls_(std::move(tls)),
      member_id_(member_id) {}

EtcdClient::~EtcdClient() = default;

void EtcdClient::Send(const EtcdRequest& request, TimePoint deadline, Handler on_reply) {
  Connection& connection = AcquireConnection();
  connection.on_reply = std::move(on_reply);
  connection.deadline = deadline;
  connection.parser.emplace().eager(true);
  connection.stream->Append(
      fmt::format("POST {} HTTP/1.1\r\nHost: {}\r\n{}Content-Length: {}\r\n\r\n", request.path,
                  kEtcdHostField, request.header_lines, request.body.size()));
  connection.stream->Append(request.body);
  connection.stream->Flush();
}

void EtcdClient::ExpireRequests(TimePoint now) {
  const auto is_expired = [&](const Connection& connection) {
    return connections_.size() > kMaxConnectionCount ||
           (connection.on_reply && connection.deadline <= now);
  };
  while (true) {
    const auto expired = std::ranges::find_if(connections_, is_expired);
    if (expired == connections_.end()) return;
    CloseConnection(*expired, absl::UnavailableError("the request timed out"));
  }
}

EtcdClient::Connection& EtcdClient::AcquireConnection() {
  for (Connection& connection : connections_) {
    if (!connection.on_reply) return connection;
  }
  Connection& connection = connections_.emplace_back();
  // The member id in each reply identifies the server.
  connection.stream =
      transport::Stream::Connect(io_context_, address_, {.tls = tls_, .verify_host_name = false});
  connection.stream->Start(
      {.on_data = [this, &connection](std::string_view in) { return HandleInput(connection, in); },
       .on_close =
           [this, &connection](Status cause) {
             CloseConnection(connection, absl::UnavailableError(fmt::format("connection closed: {}",
                                                                            GetMessage(cause))));
           }});
  return connection;
}

size_t EtcdClient::HandleInput(Connection& connection, std::string_view input) {
  boost::beast::error_code error;
  size_t consumed = 0;
  while (connection.on_reply && !connection.parser->is_done() && !error &&
         consumed < input.size()) {
    consumed += connection.parser->put(boost::asio::buffer(input.substr(consumed)), error);
  }
  if (!connection.on_reply || (error && error != http::error::need_more)) {
    CloseConnection(connection, absl::UnavailableError("malformed HTTP response"));
  } else if (connection.parser->is_done()) {
    std::exchange(connection.on_reply,
                  nullptr)(ParseResponse(connection.parser->get(), member_id_));
  }
  return consumed;
}

void EtcdClient::CloseConnection(Connection& connection, Status cause) {
  Handler on_reply = std::move(connection.on_reply);
  connections_.remove_if([&](const Connection& other) { return &other == &connection; });
  if (on_reply) on_reply(std::move(cause));
}

}  // namespace neurocut::consensus
