// What `neurocut score` does.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "tools/client/blocking_client.h"
#include "tools/client/reply_parser.h"
#include "tools/tables/request_rows.h"

namespace neurocut::tools {

struct ScoreFileOptions {
  std::string path;
  TableOptions table;
  uint32_t reason_count = 0;  // The request's "explain".
  NoteHandler on_note = [](const std::string&) {};
  // Gets each row's TableRow::ids, in file order, before on_scores gets the row's score.
  std::function<void(std::span<const std::string> ids)> on_ids = [](auto) {};
  // Gets the scores of consecutive rows, in file order. An error stops the run.
  std::function<Status(std::span<const float> scores, uint64_t version)> on_scores;
  // With a reason_count, it gets the replies instead of on_scores.
  std::function<Status(const ParsedReply& reply)> on_explained_scores;
};

// Streams the input with several requests in flight. If a row is invalid, all rows before it are
// scored. After an error `client` must not be reused.
Status ScoreFile(BlockingClient& client, const ModelDescription& model,
                 const ScoreFileOptions& options);

}  // namespace neurocut::tools
