#include "api/field_registry.h"

#include "runtime/added_fields.h"

namespace neurocut::api {

void FieldRegistry::AddFields(const wire::AddedFields& added) {
  const std::lock_guard lock(mutex_);
  if (added.fields_size() <= added_count_) return;
  Snapshot snapshot{snapshot_->settings, added};
  runtime::ApplyAddedFields(added, snapshot.settings);
  snapshot_ = std::make_shared<const Snapshot>(std::move(snapshot));
  added_count_ = added.fields_size();
}

std::shared_ptr<const FieldRegistry::Snapshot> FieldRegistry::GetSnapshot() const {
  const std::lock_guard lock(mutex_);
  return snapshot_;
}

}  // namespace neurocut::api
