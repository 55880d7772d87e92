// Servers and controllers stall for 200 to 400 ms, half of the time. The worst 0.5% of a large
// cluster's hosts stall a little less, which shows it in one seed of 30 (journal/noisy-hosts.md).
#include "tests/simulation/known_issue.h"
#include "tests/simulation/models.h"
#include "tests/simulation/noisy_hosts.h"
#include "tests/simulation/partial_faults.h"

namespace neurocut::simulation {
namespace {

// A stall removes a server or replaces the coordinator, and what remains has broken links.
TEST(LastingNoiseTest, KnownIssueStallsBesideBrokenLinksInterruptService) {
  ExpectKnownViolation(5, [](uint64_t seed) {
    Simulation run(seed, MakeDenseModel(/*layer_count=*/2, /*layer_size=*/6),
                   {.partition_count = 2, .replica_count = 3, .gateway_count = 3});
    run.clients.AddScorer(500ms);
    run.ExpectProgress();
    NoiseOptions options;
    options.servers = options.controllers = {{1, 0.5, 0.55, 200ms, 400ms}};
    const NoisyHosts noise(run.scheduler, run.cluster, options, seed);
    ExpectServiceUnderPartialFaults(run);
    const std::string& failure = run.scheduler.failure();
    const bool is_violated = failure.contains("no liveness");
    EXPECT_TRUE(is_violated || failure.empty()) << failure;
    return is_violated;
  });
}

}  // namespace
}  // namespace neurocut::simulation
