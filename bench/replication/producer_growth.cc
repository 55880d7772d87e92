// Measures a controller's applied batch table after one `neurocut train` file a minute for ten
// years.
#include <sys/resource.h>

#include <algorithm>
#include <array>

#include "base/time.h"
#include "replication/applied_batch_table_admission.h"

namespace neurocut {
namespace {

// The last count before a page is filled, at which the snapshot is largest.
constexpr uint64_t kFileCount = uint64_t{324} * replication::kProducersPerPage - 1;
constexpr uint64_t kBatchesPerFile = 3;

wire::Batch MakeBatch(uint64_t file_index, uint64_t sequence) {
  const Hash128 hash = HashBytes128(std::to_string(file_index));
  wire::Batch batch;
  batch.set_producer_id(fmt::format("file-{:016x}{:016x}", hash.high, hash.low));
  batch.set_sequence(sequence);
  batch.set_producer_metadata(fmt::format("{:016}", file_index));
  return batch;
}

double MeasureMilliseconds(auto operation) {
  const TimePoint start_time = BootClock::now();
  operation();
  return 1000 * ToSeconds(BootClock::now() - start_time);
}

void ApplyFile(replication::AppliedBatchTable& applied_batch_table, uint64_t file_index) {
  wire::Segment segment;
  replication::AppliedBatchTableAdmission admission(applied_batch_table);
  for (uint64_t sequence = 0; sequence < kBatchesPerFile; ++sequence) {
    const wire::Batch& batch = *segment.add_batches() = MakeBatch(file_index, sequence);
    NEUROCUT_CHECK(!applied_batch_table.IsApplied(batch) && admission.AdmitBatch(batch).value());
  }
  wire::Record record;
  record.set_version(file_index + 1);
  record.set_elapsed_ms(file_index * 60'000);
  record.add_segments();
  applied_batch_table.ApplyRecord(record, std::array{&std::as_const(segment)});
}

void MeasureGrowth(replication::AppliedBatchTable& applied_batch_table) {
  std::vector<double> archive_milliseconds;
  for (uint64_t file_index = 0; file_index < kFileCount; ++file_index) {
    const double milliseconds =
        MeasureMilliseconds([&] { ApplyFile(applied_batch_table, file_index); });
    if (applied_batch_table.pages().size() > archive_milliseconds.size()) {
      archive_milliseconds.push_back(milliseconds);
    }
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  std::ranges::sort(archive_milliseconds);
  fmt::print("{} producers, {} resident, {} pages; peak memory {} MiB\n",
             applied_batch_table.producer_count(), applied_batch_table.resident_producer_count(),
             applied_batch_table.pages().size(), usage.ru_maxrss / 1024);
  fmt::print("record that fills a page: median {:.1f} ms, maximum {:.1f} ms\n",
             archive_milliseconds[archive_milliseconds.size() / 2], archive_milliseconds.back());
}

void MeasureLookups(const replication::AppliedBatchTable& applied_batch_table) {
  for (const bool is_applied : {true, false}) {
    const double milliseconds = MeasureMilliseconds([&] {
      for (uint64_t index = 0; index < kFileCount; ++index) {
        const wire::Batch batch = MakeBatch(is_applied ? index : kFileCount + index, 0);
        NEUROCUT_CHECK(applied_batch_table.IsApplied(batch) == is_applied);
      }
    });
    fmt::print("lookup of {} id: {:.1f} us\n", is_applied ? "an applied" : "a new",
               1000 * milliseconds / kFileCount);
  }
}

void MeasureSnapshot(replication::AppliedBatchTable& applied_batch_table) {
  wire::AppliedBatchTableSnapshot snapshot;
  const double milliseconds =
      MeasureMilliseconds([&] { snapshot = applied_batch_table.MakeSnapshot(); });
  fmt::print("snapshot: {} bytes in {:.1f} ms\n", snapshot.ByteSizeLong(), milliseconds);
  for (const auto& page : applied_batch_table.pages()) snapshot.add_pages()->assign(page->bytes());
  fmt::print("with pages: {} bytes, restored in {:.0f} ms\n", snapshot.ByteSizeLong(),
             MeasureMilliseconds([&] {
               applied_batch_table = replication::AppliedBatchTable::FromSnapshot(snapshot).value();
             }));
}

}  // namespace
}  // namespace neurocut

int main() {
  neurocut::replication::AppliedBatchTable applied_batch_table{neurocut::Version()};
  neurocut::MeasureGrowth(applied_batch_table);
  neurocut::MeasureSnapshot(applied_batch_table);
  neurocut::MeasureLookups(applied_batch_table);
}
