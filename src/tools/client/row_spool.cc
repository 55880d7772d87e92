#include "tools/client/row_spool.h"

#include <unistd.h>
#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <cstdlib>
#include <cstring>

#include "base/files.h"
#include "tools/client/row_identity.h"

namespace neurocut::tools {
namespace {

struct RowHeader {
  uint64_t json_size;
  uint64_t line_number;
  uint64_t label;
};

Status MakeFileError() {
  return MakeError(StatusCode::kInternal,
                   "cannot use a temporary file for the rows: {}; TMPDIR selects its directory",
                   std::strerror(errno));
}

std::FILE* OpenTemporaryFile() {
  std::string path = GetTemporaryDirectory() / "neurocut-XXXXXX";
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) return nullptr;
  unlink(path.c_str());
  return fdopen(descriptor, "w+");
}

}  // namespace

StatusOr<RowSpool> RowSpool::Create(RequestRowReader& reader, size_t categorical_count) {
  RowSpool spool;
  spool.row_file_.reset(OpenTemporaryFile());
  spool.prefix_file_.reset(OpenTemporaryFile());
  std::FILE* file = spool.row_file_.get();
  if (file == nullptr || spool.prefix_file_ == nullptr) return MakeFileError();
  Prefix prefix;
  // This hash is part of stored producer ids. If it changes, their files are applied again.
  XXH3_state_t hash_state;
  XXH3_128bits_reset(&hash_state);
  for (RequestRow row;;) {
    ASSIGN_OR_RETURN(const bool has_row, reader.ReadRow(row));
    if (!has_row) break;
    const RowHeader header = {row.json.size(), row.line_number, row.label};
    prefix.byte_count += sizeof(header) + row.json.size();
    prefix.hash = ExtendPrefixHash(prefix.hash, reader.table_row(), categorical_count);
    XXH3_128bits_update(&hash_state, row.json.data(), row.json.size());
    XXH3_128bits_update(&hash_state, row.label ? "1" : "0", 1);
    const XXH128_hash_t text_hash = XXH3_128bits_digest(&hash_state);
    prefix.text_hash = {text_hash.high64, text_hash.low64};
    if (std::fwrite(&prefix, sizeof(prefix), 1, spool.prefix_file_.get()) != 1 ||
        std::fwrite(&header, sizeof(header), 1, file) != 1 ||
        std::fwrite(row.json.data(), row.json.size(), 1, file) != 1) {
      return MakeFileError();
    }
    ++spool.row_count_;
    spool.positive_count_ += row.label ? 1 : 0;
  }
  RETURN_IF_ERROR(spool.SeekToRow(0));
  return spool;
}

StatusOr<RowSpool::Prefix> RowSpool::ReadPrefix(uint64_t row_count) {
  NEUROCUT_CHECK(row_count <= row_count_);
  Prefix prefix;
  if (row_count == 0) return prefix;
  if (std::fseek(prefix_file_.get(), static_cast<int64_t>((row_count - 1) * sizeof(prefix)),
                 SEEK_SET) != 0 ||
      std::fread(&prefix, sizeof(prefix), 1, prefix_file_.get()) != 1) {
    return MakeFileError();
  }
  return prefix;
}

StatusOr<Hash128> RowSpool::ReadPrefixHash(uint64_t row_count) {
  ASSIGN_OR_RETURN(const Prefix prefix, ReadPrefix(row_count));
  return prefix.hash;
}

StatusOr<Hash128> RowSpool::ReadTextHash(uint64_t row_count) {
  ASSIGN_OR_RETURN(const Prefix prefix, ReadPrefix(row_count));
  return prefix.text_hash;
}

Status RowSpool::SeekToRow(uint64_t row_index) {
  ASSIGN_OR_RETURN(const Prefix prefix, ReadPrefix(row_index));
  const auto offset = static_cast<int64_t>(prefix.byte_count);
  return std::fseek(row_file_.get(), offset, SEEK_SET) == 0 ? OkStatus() : MakeFileError();
}

Status RowSpool::ReadRow(uint64_t row_index, RequestRow& row) {
  if (row_index != next_row_index_) RETURN_IF_ERROR(SeekToRow(row_index));
  next_row_index_ = row_index + 1;
  RowHeader header{};
  if (std::fread(&header, sizeof(header), 1, row_file_.get()) != 1) return MakeFileError();
  row.json.resize(header.json_size);
  if (std::fread(row.json.data(), row.json.size(), 1, row_file_.get()) != 1) return MakeFileError();
  row.line_number = header.line_number;
  row.label = header.label != 0;
  return OkStatus();
}

}  // namespace neurocut::tools
