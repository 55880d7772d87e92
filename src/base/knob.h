#pragma once
#include <chrono>
#include <cstdio>
#include <fstream>
#include <map>
#include <string>
inline double WallMs() {
  return std::chrono::duration<double, std::milli>(
             std::chrono::system_clock::now().time_since_epoch())
      .count();
}
inline double Knob(const char* name, double value) {
  static thread_local std::map<std::string, double, std::less<>> m;
  static thread_local double t = 0;
  if (WallMs() > t + 500) {
    t = WallMs();
    m.clear();
    std::ifstream f("/tmp/knobs");
    std::string k;
    double v;
    while (f >> k >> v) m[k] = v;
  }
  auto i = m.find(name);
  return i == m.end() ? value : i->second;
}
