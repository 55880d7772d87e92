#include "tools/file_training/row_spool.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "base/files.h"
#include "model/added_fields.h"
#include "model/feature_settings.h"
#include "tools/tables/cell_text.h"
#include "tools/tables/spelling_counter.h"

namespace neurocut::tools {
namespace {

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

std::string GetDisplayName(const std::string& path) {
  return path == "-" ? "standard input" : path;
}

Status CheckSpellings(const model::FeatureSettings& features,
                      std::span<const SpellingCounter> counters,
                      SpellingCounter::LabelCounts row_counts) {
  for (size_t slot = 0; slot < counters.size(); ++slot) {
    const std::string& name = features.categorical[slot];
    const std::optional<std::string> collision = counters[slot].DescribeCollision(
        row_counts, model::GetCategoryRules(features, name).keeps_trailing_zeros);
    if (!collision || !features.IsCanonical(name)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "in the field {}, {}, but the model reads them as one value. List the field "
                     "under features.verbatim in the model file, or pass --merge-spellings if they "
                     "mean the same",
                     api::QuoteExcerpt(name), *collision);
  }
  return OkStatus();
}

std::span<const uint32_t> ListDistinctReadings(const ValueHashes& hashes) {
  return std::span(hashes.readings).first(hashes.readings[0] == hashes.readings[1] ? 1 : 2);
}

runtime::RowKey ReplaceValueHash(runtime::RowKey key, uint32_t value_hash) {
  return {key.id, uint64_t{key.GetSpellingHash()} << 32 | value_hash};
}

}  // namespace

StatusOr<RowSpool> RowSpool::Create(std::string id_column, std::string time_column, int64_t now,
                                    bool has_several_inputs) {
  if (!id_column.empty() && id_column == time_column) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the column {} cannot be both the id and the time, because formats differ in "
                     "a time's spelling and precision; declare it only with --time-column",
                     api::QuoteExcerpt(id_column));
  }
  RowSpool spool;
  spool.id_column_ = std::move(id_column);
  spool.time_column_ = std::move(time_column);
  spool.now_ = now;
  spool.has_several_inputs_ = has_several_inputs;
  spool.json_file_.reset(OpenTemporaryFile());
  if (spool.json_file_ == nullptr) return MakeFileError();
  return spool;
}

Status RowSpool::AddFile(const std::string& path, ModelDescription model, TableOptions options,
                         const NoteHandler& on_note) {
  std::vector<std::string> added_names;
  if (model.features) {
    added_names = model.features->added;
    // `fields add` accepts the label's name until a file has declared it.
    model::RemoveAddedField(options.label_column, *model.features);
  }
  // The id is then the first of TableRow::ids, and the time the last.
  options.id_columns.clear();
  options.inferred_negative_value = inferred_negative_value_;
  if (!id_column_.empty()) options.id_columns.push_back(id_column_);
  if (!time_column_.empty()) {
    options.id_columns.push_back(options.time_column = time_column_);
  }
  ASSIGN_OR_RETURN(RequestRowReader reader, RequestRowReader::Open(path, model, options));
  request_key_ = reader.request_key();
  SpooledFile file{.path = path, .begin = row_count()};
  RETURN_IF_ERROR(ReadRows(reader, added_names, file));
  if (file.row_count() == 0 && options.accepts_empty_input) {
    on_note("Leaving out this file, which has no rows");
    return OkStatus();
  }
  RETURN_IF_ERROR(reader.ReportOmissions(on_note));
  if (file.row_count() == 0) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no rows", GetDisplayName(path));
  }
  files_.push_back(std::move(file));
  return OkStatus();
}

Status RowSpool::ReadRows(RequestRowReader& reader, std::span<const std::string> added_names,
                          SpooledFile& file) {
  const model::FeatureSettings& features = reader.options().features;
  RowKeyHasher hasher(reader.options(), added_names);
  std::vector<SpellingCounter> spellings(features.categorical.size() - features.timestamp_count);
  const TableRow& cells = reader.table_row();
  const auto add_location = [&](const Status& error, const std::string& column) {
    return AddContext(error, fmt::format("{}, line {}: column {}", GetDisplayName(file.path),
                                         cells.line_number, api::QuoteExcerpt(column)));
  };
  const auto get_cell = [&](const std::string& text) {
    return reader.options().has_decimal_comma ? ReplaceDecimalComma(text).value_or(text) : text;
  };
  Float32IdFinder float32_ids;
  uint64_t prefix_hash = 0;
  for (RequestRow row;;) {
    ASSIGN_OR_RETURN(const bool has_row, reader.ReadRow(row));
    if (!has_row) break;
    std::optional<EventTime> time;
    if (!time_column_.empty()) {
      const std::string text = get_cell(cells.ids.back());
      std::string buffer;
      const std::string_view exact_text =
          ExpandEventTime(text, reader.options().has_exact_times, cells.has_json_time, buffer);
      const StatusOr<EventTime> parsed = ParsePastEventTime(exact_text, now_);
      if (!parsed.ok()) return add_location(parsed.status(), time_column_);
      time = times_.emplace_back(*parsed);
      file.max_time = std::max(file.max_time, time->first);
      // A row's stored hash must not depend on --exact-times, which a later run may add.
      if (exact_text != text) time = ParseEventTime(text).value_or(*time);
    }
    if (!id_column_.empty()) {
      const StatusOr<RowIdentity> identity =
          hasher.HashRow(get_cell(cells.ids.front()), cells, time);
      if (!identity.ok()) return add_location(identity.status(), id_column_);
      if (const LongId id = LongId::Parse(identity->normalized_id); id.is_long()) {
        long_ids_.resize(row_count());
        long_ids_.push_back(id);
      }
      if (const float value = float32_ids.AddId(row_count(), identity->normalized_id); value != 0) {
        float32_ids_.resize(row_count());
        float32_ids_.push_back(value);
      }
      keys_.push_back(identity->key);
      std::ranges::copy(identity->value_hashes, std::back_inserter(identity_hashes_));
      identity_hash_offsets_.push_back(identity_hashes_.size());
    } else if (has_several_inputs_) {
      value_hashes_.push_back(hasher.HashValues(cells, time));
    }
    if (std::fwrite(row.json.data(), row.json.size(), 1, json_file_.get()) != 1) {
      return MakeFileError();
    }
    json_offsets_.push_back(json_offsets_.back() + row.json.size());
    max_json_size_ = std::max(max_json_size_, row.json.size());
    labels_.push_back(row.label);
    line_numbers_.push_back(row.line_number);
    // With another --label or --positive, the same bytes are other rows.
    prefix_hash = HashBytes(ViewBytes(std::array{prefix_hash, cells.text_hash}), row.label ? 1 : 0);
    if (cells.weight != 1) {
      prefix_hash = HashBytes(ViewBytes(std::array{cells.weight}), prefix_hash);
      weights_.resize(row_count(), 1);
      weights_.back() = cells.weight;
    }
    prefix_hashes_.push_back(prefix_hash);
    for (size_t slot = 0; slot < spellings.size(); ++slot) {
      spellings[slot].AddCell(cells.values[slot], row.label);
    }
    file.positive_count += row.label ? 1 : 0;
    file.may_be_truncated = cells.may_be_truncated;
    file.compressor_name = cells.compressor_name;
  }
  file.end = row_count();
  const auto long_ids = std::span(long_ids_).subspan(std::min(file.begin, long_ids_.size()));
  if (const auto index = FindRoundedRun(long_ids)) file.rounded_id_row = file.begin + *index;
  file.float32_id_row = float32_ids.FindFirstRow();
  file.doubtful_ids = float32_ids.ListDoubtfulIds();
  for (const Float32Id& id : file.doubtful_ids) doubtful_rows_.insert(id.row_index);
  MarkCounterIdsAsExact(long_ids);
  file.spelling_error = CheckSpellings(
      features, spellings, {file.row_count() - file.positive_count, file.positive_count});
  return OkStatus();
}

void RowSpool::SortFilesByTime() { std::ranges::stable_sort(files_, {}, &SpooledFile::max_time); }

std::span<const ValueHashes> RowSpool::GetIdentityHashes(uint64_t row_index) const {
  return std::span(identity_hashes_)
      .first(identity_hash_offsets_[row_index + 1])
      .subspan(identity_hash_offsets_[row_index]);
}

std::span<const uint32_t> RowSpool::GetOriginalReadings(uint64_t row_index) const {
  return ListDistinctReadings(GetIdentityHashes(row_index).front());
}

KeyList RowSpool::ListKeys(uint64_t row_index) const {
  KeyList keys;
  if (keys_.empty()) return keys;
  for (const uint32_t hash : ListDistinctReadings(GetIdentityHashes(row_index).back())) {
    keys.push_back(ReplaceValueHash(keys_[row_index], hash));
  }
  return keys;
}

KeyList RowSpool::ListPossibleKeys(uint64_t row_index) const {
  KeyList keys;
  for (const ValueHashes& hashes : GetIdentityHashes(row_index) | std::views::reverse) {
    for (const uint32_t hash : ListDistinctReadings(hashes)) {
      keys.push_back(ReplaceValueHash(keys_[row_index], hash));
    }
  }
  return keys;
}

KeyList RowSpool::ListOppositeLabelKeys(uint64_t row_index) const {
  KeyList keys;
  for (const ValueHashes& hashes : GetIdentityHashes(row_index)) {
    keys.push_back(ReplaceValueHash(keys_[row_index], hashes.opposite_label));
  }
  return keys;
}

runtime::RowKey RowSpool::MakePositiveLabelKey(uint64_t row_index) const {
  constexpr uint64_t kSeed = 0x706f'7369'7469'7665;  // Part of the disk format.
  const runtime::RowKey key = keys_[row_index];
  return ReplaceValueHash({HashBytes(ViewBytes(std::array{key.id}), kSeed), key.content}, 0);
}

KeyList RowSpool::ListStoredKeys(uint64_t row_index) const {
  KeyList keys = ListKeys(row_index);
  std::ranges::copy(ListRoundingKeys(row_index), std::back_inserter(keys));
  // Without that key, a correction of the row counts as a change of its label.
  if (!keys_.empty() && labels_[row_index] && keys.size() < runtime::kMaxKeysPerRow) {
    keys.push_back(MakePositiveLabelKey(row_index));
  }
  return keys;
}

KeyList RowSpool::ListRoundingKeys(uint64_t row_index) const {
  KeyList keys;
  if (HasDoubtfulId(row_index)) {
    keys = ListFloat32Keys(row_index);
    keys.push_back(kFloat32MarkerKey);
  }
  if (row_index >= long_ids_.size()) return keys;
  for (const uint32_t hash : GetOriginalReadings(row_index)) {
    long_ids_[row_index].AppendRoundingKeys(hash, keys);
  }
  return keys;
}

KeyList RowSpool::ListFloat32Keys(uint64_t row_index) const {
  KeyList keys;
  if (row_index >= float32_ids_.size() || float32_ids_[row_index] == 0) return keys;
  for (const uint32_t hash : GetOriginalReadings(row_index)) {
    keys.push_back(MakeFloat32Key(float32_ids_[row_index], hash));
  }
  return keys;
}

Status RowSpool::AppendJson(uint64_t row_index, std::string& output) {
  if (std::exchange(next_row_index_, row_index + 1) != row_index &&
      std::fseek(json_file_.get(), static_cast<int64_t>(json_offsets_[row_index]), SEEK_SET) != 0) {
    return MakeFileError();
  }
  const size_t size = GetJsonSize(row_index);
  output.resize(output.size() + size);
  return std::fread(&output[output.size() - size], size, 1, json_file_.get()) == 1
             ? OkStatus()
             : MakeFileError();
}

std::string RowSpool::FormatLines(std::vector<uint64_t> row_indices, size_t max_range_count) const {
  std::ranges::sort(row_indices);
  std::string text;
  auto next = row_indices.begin();
  size_t range_count = 0;
  while (next != row_indices.end() && range_count < max_range_count) {
    const SpooledFile& file = *std::ranges::find_if(
        files_, [&](const SpooledFile& other) { return other.HasRow(*next); });
    const auto file_end = std::lower_bound(next, row_indices.end(), file.end);
    text += text.empty() ? "" : " and ";
    text += file_end - next == 1 ? "line " : "lines ";
    for (const auto first = next; next != file_end && range_count < max_range_count;
         ++range_count) {
      text += fmt::format("{}{}", next == first ? "" : ", ", line_numbers_[*next]);
      const auto range_begin = next++;
      while (next != file_end && *next == *(next - 1) + 1) ++next;
      if (next - range_begin > 1) text += fmt::format(" to {}", line_numbers_[*(next - 1)]);
    }
    if (files_.size() > 1) text += " of " + GetDisplayName(file.path);
  }
  if (next != row_indices.end()) text += fmt::format(" and {} more", row_indices.end() - next);
  return text;
}

}  // namespace neurocut::tools
