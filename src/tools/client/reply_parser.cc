#include "tools/client/reply_parser.h"

#include <simdjson.h>

#include <charconv>

namespace neurocut::tools {
namespace {

using Element = simdjson::simdjson_result<simdjson::dom::element>;

template <typename Value>
bool ReadValue(Element element, Value& value) {
  return element.get(value) == simdjson::SUCCESS;
}

// An absent array reads as an empty one.
bool ReadFloats(Element element, std::vector<float>& values) {
  values.clear();
  simdjson::dom::array array;
  if (!ReadValue(element, array)) return element.error() == simdjson::NO_SUCH_FIELD;
  for (const simdjson::dom::element item : array) {
    double value = 0;
    if (item.get(value) != simdjson::SUCCESS) return false;
    values.push_back(static_cast<float>(value));
  }
  return true;
}

bool ReadVersionAndScores(Element root, ParsedReply& reply) {
  return ReadValue(root["version"], reply.version) && ReadFloats(root["scores"], reply.scores) &&
         ReadFloats(root["logits"], reply.logits) && reply.scores.size() == reply.logits.size();
}

// An absent array reads as an empty one.
bool ReadReasons(Element element, std::vector<std::vector<model::Reason>>& rows) {
  rows.clear();
  simdjson::dom::array array;
  if (!ReadValue(element, array)) return element.error() == simdjson::NO_SUCH_FIELD;
  for (const simdjson::dom::element row : array) {
    std::vector<model::Reason>& reasons = rows.emplace_back();
    simdjson::dom::array items;
    if (row.get(items) != simdjson::SUCCESS) return false;
    for (const simdjson::dom::element item : items) {
      std::string_view field;
      double contribution = 0;
      if (!ReadValue(item["field"], field) || !ReadValue(item["contribution"], contribution))
        return false;
      reasons.push_back({std::string(field), static_cast<float>(contribution)});
    }
  }
  return true;
}

std::string FindBusiestServer(Element root) {
  simdjson::dom::array nodes;
  if (!ReadValue(root["nodes"], nodes)) return {};
  std::string_view busiest_name;
  double max_busy_fraction = -1;
  for (const simdjson::dom::element node : nodes) {
    std::string_view name;
    double busy_fraction = 0;  // Only servers report it.
    if (ReadValue(node["name"], name) && ReadValue(node["busy_fraction"], busy_fraction) &&
        busy_fraction > max_busy_fraction) {
      busiest_name = name;
      max_busy_fraction = busy_fraction;
    }
  }
  return std::string(busiest_name);
}

}  // namespace

struct ReplyParser::State {
  Element Parse(std::string_view body) { return parser.parse(body.data(), body.size()); }

  simdjson::dom::parser parser;
  ParsedReply reply;
};

ReplyParser::ReplyParser() : state_(std::make_unique<State>()) {}
ReplyParser::~ReplyParser() = default;

const ParsedReply* ReplyParser::ParseScoreReply(std::string_view body) {
  const Element root = state_->Parse(body);
  ParsedReply& reply = state_->reply;
  const bool is_valid = ReadVersionAndScores(root, reply) &&
                        ReadValue(root["version_age_ms"], reply.version_age_ms) &&
                        ReadReasons(root["reasons"], reply.reasons);
  return is_valid ? &reply : nullptr;
}

const ParsedReply* ReplyParser::ParseTrainReply(std::string_view body) {
  const Element root = state_->Parse(body);
  ParsedReply& reply = state_->reply;
  const bool is_valid = ReadVersionAndScores(root, reply) &&
                        ReadValue(root["duplicate"], reply.is_duplicate) &&
                        ReadValue(root["applied_version"], reply.applied_version);
  return is_valid ? &reply : nullptr;
}

std::optional<ParsedStatus> ReplyParser::ParseStatus(std::string_view body) {
  const Element root = state_->Parse(body);
  ParsedStatus status;
  std::string_view digest;
  if (!ReadValue(root["version"], status.version) ||
      !ReadValue(root["applied_rows"], status.applied_rows) || !ReadValue(root["digest"], digest) ||
      std::from_chars(digest.begin(), digest.end(), status.digest, 16).ec != std::errc()) {
    return std::nullopt;
  }
  if (std::string_view name; ReadValue(root["coordinator"], name)) status.coordinator = name;
  if (bool value = false; ReadValue(root["has_user_batches"], value)) {
    status.has_user_batches = value;
  }
  status.busiest_server = FindBusiestServer(root);
  return status;
}

}  // namespace neurocut::tools
