#include "tools/file_training/known_parts.h"

#include <algorithm>
#include <array>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "tools/file_training/released_parts.h"

namespace neurocut::tools {
namespace {

// One edit can change every window of a shorter part.
constexpr uint64_t kMinAnchoredRowCount = 32;

enum class Match {
  kSameRows,
  kSameStart,  // The part may be another version of the file.
  kUnrelated,  // At most the first row is the same, or anchors show the rest.
};

// Completes `part` from its producer's metadata.
StatusOr<Match> ComparePart(RowSpool& spool, bool has_windows, FilePart& part) {
  const std::optional<PartMetadata> stored = PartMetadata::Parse(part.producer.metadata);
  if (!stored || stored->rows.begin != part.rows.begin) return Match::kUnrelated;
  part.rows = stored->rows;
  part.is_shuffled = stored->is_shuffled != 0;
  const RowInterval rows = {part.rows.begin, std::min(part.rows.end, spool.row_count())};
  ASSIGN_OR_RETURN(const PartMetadata own, PartMetadata::Create(spool, rows, part.is_shuffled));
  if (own.hashes.as_float32 != stored->hashes.as_float32 &&
      own.hashes.as_float64 != stored->hashes.as_float64) {
    const bool is_anchored = has_windows && rows.size() >= kMinAnchoredRowCount;
    // A few corrected labels can change every stored window.
    const bool is_same_start = own.unlabeled_hash == stored->unlabeled_hash ||
                               (!is_anchored && own.second_row_hash == stored->second_row_hash);
    return rows.begin > 0 || rows.size() == 1 || is_same_start ? Match::kSameStart
                                                               : Match::kUnrelated;
  }
  // A copy may lack all other columns, and only CSV has the unnamed index of pandas.
  const OtherColumnHashes& own_columns = own.other_columns;
  const OtherColumnHashes& stored_columns = stored->other_columns;
  const bool has_other_values =
      own_columns.has_values != 0 && own_columns.values != stored_columns.values;
  // The index may also be a column that had a name in the stored part.
  const bool has_other_index =
      own_columns.unnamed_values != 0 &&
      own_columns.unnamed_values != stored_columns.unnamed_values &&
      (stored_columns.unnamed_values != 0 || own_columns.values != stored_columns.values);
  if (!has_other_values && !has_other_index) return Match::kSameRows;
  if (rows.end == 1 && spool.row_count() > 1 && has_other_values &&
      stored_columns.has_values != 0) {
    return Match::kUnrelated;
  }
  ASSIGN_OR_RETURN(const std::string lines, spool.FormatLines({rows}));
  ASSIGN_OR_RETURN(const std::string prefix_lines, spool.FormatLines({{0, rows.end}}));
  return MakeError(
      StatusCode::kAlreadyExists,
      "an earlier run sent the fields and labels of {}, but with other values in the columns that "
      "are not fields. If the rows are new events, give the file a new --producer-id. If they are "
      "the same events, train {} as a separate file without any such column, and any later lines "
      "as another file with all columns",
      lines, prefix_lines);
}

Status MakeUsedNameError(const FilePart& part) {
  const std::string name = api::QuoteExcerpt(part.producer_id);
  if (PartMetadata::Parse(part.producer.metadata)) {
    return MakeError(
        StatusCode::kAlreadyExists,
        "producer {} was used for other content. Train the file without --producer-id, "
        "which checks it for rows that are applied, or with a new one, which applies all",
        name);
  }
  const ProducerDescription::Range range = part.producer.ranges.front();
  return MakeError(
      StatusCode::kAlreadyExists,
      "producer {} was used by another program or by an earlier release, and its content differs "
      "or cannot be "
      "compared. If that run had other rows, give the file a new --producer-id.{}",
      name,
      range.first != GetFirstSequence(part.GetBatchRows()) || part.producer.ranges.size() > 1
          ? ""
          : fmt::format(" If it was `neurocut train` of this file, it applied up to the first {} "
                        "rows; train any others as a separate file",
                        (range.last - range.first + 1) * part.GetBatchRows()));
}

// That anchor's metadata is the part's row count, and then its producer id.
std::string ComputeSuccessorId(const KnownParts& known) {
  return FormatAnchorId(HashBytes("after " + known.parts.back().producer_id));
}

// Sets known.different_part if a part with another first row follows known.parts.
Status FindSuccessor(BlockingClient& client, KnownParts& known) {
  ASSIGN_OR_RETURN(const auto anchor, FetchProducer(client, ComputeSuccessorId(known)));
  known.has_successor_anchor = anchor.is_used();
  ByteReader reader(anchor.metadata);
  const auto row_count = reader.ReadValue<uint64_t>();
  if (!reader.ok() || reader.remaining() == known.unused_producer_id) return OkStatus();
  const uint64_t begin = known.GetEndRowIndex();
  known.different_part = FilePart{std::string(reader.remaining()), {begin, begin + row_count}};
  return OkStatus();
}

// Returns whether it added a part.
StatusOr<bool> FindNextPart(BlockingClient& client, RowSpool& spool, bool has_windows,
                            KnownParts& known) {
  const uint64_t begin = known.GetEndRowIndex();
  const bool uses_name = known.name && begin == 0;
  for (int probe_index = 0; probe_index < kMaxProbeCount; ++probe_index) {
    FilePart part{.rows = {begin, begin}};
    part.producer_id = uses_name
                           ? *known.name
                           : ComputePartId(spool, begin == 0 ? "" : known.parts.back().producer_id,
                                           begin, probe_index);
    ASSIGN_OR_RETURN(part.producer, FetchProducer(client, part.producer_id));
    if (!part.producer.is_used()) {
      known.unused_producer_id = part.producer_id;
      if (begin > 0 && !known.different_part) RETURN_IF_ERROR(FindSuccessor(client, known));
      return false;
    }
    ASSIGN_OR_RETURN(const Match match, ComparePart(spool, has_windows, part));
    if (match != Match::kSameRows && !uses_name) {
      if (match == Match::kSameStart) known.different_part = std::move(part);
      continue;
    }
    if (match != Match::kSameRows) {
      ASSIGN_OR_RETURN(auto released, MatchReleasedFirstPart(spool, *known.name, part.producer));
      if (!released) return MakeUsedNameError(part);
      part = *std::move(released);
    }
    known.parts.push_back(std::move(part));
    known.different_part.reset();
    return true;
  }
  return MakeError(StatusCode::kAlreadyExists,
                   "all {} candidate producer ids of this file are in use; give a --producer-id",
                   kMaxProbeCount);
}

// Returns `parts`, those of the second release after them, and those of this release after these.
StatusOr<KnownParts> FollowAllParts(BlockingClient& client, RowSpool& spool, bool has_windows,
                                    std::vector<FilePart> parts) {
  KnownParts known{.parts = std::move(parts)};
  ASSIGN_OR_RETURN(ReleasedParts released,
                   FindReleasedParts(client, spool, known.GetEndRowIndex()));
  std::ranges::move(released.parts, std::back_inserter(known.parts));
  known.different_part = std::move(released.different_part);
  RETURN_IF_ERROR(ExtendKnownParts(client, spool, has_windows, known));
  return known;
}

StatusOr<KnownParts> FindDerivedParts(BlockingClient& client, RowSpool& spool,
                                      const ModelDescription& model, bool has_windows) {
  ASSIGN_OR_RETURN(KnownParts known, FollowAllParts(client, spool, has_windows, {}));
  // The first release had the first defaults, and exports keep those. An export also states
  // canonical_categories, which therefore outlasts an edit of defaults.version.
  const bool has_first_defaults = model.defaults_version == model::kFirstDefaultsVersion ||
                                  (model.features && !model.features->has_canonical_categories);
  const uint64_t min_row_count =
      std::max(known.GetEndRowIndex() + 1, has_first_defaults ? 0 : spool.row_count());
  ASSIGN_OR_RETURN(auto whole_file, FindWholeFilePart(client, spool, min_row_count));
  if (!whole_file) return known;
  return FollowAllParts(client, spool, has_windows, {*std::move(whole_file)});
}

}  // namespace

StatusOr<KnownParts> FindKnownParts(BlockingClient& client, RowSpool& spool,
                                    const ModelDescription& model,
                                    const std::optional<std::string>& name, bool has_windows) {
  if (!name) return FindDerivedParts(client, spool, model, has_windows);
  // A derived id that a run has printed stands for the whole file, and not only for its own part.
  if (name->starts_with(kDerivedIdPrefix)) {
    ASSIGN_OR_RETURN(const ProducerDescription producer, FetchProducer(client, *name));
    if (producer.is_used()) {
      ASSIGN_OR_RETURN(KnownParts derived, FindDerivedParts(client, spool, model, has_windows));
      if (std::ranges::count(derived.parts, *name, &FilePart::producer_id) > 0) return derived;
    }
  }
  KnownParts known{.name = name};
  RETURN_IF_ERROR(ExtendKnownParts(client, spool, has_windows, known));
  return known;
}

std::optional<Anchor> MakeSuccessorAnchor(const KnownParts& known, const FilePart& part) {
  const bool is_anchored = !known.name && part.rows.size() >= kMinAnchoredRowCount;
  if (known.parts.empty() || known.has_successor_anchor || is_anchored) return std::nullopt;
  return Anchor{ComputeSuccessorId(known),
                std::string(ViewBytes(std::array{part.rows.size()})) + part.producer_id};
}

Status ExtendKnownParts(BlockingClient& client, RowSpool& spool, bool has_windows,
                        KnownParts& known) {
  for (bool is_found = true; is_found && known.GetEndRowIndex() < spool.row_count();) {
    ASSIGN_OR_RETURN(is_found, FindNextPart(client, spool, has_windows, known));
  }
  return OkStatus();
}

}  // namespace neurocut::tools
