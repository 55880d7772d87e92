#include "cluster/hosts_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>
#include <span>

#include "base/text_lines.h"
#include "cluster/cluster_config.h"

namespace neurocut::cluster {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

Status ParseAttribute(const std::string& word, HostEntry& entry) {
  const auto [key, value] =
      std::pair<std::string, std::string>(absl::StrSplit(word, absl::MaxSplits('=', 1)));
  if (key == "role") {
    ASSIGN_OR_RETURN(entry.role, ParseRole(value));
  } else if (key == "memory") {
    ASSIGN_OR_RETURN(entry.memory_bytes, ParseMemorySize(value));
  } else if (key != "cores") {
    return MakeError(kInvalid, "'{}' must be role=ROLE, memory=SIZE or cores=COUNT", word);
  } else if (!absl::SimpleAtoi(value, &entry.core_count) || entry.core_count == 0 ||
             entry.core_count > kMaxThreadCount) {
    return MakeError(kInvalid, "cores '{}' must be from 1 to {}", value, kMaxThreadCount);
  }
  return OkStatus();
}

StatusOr<HostEntry> ParseEntry(std::span<const std::string> words) {
  if (words.size() < 2 || words[1].contains('=')) {
    return MakeError(kInvalid, "expected a host and a zone, separated by a space");
  }
  HostEntry entry{.host = words[0], .zone = words[1]};
  RETURN_IF_ERROR(ValidateDeploymentHost(entry.host));
  for (const std::string& word : words.subspan(2)) RETURN_IF_ERROR(ParseAttribute(word, entry));
  return entry;
}

}  // namespace

StatusOr<std::vector<HostEntry>> ParseHostsFile(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<HostEntry> entries;
  std::map<std::string, std::string> host_zones;
  size_t line_number = 0;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    const std::string location = fmt::format("line {}", ++line_number);
    if (const Status status = CheckLineEnding({line.data(), line.size()}); !status.ok()) {
      return AddContext(status, location);
    }
    const std::vector<std::string> words = absl::StrSplit(
        line.substr(0, line.find('#')), absl::ByAnyChar(" \t\r,"), absl::SkipEmpty());
    if (words.empty()) continue;
    StatusOr<HostEntry> entry = ParseEntry(words);
    if (!entry.ok()) return AddContext(entry.status(), location);
    if (const std::string& zone = host_zones.try_emplace(entry->host, entry->zone).first->second;
        zone != entry->zone) {
      return MakeError(kInvalid, "{}: host '{}' is already in zone '{}'", location, entry->host,
                       zone);
    }
    entries.push_back(*std::move(entry));
  }
  if (entries.empty() || entries.size() > kMaxNodeCount) {
    return MakeError(kInvalid, "expected 1 to {} lines with a host, not {}", kMaxNodeCount,
                     entries.size());
  }
  return entries;
}

StatusOr<uint64_t> ParseMemorySize(const std::string& text) {
  const std::map<std::string, double> units = {{"m", 1e6},  {"mb", 1e6},  {"mib", 0x1p20},
                                               {"g", 1e9},  {"gb", 1e9},  {"gib", 0x1p30},
                                               {"t", 1e12}, {"tb", 1e12}, {"tib", 0x1p40}};
  const size_t unit_offset = std::min(text.find_first_not_of("0123456789."), text.size());
  const auto unit = units.find(absl::AsciiStrToLower(text.substr(unit_offset)));
  double number = 0;
  if (unit == units.end() || !absl::SimpleAtod(text.substr(0, unit_offset), &number) ||
      number * unit->second < 1 || number * unit->second > 1e15) {
    return MakeError(kInvalid, "memory '{}' must be a size such as 512M, 64G or 64GiB", text);
  }
  return static_cast<uint64_t>(number * unit->second);
}

Status ValidateDeploymentHost(const std::string& host) {
  if (host.starts_with('.')) return MakeError(kInvalid, "host '{}' starts with '.'", host);
  return transport::ValidateHost(host);
}

}  // namespace neurocut::cluster
