#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "model/settings.h"
#include "wire/log.pb.h"

namespace neurocut::api {

// The model's settings with the added fields that a gateway has read so far. Fields are never
// removed, so only the absence of one needs a read of the version. Thread-safe.
class FieldRegistry {
 public:
  struct Snapshot {
    model::ModelSettings settings;
    wire::AddedFields added;
  };

  explicit FieldRegistry(model::ModelSettings settings)
      : snapshot_(std::make_shared<const Snapshot>(Snapshot{std::move(settings)})) {}

  // `added` is that of a committed record, which may be older than an earlier call's.
  void AddFields(const wire::AddedFields& added);
  std::shared_ptr<const Snapshot> GetSnapshot() const;
  // That of GetSnapshot, without a lock.
  int added_count() const { return added_count_; }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Snapshot> snapshot_;
  std::atomic<int> added_count_ = 0;
};

}  // namespace neurocut::api
