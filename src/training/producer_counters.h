#pragma once

#include <map>
#include <string>

#include "replication/applied_batch_table.h"
#include "runtime/windowed_counts.h"
#include "training/step.h"

namespace neurocut::training {

// Counts the applied rows of each active producer, in bounded memory. While the table is full of
// producers with recent rows, any further ones are counted together.
class ProducerCounters {
 public:
  static constexpr size_t kMaxProducerCount = 100;
  static constexpr Duration kMaxIdleDuration = std::chrono::hours(1);

  void AddStep(const LabelCountsByProducer& step, TimePoint now);
  // `table` tells which producers have metadata.
  void FillReport(const replication::AppliedBatchTable& table, TimePoint now,
                  wire::ClusterReport& report) const;

 private:
  struct Entry {
    explicit Entry(TimePoint now) : counts(now) {}
    bool HasExpired(TimePoint now) const { return now - batch_time > kMaxIdleDuration; }

    runtime::WindowedCounts<wire::LabelCounts> counts;
    TimePoint batch_time;
  };

  // Returns false if every producer has recent rows.
  bool EvictIdleProducer(TimePoint now);

  // By producer id. The empty id, which no producer can have, stands for all further producers.
  std::map<std::string, Entry> entries_;
};

}  // namespace neurocut::training
