// A local cache of the labels topic, on RocksDB.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/hash128.h"
#include "base/status.h"

namespace neurocut::tools::ingest {

// The values are stored.
enum class StoredLabel : char {
  kNegative = 0,
  kPositive = 1,
  kMalformed = 2,
  kSkipped = 3,  // Malformed, and named by --skip-offsets.
};

// Holds the last label of each id, the ids of learned rows, and the reader's progress. Its memory
// does not grow with its size. A crash loses the latest commits, each as a whole. Not thread-safe.
class LabelTable {
 public:
  // Creates the table if it is missing, and replaces it if it is corrupt.
  static StatusOr<std::unique_ptr<LabelTable>> Open(const std::filesystem::path& directory);
  ~LabelTable();

  // These take effect with the next CommitWrites. Of an id's labels, that with the latest time
  // counts, and among those the one added last.
  void AddLabel(Hash128 id, int64_t time, StoredLabel label);
  void AddLearnedId(Hash128 id, int64_t time);
  void SetProgress(std::string_view progress);
  Status CommitWrites();

  StatusOr<std::optional<StoredLabel>> FindLabel(Hash128 id) const;
  StatusOr<bool> IsLearned(Hash128 id) const;
  // Empty for a new table.
  StatusOr<std::string> ReadProgress() const;

  // From now on, compactions delete the labels and the learned ids with earlier times, except
  // malformed labels, whose times are estimates. Earlier commits are made durable first.
  Status SetExpiryTimes(int64_t label_time, int64_t learned_id_time);

 private:
  struct State;
  explicit LabelTable(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace neurocut::tools::ingest
