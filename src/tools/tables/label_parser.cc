#include "tools/tables/label_parser.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "api/http/json_text.h"
#include "tools/tables/cell_text.h"

namespace neurocut::tools {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

std::string MakeLabelKey(std::string_view text) {
  const std::string normalized = NormalizeText(text);
  if (normalized == "true") return "1";
  if (normalized == "false") return "0";
  const std::optional<double> number = api::ParseFiniteNumber(normalized);
  return number ? fmt::to_string(*number + 0.0) : normalized;
}

}  // namespace

LabelParser::LabelParser(const std::optional<std::string>& positive_value,
                         const std::vector<std::string>& negative_values,
                         std::shared_ptr<std::string> shared_label)
    : has_positive_value_(positive_value.has_value()), shared_label_(std::move(shared_label)) {
  AddLabel(positive_value.value_or("1"));
  if (!positive_value) AddLabel("0");
  for (const std::string& value : negative_values) AddLabel(value);
  if (shared_label_ && !shared_label_->empty()) {
    AddLabel(*shared_label_);
    inferred_location_ = "of an earlier file";
  }
}

Status LabelParser::CheckLabelsDiffer() const {
  if (std::ranges::count(labels_, labels_.front().key, &Label::key) == 1) return OkStatus();
  return MakeError(kInvalid, "the label {} is given as both --positive and --negative",
                   api::QuoteExcerpt(labels_.front().text));
}

StatusOr<bool> LabelParser::ParseLabel(std::string_view text, uint64_t line_number) {
  size_t index = std::ranges::find_if(
                     labels_, [text](const Label& label) { return label.last_spelling == text; }) -
                 labels_.begin();
  if (index == labels_.size()) {
    index = std::ranges::find(labels_, MakeLabelKey(text), &Label::key) - labels_.begin();
    if (index == labels_.size()) RETURN_IF_ERROR(InferNegativeLabel(text, line_number));
    labels_[index].last_spelling = text;
  }
  ++labels_[index].row_count;
  return index == 0;
}

bool LabelParser::IsPrefixOfOppositeLabel(std::string_view text) const {
  const std::string prefix = NormalizeText(text);
  const auto has_prefix = [&](const Label& label) {
    return NormalizeText(label.text).starts_with(prefix) ||
           NormalizeText(label.last_spelling.value_or(label.key)).starts_with(prefix);
  };
  if (MakeLabelKey(text) != labels_.front().key) return has_prefix(labels_.front());
  return std::any_of(labels_.begin() + 1, labels_.end(), has_prefix);
}

std::string LabelParser::FormatCounts() const {
  std::vector<std::string> counts;
  counts.reserve(labels_.size());
  for (const Label& label : labels_) {
    counts.push_back(fmt::format("{} {} ({})", label.row_count, api::QuoteExcerpt(label.text),
                                 counts.empty() ? "positive" : "negative"));
  }
  return fmt::to_string(fmt::join(counts, ", "));
}

void LabelParser::AddLabel(std::string_view text) {
  labels_.push_back({std::string(text), MakeLabelKey(text)});
}

Status LabelParser::InferNegativeLabel(std::string_view text, uint64_t line_number) {
  if (IsAbsentCell(text)) {
    return MakeError(kInvalid, "the label is absent ({}); remove unlabelled rows",
                     api::QuoteExcerpt(text));
  }
  if (!has_positive_value_) {
    return MakeError(
        kInvalid,
        "the label {} is not 0, 1, false or true; name the positive value with --positive",
        api::QuoteExcerpt(text));
  }
  const std::string positive = api::QuoteExcerpt(labels_.front().text);
  std::string cause;
  if (!inferred_location_.empty()) {
    cause = fmt::format("is neither --positive {} nor {}, the label {}", positive,
                        api::QuoteExcerpt(labels_.back().text), inferred_location_);
  } else if (labels_.size() > 1) {
    cause = fmt::format("is neither --positive {} nor a --negative value", positive);
  } else if (labels_.front().key.starts_with(MakeLabelKey(text))) {
    cause = fmt::format("may be a truncated {}", positive);
  } else {
    inferred_location_ = fmt::format("on line {}", line_number);
    if (shared_label_) *shared_label_ = text;
    AddLabel(text);
    return OkStatus();
  }
  return MakeError(kInvalid,
                   "the label {} {}; correct or remove the row, or name each label that means 0 "
                   "with --negative",
                   api::QuoteExcerpt(text), cause);
}

}  // namespace neurocut::tools
