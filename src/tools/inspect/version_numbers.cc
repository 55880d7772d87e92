#include "tools/inspect/version_numbers.h"

#include <algorithm>
#include <charconv>
#include <optional>
#include <ranges>

#include "model/feature_settings.h"

namespace neurocut::tools {
namespace {

constexpr size_t kMaxVersionCount = 32;

// Accepts up to two digits, without a leading zero.
std::optional<uint32_t> ParseComponent(std::string_view text) {
  uint32_t value = 0;
  if (text.empty() || text.size() > 2 || (text.size() == 2 && text[0] == '0') ||
      std::from_chars(text.begin(), text.end(), value).ptr != text.end()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace

void VersionNumberDetector::AddCell(std::string_view text) {
  if (has_other_cells_) return;
  const size_t dot_offset = text.find('.');
  const std::optional<uint32_t> major = ParseComponent(text.substr(0, dot_offset));
  const std::optional<uint32_t> minor = ParseComponent(text.substr(dot_offset + 1));
  // Numbers below 1 are far more often rates than versions.
  has_other_cells_ = dot_offset == std::string_view::npos || major.value_or(0) == 0 || !minor;
  if (has_other_cells_) return;
  versions_.emplace(*major, *minor);
  has_other_cells_ = versions_.size() > kMaxVersionCount;
}

bool VersionNumberDetector::HasVersionNumbers(std::string_view column_name) const {
  if (has_other_cells_ || versions_.empty()) return false;
  if (const auto minors = versions_ | std::views::values; std::ranges::max(minors) < 10) {
    if (model::IsVersionName(column_name)) return true;
    // A multiplier counts up from a whole number too, but seldom ends exactly at .9.
    const auto is_complete_series = [this](uint32_t major) {
      return std::ranges::count(versions_ | std::views::keys, major) == 10;
    };
    if (std::ranges::count(minors, 0U) != 0 && !is_complete_series(versions_.rbegin()->first)) {
      return false;
    }
  }
  size_t successor_count = 0;
  for (const auto& [major, minor] : versions_) {
    const bool has_successor = versions_.contains({major, minor + 1});
    if (minor == 9 && !has_successor && versions_.contains({major + 1, 0})) return false;
    successor_count += has_successor;
  }
  return successor_count > 0 && 2 * successor_count >= versions_.size() - 1;
}

}  // namespace neurocut::tools
