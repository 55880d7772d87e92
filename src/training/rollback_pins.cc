#include "training/rollback_pins.h"

#include <algorithm>

#include "runtime/restored_version.h"

namespace neurocut::training {

void UpdateRollbackPins(std::span<const uint64_t> waiting_versions, wire::Record& record) {
  auto& pins = *record.mutable_rollback_pins();
  for (const uint64_t version : waiting_versions) {
    const auto found = std::ranges::find(pins, version, &wire::RollbackPin::snapshot_version);
    wire::RollbackPin& pin = found == pins.end() ? *pins.Add() : *found;
    pin.set_snapshot_version(version);
    pin.set_expiry_elapsed_ms(record.elapsed_ms() + kRollbackPinDuration / 1ms);
  }
  // Another request for the restored snapshot pins it again in the next record.
  const std::optional<uint64_t> restored_version = runtime::FindRestoredVersion(record);
  const auto has_ended = [&](const wire::RollbackPin& pin) {
    return pin.expiry_elapsed_ms() <= record.elapsed_ms() ||
           pin.snapshot_version() == restored_version;
  };
  pins.erase(std::remove_if(pins.begin(), pins.end(), has_ended), pins.end());
}

bool IsPinned(const wire::Snapshot& snapshot, const wire::Record& head) {
  return std::ranges::count(head.rollback_pins(), snapshot.record().version(),
                            &wire::RollbackPin::snapshot_version) > 0;
}

}  // namespace neurocut::training
