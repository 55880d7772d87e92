// Measures the memory and disk limits that the roofline uses. Each figure is the median and the
// range of several rounds, in elapsed time, with all threads running at once.
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <cstring>
#include <numeric>
#include <thread>

#include "base/files.h"
#include "base/random.h"
#include "base/thread_pool.h"
#include "base/time.h"
#include "engine/huge_page_array.h"

namespace neurocut {
namespace {

constexpr size_t kRoundCount = 3;
constexpr Duration kRoundDuration = 200ms;
constexpr size_t kWordsPerLine = engine::kCacheLineBytes / sizeof(uint64_t);
constexpr size_t kLinesPerGroup = 320;
constexpr size_t kLinesPerRun = 10;  // The mean row of the stand-in network.
constexpr size_t kBlockBytes = 1 << 20;
constexpr size_t kSyncCount = 200;

struct Options {
  std::vector<uint32_t> thread_counts = {1};
  std::vector<size_t> array_mebibytes = {16, 256, 12'288};
};

// Makes the compiler compute `value`.
void RetainValue(uint64_t value) { asm volatile("" : : "r"(value) : "memory"); }

// Unlike ThreadPool::RunTasks, this starts all calls at the same time, each on its own thread.
void RunOnThreads(uint32_t thread_count, absl::FunctionRef<void(uint32_t thread_index)> task) {
  std::barrier start(thread_count);
  std::vector<std::jthread> threads(thread_count);
  for (uint32_t index = 0; index < thread_count; ++index) {
    threads[index] = std::jthread([&, index] {
      start.arrive_and_wait();
      task(index);
    });
  }
}

// Each access pattern does a short piece of work on `words`, which are all 0, and returns the
// number of cache lines that it accessed.
using AccessPattern = size_t (*)(std::span<uint64_t> words, Random& random);

std::vector<const uint64_t*> DrawRuns(std::span<uint64_t> words, size_t lines_per_run,
                                      Random& random) {
  std::vector<const uint64_t*> runs(kLinesPerGroup / lines_per_run);
  for (const uint64_t*& run : runs) {
    run = &words[random.DrawBelow(words.size() / kWordsPerLine - lines_per_run) * kWordsPerLine];
  }
  return runs;
}

size_t ReadDependentLines(std::span<uint64_t> words, Random& random) {
  uint64_t offset = 0;
  for (const uint64_t* line : DrawRuns(words, 1, random)) offset = line[offset];
  RetainValue(offset);
  return kLinesPerGroup;
}

// Reads every word of each line, as a kernel does.
template <size_t kRunLength, bool kPrefetches>
size_t ReadRandomRuns(std::span<uint64_t> words, Random& random) {
  const std::vector<const uint64_t*> runs = DrawRuns(words, kRunLength, random);
  if (kPrefetches) {
    for (const uint64_t* run : runs) {
      for (size_t line = 0; line < kRunLength; ++line) PrefetchLine(run + line * kWordsPerLine);
    }
  }
  for (const uint64_t* run : runs) RetainValue(std::reduce(run, run + kRunLength * kWordsPerLine));
  return kLinesPerGroup;
}

void* DrawBlock(std::span<uint64_t> words, Random& random) {
  const std::span bytes = std::as_writable_bytes(words);
  return &bytes[random.DrawBelow(bytes.size() / kBlockBytes) * kBlockBytes];
}

size_t ReadBlock(std::span<uint64_t> words, Random& random) {
  NEUROCUT_CHECK(std::memchr(DrawBlock(words, random), 1, kBlockBytes) == nullptr);
  return kBlockBytes / engine::kCacheLineBytes;
}

size_t WriteBlock(std::span<uint64_t> words, Random& random) {
  std::memset(DrawBlock(words, random), 0, kBlockBytes);
  return kBlockBytes / engine::kCacheLineBytes;
}

constexpr auto kAccessPatterns = std::to_array<std::pair<std::string_view, AccessPattern>>({
    {"dependent lines", ReadDependentLines},
    {"random lines", ReadRandomRuns<1, false>},
    {"random lines, prefetch", ReadRandomRuns<1, true>},
    {"runs of 10", ReadRandomRuns<kLinesPerRun, false>},
    {"runs of 10, prefetch", ReadRandomRuns<kLinesPerRun, true>},
    {"sequential read", ReadBlock},
    {"sequential write", WriteBlock},
});

// Returns cache lines a second, summed over the threads.
double MeasureLineRate(AccessPattern pattern, std::span<uint64_t> words, uint32_t thread_count,
                       uint64_t seed) {
  std::vector<double> rates(thread_count);
  RunOnThreads(thread_count, [&](uint32_t thread_index) {
    Random random(CombineHashes(seed, thread_index));
    size_t line_count = 0;
    const TimePoint start = BootClock::now();
    while (BootClock::now() - start < kRoundDuration) line_count += pattern(words, random);
    rates[thread_index] = line_count / ToSeconds(BootClock::now() - start);
  });
  return std::reduce(rates.begin(), rates.end());
}

// This process's memory that is on transparent huge pages.
StatusOr<size_t> ReadHugePageMebibytes() {
  constexpr std::string_view kKey = "AnonHugePages:";
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile("/proc/self/smaps_rollup"));
  return std::stoull(text.substr(text.find(kKey)).substr(kKey.size())) >> 10;
}

Status MeasureMemory(size_t mebibytes, bool uses_huge_pages, const Options& options) {
  engine::HugePageArray<uint64_t> array((mebibytes << 20) / sizeof(uint64_t));
  const std::span words(array.data(), array.size());
  if (!uses_huge_pages && madvise(words.data(), words.size_bytes(), MADV_NOHUGEPAGE) != 0) {
    return MakeSystemError("disable", "huge pages");
  }
  ThreadPool(CountAvailableCores()).RunTasks(mebibytes, [&](size_t index, size_t) {
    std::memset(&std::as_writable_bytes(words)[index * kBlockBytes], 0, kBlockBytes);
  });
  ASSIGN_OR_RETURN(const size_t huge_page_mebibytes, ReadHugePageMebibytes());
  Random random(1);
  for (const uint32_t thread_count : options.thread_counts) {
    fmt::print("{} MiB, of which {} MiB on huge pages, {} threads\n", mebibytes,
               huge_page_mebibytes, thread_count);
    for (const auto& [name, pattern] : kAccessPatterns) {
      std::array<double, kRoundCount> rates{};
      for (double& rate : rates) {
        rate = MeasureLineRate(pattern, words, thread_count, random.DrawBits()) / 1e9;
      }
      std::ranges::sort(rates);
      const double median = rates[kRoundCount / 2];
      fmt::print("  {:22} {:6.1f} GB/s in all, {:5.1f} ns a line and thread ({:.1f} to {:.1f})\n",
                 name, median * engine::kCacheLineBytes, thread_count / median,
                 thread_count / rates.back(), thread_count / rates.front());
    }
  }
  return OkStatus();
}

Status TimeAppends(size_t byte_count, std::span<double> milliseconds) {
  ASSIGN_OR_RETURN(const auto file, RandomAccessFile::CreateTemporary(GetTemporaryDirectory()));
  const std::string bytes(byte_count, 'x');
  for (size_t index = 0; index < milliseconds.size(); ++index) {
    const TimePoint start = BootClock::now();
    RETURN_IF_ERROR(file.WriteBytes(index * byte_count, bytes));
    RETURN_IF_ERROR(file.Sync());
    milliseconds[index] = ToMilliseconds(BootClock::now() - start);
  }
  return OkStatus();
}

// Each thread appends to a file of its own.
Status MeasureSync(size_t byte_count, uint32_t thread_count) {
  std::vector<double> milliseconds(kSyncCount * thread_count);
  std::vector<Status> statuses(thread_count);
  RunOnThreads(thread_count, [&](uint32_t index) {
    statuses[index] = TimeAppends(byte_count, {&milliseconds[index * kSyncCount], kSyncCount});
  });
  for (const Status& status : statuses) RETURN_IF_ERROR(status);
  std::ranges::sort(milliseconds);
  fmt::print(
      "append {} KiB and sync, {} threads: p50 {:.2f} ms, p99 {:.2f} ms, maximum {:.2f} ms\n",
      byte_count >> 10, thread_count, milliseconds[milliseconds.size() / 2],
      milliseconds[milliseconds.size() * 99 / 100], milliseconds.back());
  return OkStatus();
}

Status MeasureLimits(const Options& options) {
  for (const size_t mebibytes : options.array_mebibytes) {
    RETURN_IF_ERROR(MeasureMemory(mebibytes, false, options));
    RETURN_IF_ERROR(MeasureMemory(mebibytes, true, options));
  }
  for (const uint32_t thread_count : options.thread_counts) {
    RETURN_IF_ERROR(MeasureSync(4 << 10, thread_count));
    RETURN_IF_ERROR(MeasureSync(256 << 10, thread_count));
  }
  return OkStatus();
}

}  // namespace
}  // namespace neurocut

int main(int argc, char** argv) try {
  neurocut::Options options;
  CLI::App app("Measures memory latency, throughput and bandwidth, and sync latency in $TMPDIR.");
  app.option_defaults()->always_capture_default();
  app.add_option("--threads", options.thread_counts)->check(CLI::PositiveNumber);
  app.add_option("--mebibytes", options.array_mebibytes, "Array sizes")
      ->check(CLI::Range(2, 1 << 20));
  CLI11_PARSE(app, argc, argv);
  const neurocut::Status status = neurocut::MeasureLimits(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", neurocut::GetMessage(status));
  return status.ok() ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
