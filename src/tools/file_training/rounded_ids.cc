#include "tools/file_training/rounded_ids.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace neurocut::tools {
namespace {

constexpr size_t kSpreadsheetDigitCount = 15;
// Each digit of an exact id is zero with a probability of about 0.1. A file has one chance at the
// first count, and one for each row at the second.
constexpr uint64_t kMinZeroCountOfFile = 4;
constexpr uint64_t kMinZeroCountOfRun = 20;

}  // namespace

void RoundedIdDetector::AddId(std::string_view id, uint64_t row_index) {
  if (run_zero_count_ >= kMinZeroCountOfRun) return;
  id.remove_prefix(std::min(id.find_first_not_of("+-0"), id.size()));
  if (id.size() <= kSpreadsheetDigitCount || !std::ranges::all_of(id, absl::ascii_isdigit)) return;
  if (id.find_first_not_of('0', kSpreadsheetDigitCount) != std::string_view::npos) {
    has_exact_long_id_ = true;
    run_zero_count_ = 0;
    return;
  }
  // A repeated row is no further evidence.
  if (run_zero_count_ != 0 && id == last_id_) return;
  if (run_zero_count_ == 0) run_first_row_ = row_index;
  run_zero_count_ += id.size() - kSpreadsheetDigitCount;
  last_id_ = id;
}

std::optional<uint64_t> RoundedIdDetector::FindRoundedRow() const {
  const uint64_t min_zero_count = has_exact_long_id_ ? kMinZeroCountOfRun : kMinZeroCountOfFile;
  return run_zero_count_ >= min_zero_count ? std::optional(run_first_row_) : std::nullopt;
}

}  // namespace neurocut::tools
