#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"
#include "dataflow/lineup.h"
#include "model/global_parameters.h"
#include "runtime/environment.h"

namespace neurocut::dataflow {

model::GlobalParameters GetGlobalParameters(const wire::Record& record);
void SetGlobalParameters(wire::Record& record, const model::GlobalParameters& parameters);
// Makes the pass read the version of `record`.
void SetPassVersion(wire::PassStart& start, const wire::Record& record);

// The client's side of one pass: it starts the pass and adds up the leaders' results.
class PassCall {
 public:
  // `message` is a PassStart with its rows, and with its attempt and labels if it trains. The pass
  // reads the version of `record`.
  PassCall(runtime::Environment& environment, wire::Envelope message, const wire::Record& record,
           Lineup lineup, uint32_t rotation);

  uint64_t id() const { return id_; }
  const Lineup& lineup() const { return lineup_; }
  TimePoint start_time() const { return start_time_; }
  bool is_complete() const { return missing_result_count_ == 0; }
  const std::string& sum() const { return sum_; }

  // Fails if the result declines the pass or is malformed.
  Status AddResult(const wire::PassResult& result);

 private:
  uint64_t id_;
  Lineup lineup_;
  TimePoint start_time_;
  uint32_t missing_result_count_ = 0;
  std::string sum_;
};

}  // namespace neurocut::dataflow
