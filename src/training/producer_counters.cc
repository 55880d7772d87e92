#include "training/producer_counters.h"

#include <algorithm>

#include "runtime/gateway_service.h"
#include "runtime/traffic_counters.h"

namespace neurocut::training {
namespace {

wire::ProducerReport::Kind ClassifyProducer(const std::string& producer_id,
                                            const replication::AppliedBatchTable& table) {
  if (producer_id.empty()) return wire::ProducerReport::OTHER;
  if (producer_id.starts_with(runtime::kBenchProducerPrefix)) return wire::ProducerReport::BENCH;
  // The producers of `neurocut ingest` have metadata too.
  if (producer_id.starts_with("kafka:")) return wire::ProducerReport::FEED;
  return table.GetProducer(producer_id).metadata().empty() ? wire::ProducerReport::FEED
                                                           : wire::ProducerReport::FILE;
}

}  // namespace

void ProducerCounters::AddStep(const LabelCountsByProducer& step, TimePoint now) {
  // A series that returns to the metrics must start at 0 again.
  std::erase_if(entries_, [now](const auto& entry) { return entry.second.HasExpired(now); });
  bool can_evict = true;
  for (const auto& [producer_id, counts] : step) {
    bool has_entry =
        entries_.contains(producer_id) || entries_.size() - entries_.count("") < kMaxProducerCount;
    if (!has_entry && can_evict) has_entry = can_evict = EvictIdleProducer(now);
    Entry& entry = entries_.try_emplace(has_entry ? producer_id : "", now).first->second;
    entry.batch_time = now;
    runtime::AddLabelCounts(counts, 1, entry.counts.GetMutableTotal(now));
  }
}

bool ProducerCounters::EvictIdleProducer(TimePoint now) {
  const auto oldest =
      std::ranges::min_element(entries_.upper_bound(""), entries_.end(), {},
                               [](const auto& entry) { return entry.second.batch_time; });
  if (now - oldest->second.batch_time < runtime::kRecentWindow) return false;
  entries_.erase(oldest);
  return true;
}

void ProducerCounters::FillReport(const replication::AppliedBatchTable& table, TimePoint now,
                                  wire::ClusterReport& report) const {
  for (const auto& [producer_id, entry] : entries_) {
    if (entry.HasExpired(now)) continue;
    wire::ProducerReport& producer = *report.add_active_producers();
    producer.set_producer_id(producer_id);
    producer.set_kind(ClassifyProducer(producer_id, table));
    *producer.mutable_total() = entry.counts.total();
    *producer.mutable_earlier() = entry.counts.GetEarlier(now);
    producer.set_idle_seconds(ToSeconds(now - entry.batch_time));
  }
}

}  // namespace neurocut::training
