#pragma once
#include <cstdio>
#include <time.h>
#include "base/knobs.h"
inline long TraceNow() { timespec t; clock_gettime(CLOCK_REALTIME, &t); return t.tv_sec * 1000000L + t.tv_nsec / 1000; }
inline FILE* TraceFile() {
  static FILE* file = [] { const char* p = std::getenv("NEUROCUT_TRACE"); FILE* f = p ? std::fopen(p, "a") : nullptr; if (f) setvbuf(f, nullptr, _IOFBF, 1 << 14); return f; }();
  return file;
}
#define TRACE(level, ...) do { if (Knob("trace", 0) >= level && TraceFile()) std::fprintf(TraceFile(), __VA_ARGS__); } while (0)
inline bool g_is_forwarding = false;
inline int g_role = 0;  // 1 gateway, 2 server
inline long g_last_live_request_us = 0;
inline int g_early_hop_count = 0;
inline unsigned long g_hop_pass = 0;
inline int g_newest_stage = 2;
inline long g_next_cut_ns = 0;
inline long g_cut_interval_ns = 0;
inline long g_wanted_interval_ns = 0;
