#include "model/label_history.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <array>
#include <vector>

#include "model/label_run.h"

namespace neurocut::model {
namespace {

constexpr std::string_view kPrefix = "\n#! label_history:";

}  // namespace

FeedBalance GetLabelHistory(const FeedBalance& balance) {
  if (balance.counted_positive_rows == 0) return {};
  return {.longest_run_rows = balance.longest_run_rows,
          .counted_rows = balance.counted_rows,
          .counted_positive_rows = balance.counted_positive_rows};
}

bool IsLabelHistory(const FeedBalance& balance) {
  return balance.counted_positive_rows != 0 && balance == GetLabelHistory(balance);
}

std::string FormatLabelHistory(const FeedBalance& balance) {
  return fmt::format(
      "\n# The next line is read: the counted rows, the positive ones, and the longest run."
      "{} {} {} {}\n",
      kPrefix, balance.counted_rows, balance.counted_positive_rows, balance.longest_run_rows);
}

StatusOr<FeedBalance> ParseLabelHistory(std::string_view toml_text) {
  const size_t offset = toml_text.find(kPrefix);
  if (offset == std::string_view::npos) return FeedBalance();
  const std::string_view rest = toml_text.substr(offset + kPrefix.size());
  const std::vector<std::string> words = absl::StrSplit(
      std::string(rest.substr(0, rest.find_first_of("\r\n"))), ' ', absl::SkipEmpty());
  std::array<double, 3> values{};
  for (size_t index = 0; index < values.size(); ++index) {
    if (words.size() != values.size() || !absl::SimpleAtod(words[index], &values[index]) ||
        !(values[index] >= 0 && values[index] <= kMaxLabelRunLimit)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the line \"{}\" must have 3 numbers from 0 to {}; correct or remove it",
                       kPrefix.substr(1), kMaxLabelRunLimit);
    }
  }
  return GetLabelHistory({.longest_run_rows = values[2],
                          .counted_rows = values[0],
                          .counted_positive_rows = values[1]});
}

}  // namespace neurocut::model
