// References to the records of a history, and their names in failure messages.
#pragma once

#include <span>
#include <string>

#include "tools/history/history.h"

namespace neurocut::tools {

struct NamedHistory {
  std::string name;
  history::History content;  // As ReadHistory returns it.
};

// Must not outlive `source`, which contains `record`.
template <typename Record>
struct RecordRef {
  const Record* operator->() const { return record; }

  const NamedHistory* source = nullptr;
  const Record* record = nullptr;
};

using BatchRef = RecordRef<history::TrainingBatch>;
using ScoresRef = RecordRef<history::ScoredVersion>;
using SampleRef = RecordRef<history::StatusSample>;

std::string DescribeRequest(BatchRef batch);
std::string DescribeRequest(ScoresRef scores);
std::string DescribeRequest(SampleRef sample);

// Returns the attempt with status 200, or nullptr.
const history::TrainingAttempt* FindAcknowledgement(BatchRef batch);

// Whether the reply's status promises that the request applied nothing.
inline bool IsRefused(const history::TrainingAttempt& attempt) {
  return attempt.http_status() / 100 == 4 || attempt.http_status() == 503;
}

}  // namespace neurocut::tools
