// A controller's log and applied batch table files.
#include "replication/applied_batch_table.h"
#include "storage/log_files.h"
#include "tests/fuzz/block_files.h"
#include "tests/fuzz/fuzzer.h"

namespace neurocut {
namespace {

void TestAppliedBatchTable(const wire::AppliedBatchTableSnapshot& snapshot) {
  const StatusOr<replication::AppliedBatchTable> applied_batch_table =
      replication::AppliedBatchTable::FromSnapshot(snapshot);
  if (!applied_batch_table.ok()) return;
  for (const wire::ProducerState& producer : snapshot.producers()) {
    for (const wire::SequenceRange& range : producer.ranges()) {
      wire::Batch batch;
      batch.set_producer_id(producer.producer_id());
      batch.set_sequence(range.last());
      NEUROCUT_CHECK(applied_batch_table->IsApplied(batch));
      const replication::AppliedBatchTable::IdempotencyRecord* idempotency_record =
          applied_batch_table->FindIdempotencyRecord(batch);
      NEUROCUT_CHECK(idempotency_record == nullptr || idempotency_record->sequence == range.last());
    }
  }
  wire::AppliedBatchTableSnapshot copy = applied_batch_table->MakeSnapshot();
  // Not snapshot.pages(): a migration rewrites them.
  for (const auto& page : applied_batch_table->pages()) copy.add_pages()->assign(page->bytes());
  NEUROCUT_CHECK(replication::AppliedBatchTable::FromSnapshot(copy).ok());
}

}  // namespace

void TestInput(std::string_view input) {
  simulation::SimulatedDisk disk;
  ByteReader reader(input);
  const std::string name = reader.ReadValue<uint8_t>() % 2 == 0 ? "ledger" : "log-000000000001";
  WriteBlocks(reader, disk, name);
  DamageFile(reader, disk, name);

  storage::LogFiles files(disk);
  const StatusOr<storage::LogContents> contents = files.Open();
  // Damage is reported and skipped. Only a newer format version stops a controller.
  if (absl::IsUnimplemented(contents.status())) return;
  for (const auto& [segment, location] : contents.value().segments) {
    NEUROCUT_CHECK(
        storage::CopyWithoutRows(files.ReadSegment(location).value()).SerializeAsString() ==
        segment.SerializeAsString());
  }
  if (contents->applied_batch_table) TestAppliedBatchTable(*contents->applied_batch_table);
}

}  // namespace neurocut
