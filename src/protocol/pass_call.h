#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "model/global_parameters.h"
#include "protocol/lineup.h"
#include "runtime/environment.h"

namespace neurocut {

GlobalParameters GetGlobalParameters(const wire::Record& record);
void SetGlobalParameters(wire::Record& record, const GlobalParameters& parameters);

// The client's side of one pass: it starts the pass and adds up the leaders' results.
class PassCall {
 public:
  // `message` is a PassStart with its rows, and with its attempt and labels if it trains. The pass
  // reads the version of `record`. With a `twin_lineup` it runs on both, with the same routing, and
  // each group's result comes from whichever answers first.
  PassCall(Environment& environment, wire::Envelope message, const wire::Record& record,
           Lineup lineup, uint32_t rotation, const Lineup& twin_lineup = {});

  // The id of the call that `result` belongs to.
  static uint64_t GetCallId(const wire::PassResult& result) {
    return result.pass_id() & ~uint64_t{1};
  }

  static bool IsTwin(uint64_t pass_id) { return (pass_id & 1) != 0; }

  uint64_t id() const { return id_; }
  const Lineup& lineup() const { return lineup_; }
  TimePoint start_time() const { return start_time_; }
  bool is_complete() const { return awaited_leaders_.empty(); }
  const std::string& sum() const { return sum_; }

  // Fails if the result declines the pass or is malformed.
  Status AddResult(PartitionId leader, const wire::PassResult& result);

 private:
  void SendStart(Environment& environment, const wire::Envelope& message) const;

  uint64_t id_;
  Lineup lineup_;
  TimePoint start_time_;
  std::vector<PartitionId> awaited_leaders_;
  std::string sum_;
};

}  // namespace neurocut
