#include "tools/file_training/send_plan.h"

#include <algorithm>
#include <filesystem>
#include <map>

#include "base/bytes.h"
#include "tools/file_training/cluster_queries.h"
#include "tools/file_training/file_overlaps.h"
#include "tools/file_training/refusals.h"
#include "tools/file_training/stated_rows.h"

namespace neurocut::tools {
namespace {

using Horizon = wire::LearnedRowsReply::Horizon;
using enum runtime::RowMatch;

bool HasUntimedRows(const Horizon& horizon) {
  return horizon.has_untimed_stream_rows() || horizon.has_untimed_file_rows() ||
         horizon.has_untimed_expired_rows();
}

uint64_t HashCommand(const RowSpool& spool, std::span<const SpooledFile> files) {
  uint64_t hash = 0;
  for (const SpooledFile& file : files) {
    hash = HashBytes(ViewBytes(std::array{spool.GetPrefixHash(file, file.row_count())}), hash);
  }
  return hash;
}

// Each step removes rows from new_rows_, or fails.
class Planner {
 public:
  Planner(BlockingClient& client, const RowSpool& spool, const IdMatcher& ids,
          const PlanOptions& options)
      : client_(client),
        spool_(spool),
        ids_(ids),
        options_(options),
        handled_rows_(spool.row_count()) {}

  StatusOr<SendPlan> MakePlan() {
    RETURN_IF_ERROR(SkipHandledRows());
    ChooseCommand();
    RETURN_IF_ERROR(CheckCorrectionOfHandledRows());
    RETURN_IF_ERROR(SkipKnownIds());
    RETURN_IF_ERROR(CheckRoundedIds());
    // This follows the search for ids, so it covers each id that has expired before or during it.
    RETURN_IF_ERROR(ProveRowsAreNew());
    RETURN_IF_ERROR(CheckFilesAreDisjoint());
    ListNewRows();
    return std::move(plan_);
  }

 private:
  void AddNote(std::string_view reason, const std::vector<uint64_t>& rows) {
    if (rows.empty()) return;
    plan_.notes.push_back(
        fmt::format("Skipping {} rows {}: {}", rows.size(), reason, spool_.FormatLines(rows)));
  }

  Status SkipHandledRows() {
    for (const SpooledFile& file : spool_.files()) {
      const uint64_t name_hash = HashBytes(
          options_.source_name.value_or(std::filesystem::path(file.path).filename().string()));
      ASSIGN_OR_RETURN(SourceHistory history, FetchSourceHistory(client_, spool_, file, name_hash));
      for (const FilePlan& earlier : plan_.files) {
        const RunRecord& record = earlier.record;
        if (StartsWithRows(spool_, file, record) &&
            (record.row_count == file.row_count() || record.name_hash == name_hash)) {
          std::fill_n(history.handled_rows.begin(), record.row_count, true);
        }
      }
      std::copy_n(history.handled_rows.begin(), file.row_count(),
                  handled_rows_.begin() + static_cast<ptrdiff_t>(file.begin));
      histories_.push_back(std::move(history));
      plan_.files.push_back({.record = {.is_shuffled = options_.is_shuffled,
                                        .row_count = file.row_count(),
                                        .prefix_hash = spool_.GetPrefixHash(file, file.row_count()),
                                        .name_hash = name_hash,
                                        .searched_version = options_.searched_version},
                             .source_hash = ComputeSourceHash(spool_, file),
                             .first_row_index = file.begin});
    }
    new_rows_ = handled_rows_;
    new_rows_.flip();
    return OkStatus();
  }

  // A run with --keep-order, or one of 622ba7d2, has hashed the files in the order of its
  // arguments.
  void ChooseCommand() {
    std::vector<SpooledFile> given_files(spool_.files().begin(), spool_.files().end());
    std::ranges::sort(given_files, {}, &SpooledFile::begin);
    command_ = HashCommand(spool_, given_files);
    const bool is_resumed = std::ranges::any_of(histories_, [this](const SourceHistory& history) {
      return history.last_run && history.last_run->command == command_;
    });
    if (!is_resumed) command_ = HashCommand(spool_, spool_.files());
  }

  Status SkipKnownIds() {
    std::vector<runtime::RowMatch> learned_matches(spool_.keys().size());
    if (options_.has_learned_ids) {
      ASSIGN_OR_RETURN(learned_matches, ids_.FetchLearnedMatches(client_, handled_rows_));
    }
    std::vector<uint64_t> duplicate_rows;
    std::vector<uint64_t> changed_rows;
    std::vector<uint64_t> respelled_rows;
    std::vector<uint64_t> similar_rows;
    for (size_t file_index = 0; file_index < plan_.files.size(); ++file_index) {
      const SpooledFile& file = spool_.files()[file_index];
      for (const uint64_t row : file.row_indices()) {
        if (!new_rows_[row]) continue;
        const auto local_match = spool_.keys().empty() ? kUnknownId : ids_.local_matches()[row];
        const auto match =
            spool_.keys().empty() ? kUnknownId : std::max(local_match, learned_matches[row]);
        if (match != kSameRow && file.may_be_truncated && row + 1 == file.end) {
          return MakeTruncatedRowError(spool_, file);
        }
        if (match == kUnknownId || (match == kSimilarId && options_.statements.are_rows_new)) {
          continue;
        }
        new_rows_[row] = false;
        // Every run of a file finds the duplicates within it, whatever has expired.
        has_only_new_rows_ &= local_match == kSameRow && file.HasRow(ids_.FindFirstRow(row));
        if (local_match == kSameRow) duplicate_rows.push_back(row);
        if (match == kChangedValues) changed_rows.push_back(row);
        if (match == kRespelledId) respelled_rows.push_back(row);
        if (match == kSimilarId) similar_rows.push_back(row);
        plan_.files[file_index].follows_earlier_files |=
            local_match == kRespelledId || local_match == kSimilarId;
      }
    }
    AddNote("that repeat an earlier row and its id", duplicate_rows);
    std::vector<uint64_t> compared_rows = changed_rows;
    if (options_.statements.skips_changed_rows) {
      std::ranges::copy(similar_rows, std::back_inserter(compared_rows));
    }
    ASSIGN_OR_RETURN(const std::vector<uint64_t> relabelled_rows,
                     ids_.FetchRelabelledRows(client_, compared_rows, learned_matches));
    RETURN_IF_ERROR(SkipChangedRows(std::move(changed_rows), respelled_rows, relabelled_rows));
    if (!options_.statements.skips_changed_rows && !similar_rows.empty()) {
      return MakeSimilarIdsError(spool_, similar_rows);
    }
    AddNote("whose id is known in another spelling", similar_rows);
    plan_.changed_row_count += similar_rows.size();
    return OkStatus();
  }

  Status SkipChangedRows(std::vector<uint64_t> rows, const std::vector<uint64_t>& respelled_rows,
                         const std::vector<uint64_t>& relabelled_rows) {
    std::ranges::copy(respelled_rows, std::back_inserter(rows));
    const Statements& statements = options_.statements;
    const auto& refused_rows = statements.skips_changed_rows ? relabelled_rows : rows;
    if (!refused_rows.empty() && !statements.skips_relabelled_rows) {
      std::vector<uint64_t> first_rows;
      for (const uint64_t row : refused_rows) {
        if (ids_.local_matches()[row] == kChangedValues)
          first_rows.push_back(ids_.FindFirstRow(row));
      }
      return MakeChangedRowsError(spool_, refused_rows, first_rows, relabelled_rows);
    }
    AddNote("whose id is known with other values", rows);
    if (!relabelled_rows.empty()) {
      plan_.notes.push_back("Warning: the model does not learn their changed labels: " +
                            FormatLabelChanges(spool_, relabelled_rows));
    }
    plan_.changed_row_count += rows.size();
    return OkStatus();
  }

  Status CheckRoundedIds() {
    if (options_.statements.are_ids_exact) return OkStatus();
    ASSIGN_OR_RETURN(const std::vector<uint64_t> rows,
                     ids_.FetchRoundingMatches(client_, new_rows_, options_.has_learned_ids));
    return rows.empty() ? OkStatus() : MakeRoundedIdsError(spool_, rows);
  }

  Status CheckFilesAreDisjoint() const {
    if (!spool_.id_column().empty() || options_.statements.are_files_disjoint) return OkStatus();
    const std::vector<uint64_t> rows = FindOverlappingRows(spool_, new_rows_);
    return rows.empty() ? OkStatus() : MakeOverlappingFilesError(spool_, rows);
  }

  // `selection` selects the learned rows that count. By default all do.
  StatusOr<Horizon> FetchHorizon(wire::LearnedRowsQuery::Horizon selection = {}) {
    selection.set_id_column(spool_.id_column());
    selection.set_time_column(spool_.time_column());
    selection.set_ignores_learned_until(options_.statements.DeclaresLearnedRows());
    const std::string key = selection.SerializeAsString();
    if (const auto found = horizons_.find(key); found != horizons_.end()) return found->second;
    wire::LearnedRowsQuery query;
    *query.mutable_horizon() = std::move(selection);
    ASSIGN_OR_RETURN(const wire::LearnedRowsReply reply, QueryLearnedRows(client_, query));
    return horizons_[key] = reply.horizon();
  }

  // Returns an earlier run that has shown the file's first `row_count` rows to be new, except those
  // that it has handled. It has shown nothing about rows that were appended since.
  std::optional<RunRecord> FindEarlierProof(size_t file_index) const {
    const SourceHistory& own_history = histories_[file_index];
    std::optional<RunRecord> run = own_history.last_run;
    // An interrupted run of the same command has judged the files that it did not reach too. But
    // under the name that the file had then, it may have skipped a similar prefix.
    if (!own_history.has_unknown_rows && !own_history.has_similar_prefix) {
      for (const SourceHistory& history : histories_) {
        const std::optional<RunRecord>& other = history.last_run;
        if (other && other->command == command_ && other->has_only_new_rows != 0 &&
            (!run || run->searched_version < other->searched_version)) {
          run = other;
          run->row_count = spool_.files()[file_index].row_count();
        }
      }
    }
    if (!run || run->has_only_new_rows == 0) return std::nullopt;
    if (run->relies_on_statement != 0 && options_.statements.DeclaresLearnedRows()) {
      return std::nullopt;
    }
    return run;
  }

  // Of the rows that other commands have added since `run` searched.
  StatusOr<Horizon> FetchRecentHorizon(const RunRecord& run) {
    wire::LearnedRowsQuery::Horizon selection;
    selection.set_after_version(run.searched_version);
    selection.set_excluded_command(run.command);
    return FetchHorizon(std::move(selection));
  }

  // Of all learned rows except the file's own, which are different events from its other rows.
  StatusOr<Horizon> FetchHorizonOfOtherSources(size_t file_index) {
    wire::LearnedRowsQuery::Horizon selection;
    if (!histories_[file_index].has_other_rows) {
      selection.set_excluded_source(plan_.files[file_index].source_hash);
    }
    return FetchHorizon(std::move(selection));
  }

  bool IsAfter(uint64_t row, const Horizon& horizon) const {
    return !HasUntimedRows(horizon) &&
           (!horizon.has_time() || spool_.times()[row].first > horizon.time());
  }

  // Returns whether a statement says that the model has the row, or nullopt if none covers it.
  std::optional<bool> IsStatedAsLearned(uint64_t row) const {
    const Statements& statements = options_.statements;
    if (statements.are_rows_new) return false;
    if (statements.learned_row_count) return row < *statements.learned_row_count;
    if (!statements.learned_until) return std::nullopt;
    const EventTime time = spool_.times()[row];
    if (time.first > *statements.learned_until) return false;
    return time.last <= *statements.learned_until ? std::optional(true) : std::nullopt;
  }

  Status ProveRowsAreNew() {
    if (std::ranges::find(new_rows_, true) == new_rows_.end()) return OkStatus();
    ASSIGN_OR_RETURN(Horizon full_horizon, FetchHorizon());
    // Without ids, each file moves the horizon for the next. An empty model takes all of them.
    const bool moves_horizon = spool_.keys().empty() && full_horizon.has_time();
    std::vector<uint64_t> stated_rows;
    // Of all files, because the statement that their refusal advises applies to all.
    std::vector<uint64_t> unproven_rows;
    std::optional<Horizon> unproven_horizon;  // That of the first.
    for (size_t file_index = 0; file_index < histories_.size(); ++file_index) {
      const SpooledFile& file = spool_.files()[file_index];
      if (std::ranges::none_of(file.row_indices(),
                               [this](uint64_t row) { return new_rows_[row]; })) {
        continue;
      }
      const std::optional<RunRecord> run = FindEarlierProof(file_index);
      ASSIGN_OR_RETURN(const Horizon horizon, histories_[file_index].last_run
                                                  ? FetchHorizonOfOtherSources(file_index)
                                                  : full_horizon);
      ASSIGN_OR_RETURN(const Horizon recent_horizon, run ? FetchRecentHorizon(*run) : horizon);
      const auto get_horizon = [&](uint64_t row) -> const Horizon& {
        return run && row - file.begin < run->row_count ? recent_horizon : horizon;
      };
      relies_on_statement_ |= run && run->relies_on_statement != 0;
      RETURN_IF_ERROR(SkipRowsOfEarlierStatement(file, get_horizon));
      int64_t max_time = full_horizon.time();
      for (const uint64_t row : file.row_indices()) {
        if (!new_rows_[row]) continue;
        if (!IsAfter(row, get_horizon(row))) {
          const std::optional<bool> is_learned = IsStatedAsLearned(row);
          if (is_learned == false && spool_.keys().empty() &&
              histories_[file_index].has_longer_run) {
            return MakeShorterCopyError(file);
          }
          if (!is_learned) unproven_rows.push_back(row);
          if (is_learned == true) stated_rows.push_back(row);
          new_rows_[row] = is_learned == false;
          relies_on_statement_ = true;
        }
        if (moves_horizon && new_rows_[row])
          max_time = std::max(max_time, spool_.times()[row].last);
      }
      if (!unproven_rows.empty() && !unproven_horizon) {
        unproven_horizon = get_horizon(unproven_rows.front());
      }
      if (moves_horizon) full_horizon.set_time(max_time);
    }
    if (unproven_horizon) {
      return MakeUnprovenRowsError(spool_, unproven_rows, *unproven_horizon,
                                   histories_.front().similar_prefix_row_count);
    }
    has_only_new_rows_ &= stated_rows.empty();
    AddNote("that --assume calls learned", stated_rows);
    NoteOverriddenStatement();
    if (options_.statements.learned_until && !spool_.keys().empty()) {
      plan_.stated_rows = std::move(stated_rows);
      RETURN_IF_ERROR(AddStatedRowsOfInterruptedRun());
    }
    return RevokeCorrectedStatement();
  }

  // Returns the rows up to `time` that their source has handled, but whose ids the cluster lacks.
  StatusOr<std::vector<uint64_t>> FetchHandledRowsWithUnknownIds(int64_t time) {
    std::vector<bool> ignored_rows(spool_.row_count());
    for (uint64_t row = 0; row < spool_.row_count(); ++row) {
      ignored_rows[row] = !handled_rows_[row] || spool_.times()[row].last > time ||
                          ids_.local_matches()[row] != kUnknownId;
    }
    std::vector<uint64_t> rows;
    if (std::ranges::find(ignored_rows, false) == ignored_rows.end()) return rows;
    ASSIGN_OR_RETURN(const auto matches, ids_.FetchLearnedMatches(client_, ignored_rows));
    for (uint64_t row = 0; row < spool_.row_count(); ++row) {
      if (!ignored_rows[row] && matches[row] == kUnknownId) rows.push_back(row);
    }
    return rows;
  }

  // A source's sequences cannot be withdrawn, so it could not resume a run that sends such rows.
  Status CheckCorrectionOfHandledRows() {
    const Statements& statements = options_.statements;
    if (spool_.keys().empty() || spool_.times().empty() || !statements.DeclaresLearnedRows() ||
        statements.learned_until >= options_.statement_time) {
      return OkStatus();
    }
    const int64_t time = *options_.statement_time;
    ASSIGN_OR_RETURN(std::vector<uint64_t> rows, FetchHandledRowsWithUnknownIds(time));
    if (rows.empty()) return OkStatus();
    ASSIGN_OR_RETURN(rows, FetchStatedRows(client_, spool_, time, rows));
    std::erase_if(rows, [this](uint64_t row) { return IsStatedAsLearned(row) == true; });
    if (rows.empty()) return OkStatus();
    std::ranges::sort(rows);
    return MakeError(
        StatusCode::kAlreadyExists,
        "--assume calls {} new, but an earlier run of this file has skipped them for "
        "another learned-until. Copy those rows to a file with another name, and train "
        "it with the corrected learned-until",
        spool_.FormatLines(rows));
  }

  // A run's first batch marks the stated rows as handled, but their keys take many batches.
  Status AddStatedRowsOfInterruptedRun() {
    const int64_t statement_time = *options_.statements.learned_until;
    if (statement_time != options_.statement_time) return OkStatus();
    ASSIGN_OR_RETURN(const std::vector<uint64_t> handled_rows,
                     FetchHandledRowsWithUnknownIds(statement_time));
    if (handled_rows.empty()) return OkStatus();
    std::vector<uint64_t>& rows = plan_.stated_rows;
    std::ranges::copy(handled_rows, std::back_inserter(rows));
    // A later file matches the key of an interval with the rows that no other key has matched.
    ASSIGN_OR_RETURN(std::vector<uint64_t> stored_rows,
                     FetchStatedRows(client_, spool_, statement_time, rows));
    std::ranges::sort(stored_rows);
    std::erase_if(rows, [&](uint64_t row) { return std::ranges::binary_search(stored_rows, row); });
    return OkStatus();
  }

  // The cluster keeps only the latest time, so only a key can show a correction.
  Status RevokeCorrectedStatement() {
    const Statements& statements = options_.statements;
    if (!statements.DeclaresLearnedRows() || statements.learned_until >= options_.statement_time) {
      return OkStatus();
    }
    if (!spool_.keys().empty()) {
      plan_.revoked_statement_time = options_.statement_time;
      return OkStatus();
    }
    if (!options_.has_learned_ids) return OkStatus();
    for (uint64_t row = 0; row < spool_.row_count(); ++row) {
      const bool is_later =
          !spool_.times().empty() && spool_.times()[row].first > *options_.statement_time;
      if (!new_rows_[row] || is_later) continue;
      return MakeError(
          StatusCode::kAlreadyExists,
          "--assume calls {} new, which may correct an earlier learned-until. Without an "
          "id column the cluster cannot record that, and later files would skip other "
          "new rows. Pass the id column; or send only the new rows, with --assume new, "
          "if the earlier statement holds for all other files",
          spool_.FormatLines({row}));
    }
    return OkStatus();
  }

  // This precedes `--assume new`, which a refusal advises only for the other rows.
  Status SkipRowsOfEarlierStatement(const SpooledFile& file, const auto& get_horizon) {
    if (spool_.keys().empty() || spool_.times().empty() || !options_.statement_time ||
        options_.statements.DeclaresLearnedRows()) {
      return OkStatus();
    }
    std::vector<uint64_t> unproven_rows;
    for (const uint64_t row : file.row_indices()) {
      if (new_rows_[row] && !IsAfter(row, get_horizon(row))) unproven_rows.push_back(row);
    }
    if (unproven_rows.empty()) return OkStatus();
    ASSIGN_OR_RETURN(const std::vector<uint64_t> rows,
                     FetchStatedRows(client_, spool_, *options_.statement_time, unproven_rows));
    for (const uint64_t row : rows) new_rows_[row] = false;
    relies_on_statement_ |= !rows.empty();
    has_only_new_rows_ &= rows.empty();
    AddNote("that an earlier --assume has called learned", rows);
    return OkStatus();
  }

  void NoteOverriddenStatement() {
    std::vector<uint64_t> rows;
    for (uint64_t row = 0; row < spool_.row_count(); ++row) {
      if (new_rows_[row] && IsStatedAsLearned(row) == true) rows.push_back(row);
    }
    if (rows.empty()) return;
    plan_.notes.push_back(
        fmt::format("Sending {} rows that --assume calls learned, because the model lacks them: {}",
                    rows.size(), spool_.FormatLines(rows)));
  }

  void ListNewRows() {
    std::map<uint64_t, uint64_t> next_run_indices;  // By source hash.
    for (size_t file_index = 0; file_index < histories_.size(); ++file_index) {
      const SourceHistory& history = histories_[file_index];
      FilePlan& file = plan_.files[file_index];
      file.record.command = command_;
      file.record.relies_on_statement = relies_on_statement_ ? 1 : 0;
      file.record.has_only_new_rows = has_only_new_rows_ ? 1 : 0;
      const SpooledFile& spooled_file = spool_.files()[file_index];
      const std::span<const EventTime> times = spool_.GetTimes(spooled_file);
      if (options_.is_sorted_by_time) SetTimeOrder(times, file.record);
      const std::vector<uint64_t> order = ListSendOrder(file.record, times);
      for (uint64_t offset = 0; offset < order.size(); ++offset) {
        const uint64_t row = file.first_row_index + order[offset];
        if (new_rows_[row]) {
          file.new_rows.push_back(row);
          file.offsets.push_back(offset);
        } else if (!spool_.keys().empty() && ids_.local_matches()[row] >= kChangedValues) {
          const uint64_t first_row = ids_.FindFirstRow(row);
          if (new_rows_[first_row] && !spooled_file.HasRow(first_row)) {
            file.repeated_rows.push_back({offset, first_row});
          }
        }
      }
      const auto [entry, is_new_source] =
          next_run_indices.try_emplace(file.source_hash, history.next_run_index);
      // The runs of a source have no gap, and each may skip the rows of the one before.
      file.follows_earlier_files |= !is_new_source;
      uint64_t& run_index = entry->second;
      file.producer_id = file.new_rows.empty() ? history.last_producer_id
                                               : FormatProducerId(file.source_hash, run_index++);
    }
  }

  BlockingClient& client_;
  const RowSpool& spool_;
  const IdMatcher& ids_;
  const PlanOptions& options_;
  uint64_t command_ = 0;
  std::vector<SourceHistory> histories_;  // One for each file.
  // By index in the spool.
  std::vector<bool> handled_rows_;
  std::vector<bool> new_rows_;
  bool has_only_new_rows_ = true;
  bool relies_on_statement_ = false;
  std::map<std::string, Horizon> horizons_;  // By the serialized query.
  SendPlan plan_;
};

}  // namespace

StatusOr<SendPlan> MakeSendPlan(BlockingClient& client, const RowSpool& spool, const IdMatcher& ids,
                                const PlanOptions& options) {
  return Planner(client, spool, ids, options).MakePlan();
}

}  // namespace neurocut::tools
