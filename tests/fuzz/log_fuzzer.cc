// A controller's log and ledger files.
#include "protocol/controller/ledger.h"
#include "storage/log_files.h"
#include "tests/fuzz/block_files.h"
#include "tests/fuzz/fuzzer.h"

namespace neurocut {
namespace {

void TestLedger(const wire::LedgerSnapshot& snapshot) {
  const StatusOr<Ledger> ledger = Ledger::FromSnapshot(snapshot);
  if (!ledger.ok()) return;
  for (const wire::ProducerState& producer : snapshot.producers()) {
    for (const wire::SequenceRange& range : producer.ranges()) {
      wire::Batch batch;
      batch.set_producer_id(producer.producer_id());
      batch.set_sequence(range.last());
      NEUROCUT_CHECK(ledger->IsApplied(batch));
      const Ledger::Receipt* receipt = ledger->FindReceipt(batch);
      NEUROCUT_CHECK(receipt == nullptr || receipt->sequence == range.last());
    }
  }
  wire::LedgerSnapshot copy = ledger->MakeSnapshot();
  *copy.mutable_pages() = snapshot.pages();
  NEUROCUT_CHECK(Ledger::FromSnapshot(copy).ok());
}

}  // namespace

void TestInput(std::string_view input) {
  simulation::SimulatedDisk disk;
  ByteReader reader(input);
  const std::string name = reader.ReadValue<uint8_t>() % 2 == 0 ? "ledger" : "log-000000000001";
  WriteBlocks(reader, disk, name);
  DamageFile(reader, disk, name);

  LogFiles files(disk);
  const StatusOr<LogContents> contents = files.Open();
  // Damage is reported and skipped. Only a newer format version stops a controller.
  if (absl::IsUnimplemented(contents.status())) return;
  for (const auto& [segment, location] : contents.value().segments) {
    NEUROCUT_CHECK(CopyWithoutRows(files.ReadSegment(location).value()).SerializeAsString() ==
                   segment.SerializeAsString());
  }
  if (contents->ledger) TestLedger(*contents->ledger);
}

}  // namespace neurocut
