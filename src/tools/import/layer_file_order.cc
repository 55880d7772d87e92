#include "tools/import/layer_file_order.h"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <map>
#include <string_view>
#include <utility>

namespace neurocut::tools {

bool SortLayerFiles(std::vector<std::string>& paths) {
  if (paths.size() < 3) return false;
  std::string_view prefix = paths.front();
  for (const std::string& path : paths) {
    prefix = {prefix.begin(), std::ranges::mismatch(prefix, path).in1};
  }
  const size_t number_offset = prefix.find_last_not_of("0123456789") + 1;
  std::map<uint64_t, std::string> paths_by_number;
  for (const std::string_view path : paths) {
    uint64_t number = 0;
    if (std::from_chars(path.begin() + number_offset, path.end(), number).ec != std::errc() ||
        !paths_by_number.emplace(number, path).second) {
      return false;
    }
  }
  const uint64_t first_number = paths_by_number.begin()->first;
  if (first_number > 1 || paths_by_number.rbegin()->first < 10) return false;
  const uint64_t step = std::next(paths_by_number.begin())->first - first_number;
  std::vector<std::string> sorted_paths;
  for (const auto& [number, path] : paths_by_number) {
    if (number != first_number + step * sorted_paths.size()) return false;
    sorted_paths.push_back(path);
  }
  return std::exchange(paths, sorted_paths) != sorted_paths;
}

}  // namespace neurocut::tools
