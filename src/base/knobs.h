#pragma once
// For experiments only.
// Knob("name", default) reads the file $NEUROCUT_KNOBS, again each second. Each line is
//   name slot_seconds value0 value1 ...
// and the value in force is value[(unix_time / slot_seconds) % count], on all machines at once.
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <map>
#include <sstream>
#include <string>
#include <string_view>
#include <vector>
inline double Knob(std::string_view name, double default_value) {
  static const char* const path = std::getenv("NEUROCUT_KNOBS");
  if (path == nullptr) return default_value;
  static thread_local std::map<std::string, double, std::less<>> values;
  static thread_local time_t load_time = 0;
  timespec clock;
  clock_gettime(CLOCK_REALTIME_COARSE, &clock);
  if (const time_t now = clock.tv_sec * 4 + clock.tv_nsec / 250000000; now != load_time) {
    load_time = now;
    values.clear();
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      std::istringstream words(line);
      std::string key;
      double slot = 1;
      words >> key >> slot;
      std::vector<std::string> list;
      for (std::string word; words >> word;) list.push_back(word);
      if (!list.empty()) values[key] = std::atof(list[(now / static_cast<long>(slot * 4)) % list.size()].c_str());
    }
  }
  const auto entry = values.find(name);
  return entry == values.end() ? default_value : entry->second;
}
