#pragma once

#include <bitset>
#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "tools/bench/driver_context.h"
#include "tools/bench/gateway_pool.h"
#include "tools/client/reply_parser.h"

namespace neurocut::tools {

inline constexpr uint32_t kRowsPerBatch = 100;

// Sends one stream of training batches on its schedule, resends each until it is acknowledged or
// rejected, and records every attempt. Batch i has producer i % producer count and sequence
// i / producer count. Not thread-safe.
class TrainDriver {
 public:
  // `producer_ids` must not be empty, and must need no JSON escapes.
  TrainDriver(DriverContext context, std::vector<std::string> producer_ids);

  // Sends the batches that are due, oldest first.
  void Tick(TimePoint now);
  void CancelSchedule() { context_.schedule.Cancel(); }
  // From now on, sends only the batches that may have been applied without an acknowledgement.
  void DropUnappliedBatches();
  // Whether every scheduled batch was acknowledged, rejected or dropped.
  bool IsFinished() const;
  TimePoint last_acknowledgement_time() const { return last_acknowledgement_time_; }
  // Ends the outstanding attempts without a reply. Tick must not be called afterwards.
  void AbandonRequests() { pool_.AbandonRequests(); }

  // Call it once, after AbandonRequests.
  void MoveToHistory(history::History& history);

 private:
  struct Batch {
    history::TrainingBatch message;
    TimePoint scheduled_time;
    std::bitset<kRowsPerBatch> labels;
    bool may_be_applied = false;  // An attempt ended with a 5xx status or without a reply.
  };

  void AddBatch(TimePoint scheduled_time);
  void SendBatch(uint64_t batch_index, TimePoint now);
  void HandleOutcome(const PoolOutcome& outcome);
  void RecordScores(const Batch& batch, const ParsedReply& reply,
                    history::TrainingAttempt& attempt);

  DriverContext context_;
  std::vector<std::string> producer_ids_;
  GatewayPool pool_;
  ReplyParser parser_;
  std::string body_;
  std::deque<Batch> batches_;
  size_t window_size_ = UINT32_MAX;  // The limit on outstanding requests.
  TimePoint last_acknowledgement_time_ = kDistantPast;
  bool drops_unapplied_batches_ = false;
  // An unfinished batch is in exactly one of ready_indices_, delayed_indices_ and pool_.
  std::set<uint64_t> ready_indices_;
  std::multimap<TimePoint, uint64_t> delayed_indices_;  // By the time of the next attempt.
};

}  // namespace neurocut::tools
