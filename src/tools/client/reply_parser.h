// Parsing of the bodies of successful replies.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/explanation.h"

namespace neurocut::tools {

struct ParsedReply {
  uint64_t version = 0;
  uint64_t version_age_ms = 0;   // Scoring only.
  uint64_t applied_version = 0;  // Training only.
  bool is_duplicate = false;     // Training only.
  // Of equal size; empty if the reply has none.
  std::vector<float> scores;
  std::vector<float> logits;
  std::vector<std::vector<model::Reason>> reasons;  // For each score, if they were requested.
};

struct ParsedStatus {
  uint64_t version = 0;
  uint64_t digest = 0;
  uint64_t applied_rows = 0;
  // Node names; empty if the reply has none.
  std::string coordinator;
  std::string busiest_server;
  std::optional<bool> has_user_batches;  // Absent while no coordinator answers.
};

// Not thread-safe. A returned pointer is valid until the next call, and null for a malformed reply.
class ReplyParser {
 public:
  ReplyParser();
  ~ReplyParser();

  const ParsedReply* ParseScoreReply(std::string_view body);
  const ParsedReply* ParseTrainReply(std::string_view body);
  // Returns nullopt also if the gateway knows no committed version.
  std::optional<ParsedStatus> ParseStatus(std::string_view body);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace neurocut::tools
