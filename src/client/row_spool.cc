#include "client/row_spool.h"

#include <unistd.h>
#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <cstdlib>
#include <cstring>
#include <filesystem>

namespace neurocut {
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
  const char* directory = std::getenv("TMPDIR");
  std::string path = std::filesystem::path(directory ? directory : "/tmp") / "neurocut-XXXXXX";
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) return nullptr;
  unlink(path.c_str());
  return fdopen(descriptor, "w+");
}

}  // namespace

StatusOr<RowSpool> RowSpool::Create(RequestRowReader& reader) {
  RowSpool spool;
  spool.file_.reset(OpenTemporaryFile());
  std::FILE* file = spool.file_.get();
  if (file == nullptr) return MakeFileError();
  // The hash is part of default producer ids. If it changes, a file that was applied before the
  // change is applied again.
  XXH3_state_t hash_state;
  XXH3_128bits_reset(&hash_state);
  for (RequestRow row;;) {
    ASSIGN_OR_RETURN(const bool has_row, reader.ReadRow(row));
    if (!has_row) break;
    const RowHeader header = {row.json.size(), row.line_number, row.label};
    if (std::fwrite(&header, sizeof(header), 1, file) != 1 ||
        std::fwrite(row.json.data(), row.json.size(), 1, file) != 1) {
      return MakeFileError();
    }
    XXH3_128bits_update(&hash_state, row.json.data(), row.json.size());
    XXH3_128bits_update(&hash_state, row.label ? "1" : "0", 1);
    ++spool.row_count_;
    spool.positive_count_ += row.label ? 1 : 0;
  }
  RETURN_IF_ERROR(spool.Rewind());
  const XXH128_hash_t hash = XXH3_128bits_digest(&hash_state);
  spool.content_hash_ = fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
  return spool;
}

Status RowSpool::Rewind() {
  return std::fseek(file_.get(), 0, SEEK_SET) == 0 ? OkStatus() : MakeFileError();
}

Status RowSpool::ReadRow(RequestRow& row) {
  RowHeader header{};
  if (std::fread(&header, sizeof(header), 1, file_.get()) != 1) return MakeFileError();
  row.json.resize(header.json_size);
  if (std::fread(row.json.data(), row.json.size(), 1, file_.get()) != 1) return MakeFileError();
  row.line_number = header.line_number;
  row.label = header.label != 0;
  return OkStatus();
}

}  // namespace neurocut
