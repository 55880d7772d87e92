#include "tools/file_training/statements.h"

#include <absl/strings/numbers.h>

#include "api/http/json_text.h"
#include "tools/file_training/event_time.h"

namespace neurocut::tools {
namespace {

Status AddStatement(const std::string& text, int64_t now, Statements& statements) {
  if (text == "corrected" || text == "stale-labels") {
    statements.skips_changed_rows = true;
    statements.skips_relabelled_rows |= text == "stale-labels";
    return OkStatus();
  }
  if (text == "complete") {
    statements.are_rows_complete = true;
    return OkStatus();
  }
  if (text == "exact-ids") {
    statements.are_ids_exact = true;
    return OkStatus();
  }
  if (text == "disjoint-files") {
    statements.are_files_disjoint = true;
    return OkStatus();
  }
  if (statements.DeclaresNewRows()) {
    return absl::InvalidArgumentError("give only one of new, learned-rows and learned-until");
  }
  const std::string value = text.substr(text.find('=') + 1);
  if (text == "new") {
    statements.are_rows_new = true;
  } else if (text.starts_with("learned-until=")) {
    ASSIGN_OR_RETURN(const EventTime time, ParsePastEventTime(value, now));
    statements.learned_until = time.last;
  } else if (!text.starts_with("learned-rows=") ||
             !absl::SimpleAtoi(value, &statements.learned_row_count.emplace())) {
    return absl::InvalidArgumentError(
        "expected new, corrected, stale-labels, complete, exact-ids, disjoint-files, "
        "learned-rows=N or "
        "learned-until=TIME");
  }
  return OkStatus();
}

}  // namespace

StatusOr<Statements> Statements::Parse(std::span<const std::string> texts, int64_t now) {
  Statements statements;
  for (const std::string& text : texts) {
    RETURN_IF_ERROR(
        AddContext(AddStatement(text, now, statements), "--assume " + api::QuoteExcerpt(text)));
  }
  return statements;
}

}  // namespace neurocut::tools
