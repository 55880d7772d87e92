#include "tools/ingest/label_table.h"

#include <rocksdb/cache.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/db.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "base/bytes.h"

namespace neurocut::tools::ingest {
namespace {

constexpr size_t kBlockCacheBytes = 256 << 20;
constexpr size_t kWriteBufferBytes = 32 << 20;
// 10^12 lookups among 10^9 labels have a false match with a probability of 10^-8.
constexpr size_t kKeyBytes = 12;
constexpr const char* kProgressKey = "progress";

enum Family { kProgress, kLabels, kLearnedIds };

rocksdb::Slice MakeKey(const Hash128& id) {
  return {reinterpret_cast<const char*>(&id), kKeyBytes};
}

// A value is the time as a uint32, and then the label as a byte.
std::array<char, 5> EncodeValue(int64_t time, StoredLabel label) {
  const auto seconds = static_cast<uint32_t>(std::clamp<int64_t>(time, 0, UINT32_MAX));
  std::array<char, 5> value{};
  std::memcpy(value.data(), &seconds, sizeof(seconds));
  value.back() = static_cast<char>(label);
  return value;
}

int64_t DecodeTime(const rocksdb::Slice& value) {
  return ByteReader(value.ToStringView()).ReadValue<uint32_t>();
}

StoredLabel DecodeLabel(const rocksdb::Slice& value) {
  return static_cast<StoredLabel>(value[value.size() - 1]);
}

class LatestLabelOperator final : public rocksdb::AssociativeMergeOperator {
 public:
  const char* Name() const override { return "LatestLabel"; }
  bool Merge(const rocksdb::Slice& /*key*/, const rocksdb::Slice* earlier,
             const rocksdb::Slice& later, std::string* result,
             rocksdb::Logger* /*logger*/) const override {
    const bool keeps_earlier = earlier != nullptr && DecodeTime(*earlier) > DecodeTime(later);
    *result = (keeps_earlier ? *earlier : later).ToString();
    return true;
  }
};

// Thread-safe.
class ExpiryFilter final : public rocksdb::CompactionFilter {
 public:
  void set_expiry_time(int64_t time) { expiry_time_ = time; }

  const char* Name() const override { return "Expiry"; }
  bool Filter(int level, const rocksdb::Slice& key, const rocksdb::Slice& value,
              std::string* /*new_value*/, bool* /*is_changed*/) const override {
    return FilterMergeOperand(level, key, value);
  }
  bool FilterMergeOperand(int /*level*/, const rocksdb::Slice& /*key*/,
                          const rocksdb::Slice& value) const override {
    return DecodeTime(value) < expiry_time_ && DecodeLabel(value) <= StoredLabel::kPositive;
  }

 private:
  std::atomic<int64_t> expiry_time_ = 0;
};

// With a full disk, the second write to RocksDB's own log file fails an assertion.
class DiscardingLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::ColumnFamilyOptions MakeFamilyOptions(const std::shared_ptr<rocksdb::Cache>& cache,
                                               const ExpiryFilter& filter) {
  // Indexes and filters grow with the table, so they are partitioned and live in the cache.
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = cache;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(/*bits_per_key=*/10));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  rocksdb::ColumnFamilyOptions options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.write_buffer_size = kWriteBufferBytes;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.05;
  options.level_compaction_dynamic_level_bytes = true;
  options.compression = rocksdb::kLZ4Compression;
  options.merge_operator = std::make_shared<LatestLabelOperator>();
  options.compaction_filter = &filter;
  return options;
}

}  // namespace

struct LabelTable::State {
  ~State() {
    for (rocksdb::ColumnFamilyHandle* family : families) {
      database->DestroyColumnFamilyHandle(family).PermitUncheckedError();
    }
  }

  Status ConvertStatus(const rocksdb::Status& status) const {
    if (status.ok()) return OkStatus();
    return MakeError(StatusCode::kInternal,
                     "the label table {} failed: {}. If you delete it, the next run rebuilds it",
                     directory, status.ToString());
  }

  StatusOr<std::string> ReadValue(Family family, const rocksdb::Slice& key) const {
    std::string value;
    const rocksdb::Status status = database->Get({}, families[family], key, &value);
    if (!status.IsNotFound()) RETURN_IF_ERROR(ConvertStatus(status));
    return value;
  }

  std::string directory;
  ExpiryFilter label_filter;
  ExpiryFilter learned_id_filter;
  std::unique_ptr<rocksdb::DB> database;
  std::vector<rocksdb::ColumnFamilyHandle*> families;  // By Family.
  rocksdb::WriteBatch writes;                          // Unlimited, so adding to it cannot fail.
};

LabelTable::LabelTable(std::unique_ptr<State> state) : state_(std::move(state)) {}

LabelTable::~LabelTable() = default;

StatusOr<std::unique_ptr<LabelTable>> LabelTable::Open(const std::filesystem::path& directory) {
  auto state = std::make_unique<State>();
  state->directory = directory;
  rocksdb::Options options;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  // There is no write-ahead log, so this keeps the progress consistent with the labels.
  options.atomic_flush = true;
  options.max_background_jobs = 4;
  options.max_open_files = 512;
  options.info_log = std::make_shared<DiscardingLogger>();
  const std::shared_ptr<rocksdb::Cache> cache = rocksdb::NewLRUCache(kBlockCacheBytes);
  const std::vector<rocksdb::ColumnFamilyDescriptor> families = {
      {rocksdb::kDefaultColumnFamilyName, {}},
      {"labels", MakeFamilyOptions(cache, state->label_filter)},
      {"learned_ids", MakeFamilyOptions(cache, state->learned_id_filter)}};
  rocksdb::DB* database = nullptr;
  const auto open_database = [&] {
    return rocksdb::DB::Open(options, directory, families, &state->families, &database);
  };
  rocksdb::Status status = open_database();
  if (status.IsCorruption()) {
    status = rocksdb::DestroyDB(directory, options);
    if (status.ok()) status = open_database();
  }
  state->database.reset(database);
  RETURN_IF_ERROR(state->ConvertStatus(status));
  return std::unique_ptr<LabelTable>(new LabelTable(std::move(state)));
}

void LabelTable::AddLabel(Hash128 id, int64_t time, StoredLabel label) {
  const auto value = EncodeValue(time, label);
  NEUROCUT_CHECK(
      state_->writes.Merge(state_->families[kLabels], MakeKey(id), ViewBytes(value)).ok());
}

void LabelTable::AddLearnedId(Hash128 id, int64_t time) {
  const auto value = EncodeValue(time, StoredLabel::kNegative);
  NEUROCUT_CHECK(
      state_->writes.Put(state_->families[kLearnedIds], MakeKey(id), ViewBytes(value)).ok());
}

void LabelTable::SetProgress(std::string_view progress) {
  NEUROCUT_CHECK(state_->writes.Put(state_->families[kProgress], kProgressKey, progress).ok());
}

Status LabelTable::CommitWrites() {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  const rocksdb::Status status = state_->database->Write(options, &state_->writes);
  state_->writes.Clear();
  return state_->ConvertStatus(status);
}

StatusOr<std::optional<StoredLabel>> LabelTable::FindLabel(Hash128 id) const {
  ASSIGN_OR_RETURN(const std::string value, state_->ReadValue(kLabels, MakeKey(id)));
  return value.empty() ? std::nullopt : std::optional(DecodeLabel(value));
}

StatusOr<bool> LabelTable::IsLearned(Hash128 id) const {
  ASSIGN_OR_RETURN(const std::string value, state_->ReadValue(kLearnedIds, MakeKey(id)));
  return !value.empty();
}

StatusOr<std::string> LabelTable::ReadProgress() const {
  return state_->ReadValue(kProgress, kProgressKey);
}

Status LabelTable::SetExpiryTimes(int64_t label_time, int64_t learned_id_time) {
  RETURN_IF_ERROR(state_->ConvertStatus(state_->database->Flush({}, state_->families)));
  state_->label_filter.set_expiry_time(label_time);
  state_->learned_id_filter.set_expiry_time(learned_id_time);
  return OkStatus();
}

}  // namespace neurocut::tools::ingest
