// Experiments only; never lands.
// StepKnob reads the file $NEUROCUT_KNOBS like Knob. A line whose slot is 1 gets a value that is
// drawn independently for each step (from its base version), and is the same on all machines.
#pragma once
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <map>
#include <sstream>
#include <string>
#include <string_view>
#include <vector>
inline thread_local uint64_t g_step_key = 0;
inline thread_local std::string g_step_line;
// Of a router: pings, requests, first requests that did not go to the assigned replica.
inline thread_local long g_step_counts[3] = {};
inline thread_local long g_step_sums[3] = {};
inline thread_local double g_group_latencies[4096] = {};
struct StepKnobLine {
  long slot = 1;
  std::vector<double> values;
};
inline const std::map<std::string, StepKnobLine, std::less<>>& LoadStepKnobs() {
  static const char* const path = std::getenv("NEUROCUT_KNOBS");
  static thread_local std::map<std::string, StepKnobLine, std::less<>> lines;
  static thread_local time_t load_time = 0;
  if (const time_t now = std::time(nullptr); path != nullptr && now != load_time) {
    load_time = now;
    lines.clear();
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      std::istringstream words(line);
      std::string key;
      StepKnobLine entry;
      words >> key >> entry.slot;
      for (std::string word; words >> word;) entry.values.push_back(std::atof(word.c_str()));
      if (!entry.values.empty() && entry.slot > 0 && key.starts_with("steps_")) lines[key] = entry;
    }
  }
  return lines;
}
inline double StepKnob(std::string_view name, double default_value) {
  const auto& lines = LoadStepKnobs();
  const auto entry = lines.find(name);
  if (entry == lines.end()) return default_value;
  const StepKnobLine& line = entry->second;
  if (line.slot != 1) return line.values[(std::time(nullptr) / line.slot) % line.values.size()];
  uint64_t hash = g_step_key * 0x9e3779b97f4a7c15ULL;
  for (const char c : name) {
    hash = (hash ^ static_cast<uint64_t>(c)) * 0xbf58476d1ce4e5b9ULL;
    hash ^= hash >> 29;
  }
  return line.values[(hash >> 16) % line.values.size()];
}
inline std::string DescribeStepKnobs() {
  std::ostringstream text;
  for (const auto& [name, line] : std::map(LoadStepKnobs())) text << ' ' << name << '=' << StepKnob(name, 0);
  return text.str();
}
