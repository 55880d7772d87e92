// Prints the register's latency, the gaps between commits during faults, and recovery times.
// Usage: consensus_benchmark [CONTROLLER_COUNT [ROUND_COUNT]]
#include <algorithm>
#include <csignal>
#include <map>
#include <thread>

#include "tests/consensus/test_cluster.h"

namespace neurocut::consensus {
namespace {

constexpr size_t kValueBytes = 2000;

class Benchmark {
 public:
  explicit Benchmark(uint32_t controller_count) : cluster_(controller_count) {}

  void RunRound() {
    cluster_.KillAll();
    const TimePoint start_time = BootClock::now();
    cluster_.StartAll();
    Commit(0);
    AddSample(revision_ == 1 ? "first start" : "cold start", start_time);
    NEUROCUT_CHECK(cluster_.WaitForVoters());
    for (const TimePoint end_time = BootClock::now() + 2s; BootClock::now() < end_time;) {
      const TimePoint commit_time = BootClock::now();
      Commit(0);
      AddSample("commit", commit_time);
    }
    // Each member in turn, so that the leader is among them.
    MeasureLongestGap("longest gap, member paused", [&](uint32_t index) {
      cluster_.SignalMember(index, SIGSTOP);
      std::this_thread::sleep_for(1s);
      cluster_.SignalMember(index, SIGCONT);
      std::this_thread::sleep_for(300ms);
    });
    MeasureLongestGap(
        "longest gap, controller killed",
        [&](uint32_t index) {
          cluster_.Kill(index);
          std::this_thread::sleep_for(700ms);
        },
        /*restart=*/true);
  }

  void PrintSamples() {
    for (auto& [name, samples] : samples_) {
      std::ranges::sort(samples);
      fmt::print("{}: count {}, median {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", name,
                 samples.size(), samples[samples.size() / 2], samples[samples.size() * 99 / 100],
                 samples.back());
    }
  }

 private:
  void Commit(uint32_t index) {
    StatusOr<runtime::RegisterValue> result;
    while (!result.ok()) {
      result = cluster_.CompareAndSwap(index, revision_, std::string(kValueBytes, 'x'));
    }
    revision_ = result->revision;
  }

  void AddSample(const std::string& name, TimePoint start_time) {
    samples_[name].push_back(ToMilliseconds(BootClock::now() - start_time));
  }

  // Commits through another controller than `index` while `action` runs.
  double CommitDuring(uint32_t index, const std::function<void(uint32_t)>& action) {
    Duration longest{};
    std::jthread writer([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const TimePoint start_time = BootClock::now();
        Commit((index + 1) % cluster_.size());
        longest = std::max(longest, BootClock::now() - start_time);
      }
    });
    action(index);
    writer = {};
    return ToMilliseconds(longest);
  }

  void Rejoin(uint32_t index) {
    const TimePoint start_time = BootClock::now();
    cluster_.Start(index);
    NEUROCUT_CHECK(cluster_.WaitForVoters());
    AddSample("rejoin", start_time);
  }

  void MeasureLongestGap(const std::string& name, const std::function<void(uint32_t)>& fault,
                         bool restart = false) {
    double longest = 0;
    for (uint32_t index = 0; index < cluster_.size(); ++index) {
      longest = std::max(longest, CommitDuring(index, fault));
      if (!restart) continue;
      const double gap = CommitDuring(index, [&](uint32_t each) { Rejoin(each); });
      samples_["longest gap, rejoin"].push_back(gap);
    }
    samples_[name].push_back(longest);
  }

  TestCluster cluster_;
  int64_t revision_ = 0;
  std::map<std::string, std::vector<double>> samples_;
};

}  // namespace
}  // namespace neurocut::consensus

int main(int argc, char** argv) {
  neurocut::consensus::Benchmark benchmark(argc > 1 ? std::max(3, std::stoi(argv[1])) : 3);
  for (int count = argc > 2 ? std::stoi(argv[2]) : 5; count > 0; --count) benchmark.RunRound();
  benchmark.PrintSamples();
}
