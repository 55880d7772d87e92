#include "replication/learned_rows.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <ranges>

#include "base/bytes.h"

namespace neurocut::replication {
namespace {

constexpr size_t kKeysPerGroupSlot = 8;

std::span<const uint64_t> ViewKeys(const google::protobuf::RepeatedField<uint64_t>& keys) {
  return {keys.data(), static_cast<size_t>(keys.size())};
}

bool HasComparableIds(const wire::FileRows& rows, const RowGroup& group) {
  return group.id_column != 0 && group.id_column == HashColumnName(rows.id_column());
}

// Whether `group` of another run may have one of `rows` in a way that no search for ids would show.
bool MayOverlapUnseen(const wire::FileRows& rows, const RowGroup& group, bool is_expired) {
  if (group.source == rows.source() || group.source == 0) return true;
  // No statement replaces the comparison of ids.
  if (HasComparableIds(rows, group)) return is_expired;
  const bool is_later = group.time_column != 0 &&
                        group.time_column == HashColumnName(rows.time_column()) &&
                        rows.min_time() > group.max_time;
  return !is_later && !rows.has_statement();
}

}  // namespace

StatusOr<LearnedRows> LearnedRows::FromSnapshot(const wire::LearnedRowsSnapshot& snapshot,
                                                std::deque<Page> pages, LearnedRowLimits limits) {
  auto stream_groups = CopyArray<RowGroup>(snapshot.stream_groups());
  auto expired_groups = CopyArray<RowGroup>(snapshot.expired_groups());
  auto omitted_groups = CopyArray<RowGroup>(snapshot.omitted_groups());
  auto groups = CopyArray<RowGroup>(snapshot.unpaged_groups());
  auto keys = CopyArray<runtime::RowKey>(ViewBytes(ViewKeys(snapshot.unpaged_keys())));
  if (!stream_groups || !expired_groups || !omitted_groups || !groups || !keys ||
      keys->size() != std::transform_reduce(groups->begin(), groups->end(), size_t{0}, std::plus(),
                                            std::mem_fn(&RowGroup::key_count))) {
    return absl::DataLossError("a snapshot of the applied batches has malformed learned rows");
  }
  LearnedRows rows(limits);
  rows.stream_groups_ = *std::move(stream_groups);
  rows.expired_groups_ = *std::move(expired_groups);
  rows.omitted_groups_ = *std::move(omitted_groups);
  rows.pages_ = std::move(pages);
  rows.unpaged_groups_ = *std::move(groups);
  for (const RowGroup& group : rows.unpaged_groups_) AddToSummaries(group, rows.unpaged_summaries_);
  rows.unpaged_keys_ = *std::move(keys);
  rows.declarations_.assign(snapshot.declarations().begin(), snapshot.declarations().end());
  return rows;
}

wire::LearnedRowsSnapshot LearnedRows::MakeSnapshot() const {
  wire::LearnedRowsSnapshot snapshot;
  snapshot.mutable_stream_groups()->assign(ViewBytes(stream_groups_));
  snapshot.mutable_expired_groups()->assign(ViewBytes(expired_groups_));
  snapshot.mutable_omitted_groups()->assign(ViewBytes(omitted_groups_));
  snapshot.mutable_unpaged_groups()->assign(ViewBytes(unpaged_groups_));
  for (const runtime::RowKey key : unpaged_keys_) {
    snapshot.add_unpaged_keys(key.id);
    snapshot.add_unpaged_keys(key.content);
  }
  snapshot.mutable_declarations()->Add(declarations_.begin(), declarations_.end());
  return snapshot;
}

void LearnedRows::AddReleaseBatches(uint64_t first_version, uint64_t last_version) {
  stream_groups_.push_back(
      {.first_version = first_version, .last_version = last_version, .is_stream = 1});
}

void LearnedRows::AddStreamBatch(uint64_t version, const RollbackHistory& rollbacks) {
  // A group spans neither a rollback nor a file, so each of those affects all of it or none.
  if (!stream_groups_.empty()) {
    RowGroup& group = stream_groups_.back();
    if (group.last_version == version) return;
    if (group.last_version > std::max(GetLastFileVersion(), rollbacks.GetLastRollbackVersion())) {
      group.last_version = version;
      return;
    }
  }
  stream_groups_.push_back({.first_version = version, .last_version = version, .is_stream = 1});
  LimitGroupCount(limits_.max_summary_count, stream_groups_);
}

LearnedRows::Page LearnedRows::AddFileBatch(const wire::Batch& batch, uint64_t version,
                                            const RollbackHistory& rollbacks) {
  const wire::FileRows& rows = batch.file_rows();
  NEUROCUT_CHECK(rows.id_keys_size() == rows.content_keys_size());
  AddDeclaration(rows, version, rollbacks);
  unpaged_groups_.push_back(RowGroup::FromBatch(batch, version));
  AddToSummaries(unpaged_groups_.back(), unpaged_summaries_);
  for (int index = 0; index < rows.id_keys_size(); ++index) {
    unpaged_keys_.push_back({rows.id_keys(index), rows.content_keys(index)});
  }
  if (std::max(unpaged_keys_.size(), kKeysPerGroupSlot * unpaged_groups_.size()) <
      limits_.keys_per_page) {
    return nullptr;
  }
  pages_.push_back(std::make_shared<const AppliedBatchTablePage>(unpaged_groups_, unpaged_keys_));
  unpaged_groups_.clear();
  unpaged_summaries_.clear();
  unpaged_keys_.clear();
  return pages_.back();
}

uint64_t LearnedRows::OmitBatch(const wire::Batch& batch) {
  const uint64_t producer = HashBytes(batch.producer_id());
  std::optional<RowGroup> omitted;
  VisitBatches(/*after_version=*/0, [&](const RowGroup& group) {
    if (group.producer == producer && group.first_sequence == batch.sequence()) omitted = group;
  });
  if (!omitted) return batch.sequence();
  return omitted_groups_.emplace_back(*omitted).last_sequence;
}

LearnedRows::Page LearnedRows::ExpirePage() {
  if (pages_.size() <= limits_.max_page_count) return nullptr;
  Page page = std::move(pages_.front());
  pages_.pop_front();
  for (const RowGroup& summary : page->run_summaries()) AddToSummaries(summary, expired_groups_);
  LimitGroupCount(limits_.max_summary_count, expired_groups_);
  std::erase_if(omitted_groups_,
                [&](const RowGroup& group) { return group.last_version < page->last_version(); });
  return page;
}

const wire::FileDeclaration& LearnedRows::GetDeclaration(const RollbackHistory& rollbacks) const {
  for (const wire::FileDeclaration& declaration : declarations_ | std::views::reverse) {
    if (!rollbacks.IsUndone(declaration.version())) return declaration;
  }
  return wire::FileDeclaration::default_instance();
}

void LearnedRows::AddUndoneColumns(wire::FileDeclaration& declaration) const {
  for (const wire::FileDeclaration& other : declarations_ | std::views::reverse) {
    if (declaration.id_column().empty()) declaration.set_id_column(other.id_column());
    if (declaration.time_column().empty()) declaration.set_time_column(other.time_column());
    if (declaration.weight_column().empty()) declaration.set_weight_column(other.weight_column());
    if (declaration.label_column().empty()) declaration.set_label_column(other.label_column());
  }
}

void LearnedRows::AddDeclaration(const wire::FileRows& rows, uint64_t version,
                                 const RollbackHistory& rollbacks) {
  const wire::FileDeclaration& current = GetDeclaration(rollbacks);
  const bool has_new_statement =
      rows.has_learned_until() &&
      (!current.has_learned_until() || rows.learned_until() > current.learned_until() ||
       rows.searched_version() > current.learned_until_version());
  // A run that started before a column was declared must not remove it.
  const bool has_new_id = !rows.id_column().empty() && rows.id_column() != current.id_column();
  const bool has_new_time =
      !rows.time_column().empty() && rows.time_column() != current.time_column();
  const bool has_new_weight =
      !rows.weight_column().empty() && rows.weight_column() != current.weight_column();
  const bool has_new_label =
      !rows.label_column().empty() && rows.label_column() != current.label_column();
  if (!has_new_statement && !has_new_id && !has_new_time && !has_new_weight && !has_new_label) {
    return;
  }
  wire::FileDeclaration declaration = has_new_time ? wire::FileDeclaration() : current;
  declaration.set_version(version);
  declaration.set_id_column(has_new_id ? rows.id_column() : current.id_column());
  declaration.set_weight_column(has_new_weight ? rows.weight_column() : current.weight_column());
  declaration.set_label_column(has_new_label ? rows.label_column() : current.label_column());
  if (has_new_time) declaration.set_time_column(rows.time_column());
  if (rows.has_learned_until()) {
    declaration.set_learned_until(std::max(rows.learned_until(), declaration.has_learned_until()
                                                                     ? declaration.learned_until()
                                                                     : INT64_MIN));
    declaration.set_learned_until_version(
        std::max(rows.searched_version(), declaration.learned_until_version()));
  }
  declarations_.push_back(std::move(declaration));
  if (declarations_.size() > limits_.max_summary_count) declarations_.pop_front();
}

uint64_t LearnedRows::GetLastFileVersion() const {
  if (!unpaged_groups_.empty()) return unpaged_groups_.back().last_version;
  return pages_.empty() ? 0 : pages_.back()->last_version();
}

void LearnedRows::FindRows(std::span<const uint64_t> id_keys, uint64_t after_version,
                           RowVisitor visit) const {
  if (id_keys.empty()) return;
  for (const Page& page : pages_) {
    if (page->last_version() <= after_version) continue;
    const RowKeyPageView view = page->GetRowKeys();
    for (size_t index = 0; index < id_keys.size(); ++index) {
      if (!page->MayHaveIdKey(id_keys[index])) continue;
      view.FindRows(id_keys[index],
                    [&](runtime::RowKey key, const RowGroup& group) { visit(index, key, group); });
    }
  }
  absl::flat_hash_map<uint64_t, absl::InlinedVector<size_t, 1>> indices;  // By id key.
  for (size_t index = 0; index < id_keys.size(); ++index) indices[id_keys[index]].push_back(index);
  const auto [min_key, max_key] = std::ranges::minmax(id_keys);
  std::span<const runtime::RowKey> remaining_keys = unpaged_keys_;
  for (const RowGroup& group : unpaged_groups_) {
    const auto keys = remaining_keys.first(group.key_count);
    remaining_keys = remaining_keys.subspan(group.key_count);
    if (group.last_version <= after_version) continue;
    for (const runtime::RowKey key : keys) {
      if (key.id - min_key > max_key - min_key) continue;
      const auto found = indices.find(key.id);
      if (found == indices.end()) continue;
      for (const size_t index : found->second) visit(index, key, group);
    }
  }
}

void LearnedRows::VisitBatches(uint64_t after_version,
                               absl::FunctionRef<void(const RowGroup&)> visit) const {
  for (const Page& page : pages_) {
    if (page->last_version() <= after_version) continue;
    const RowKeyPageView view = page->GetRowKeys();
    for (size_t index = 0; index < view.group_count(); ++index) visit(view.GetGroup(index));
  }
  std::ranges::for_each(unpaged_groups_, visit);
}

wire::LearnedRowsReply::Horizon LearnedRows::ComputeHorizon(
    const wire::LearnedRowsQuery::Horizon& query, const RollbackHistory& rollbacks) const {
  const uint32_t id_column = HashColumnName(query.id_column());
  const uint32_t time_column = HashColumnName(query.time_column());
  const wire::FileDeclaration& declaration = GetDeclaration(rollbacks);
  const bool has_statement = !query.ignores_learned_until() && declaration.has_learned_until() &&
                             declaration.time_column() == query.time_column();
  wire::LearnedRowsReply::Horizon horizon;
  const auto add_time = [&horizon](int64_t time) {
    if (!horizon.has_time() || time > horizon.time()) horizon.set_time(time);
  };
  const auto add_group = [&](const RowGroup& group, bool is_expired) {
    const bool has_comparable_ids = id_column != 0 && group.id_column == id_column;
    if ((has_comparable_ids && !is_expired) || group.last_version <= query.after_version() ||
        (group.command != 0 && group.command == query.excluded_command()) ||
        (group.source != 0 && group.source == query.excluded_source()) ||
        !group.MayBeRetained(rollbacks)) {
      return;
    }
    if (time_column != 0 && group.time_column == time_column) {
      add_time(group.max_time);
    } else if (has_statement && group.last_version <= declaration.learned_until_version()) {
      add_time(declaration.learned_until());
    } else if (has_comparable_ids) {
      horizon.set_has_untimed_expired_rows(true);
    } else if (group.is_stream != 0) {
      horizon.set_has_untimed_stream_rows(true);
    } else {
      horizon.set_has_untimed_file_rows(true);
    }
  };
  for (const RowGroup& group : stream_groups_) add_group(group, /*is_expired=*/false);
  for (const RowGroup& group : expired_groups_) add_group(group, /*is_expired=*/true);
  VisitBatches(query.after_version(),
               [&](const RowGroup& group) { add_group(group, /*is_expired=*/false); });
  return horizon;
}

wire::LearnedRowsReply LearnedRows::AnswerQuery(const wire::LearnedRowsQuery& query,
                                                const RollbackHistory& rollbacks) const {
  NEUROCUT_CHECK(query.id_keys_size() == query.content_keys_size());
  wire::LearnedRowsReply reply;
  reply.set_last_rollback_version(rollbacks.GetLastRollbackVersion());
  reply.set_last_file_version(GetLastFileVersion());
  reply.set_has_ids(!unpaged_keys_.empty() || std::ranges::any_of(pages_, [](const Page& page) {
    return page->GetRowKeys().key_count() != 0;
  }));
  *reply.mutable_declaration() = GetDeclaration(rollbacks);
  AddUndoneColumns(*reply.mutable_declaration());
  const uint32_t id_column = HashColumnName(query.id_column());
  const std::span<const uint64_t> id_keys = ViewKeys(query.id_keys());
  const std::span<const uint64_t> content_keys = ViewKeys(query.content_keys());
  std::vector<runtime::RowMatch> matches(id_keys.size());
  FindRows(id_keys, /*after_version=*/0,
           [&](size_t index, runtime::RowKey key, const RowGroup& group) {
             if (rollbacks.IsUndone(group.last_version) ||
                 std::ranges::count(omitted_groups_, group) != 0) {
               return;
             }
             const runtime::RowMatch match = key.Compare({id_keys[index], content_keys[index]});
             // Two columns may count from 1. Only an equal row with a time shows a renamed column.
             if (id_column == 0 || group.id_column == id_column ||
                 (match == runtime::RowMatch::kSameRow && group.time_column != 0)) {
               matches[index] = std::max(matches[index], match);
             }
           });
  reply.mutable_matches()->assign(ViewBytes(matches));
  if (query.has_horizon()) *reply.mutable_horizon() = ComputeHorizon(query.horizon(), rollbacks);
  return reply;
}

Status LearnedRows::CheckSearchIsCurrent(const wire::FileRows& rows,
                                         const RollbackHistory& rollbacks) const {
  const auto make_error = [&rows](std::string_view change) {
    return MakeError(StatusCode::kAlreadyExists, "{} after the search at version {}", change,
                     rows.searched_version());
  };
  if (rollbacks.GetLastRollbackVersion() > rows.searched_version()) {
    return make_error("a rollback was committed");
  }
  const auto is_unseen = [&rows](const RowGroup& group) {
    return group.last_version > rows.searched_version() && group.run != rows.run();
  };
  bool may_overlap = false;
  bool has_unseen_ids = false;
  const auto add_summaries = [&](std::span<const RowGroup> summaries, bool is_expired) {
    for (const RowGroup& summary : summaries | std::views::filter(is_unseen)) {
      may_overlap |= MayOverlapUnseen(rows, summary, is_expired);
      has_unseen_ids |= summary.id_column != 0;
    }
  };
  add_summaries(expired_groups_, /*is_expired=*/true);
  for (const Page& page : pages_) {
    if (page->last_version() <= rows.searched_version()) continue;
    add_summaries(page->run_summaries(), /*is_expired=*/false);
  }
  add_summaries(unpaged_summaries_, /*is_expired=*/false);
  if (has_unseen_ids && !may_overlap) {
    FindRows(ViewKeys(rows.id_keys()), rows.searched_version(),
             [&](size_t /*index*/, runtime::RowKey /*key*/, const RowGroup& group) {
               may_overlap |= is_unseen(group);
             });
  }
  return may_overlap ? make_error("another run may have sent some of the rows") : OkStatus();
}

bool AdmittedFileRows::ConflictsWith(const wire::FileRows& rows) const {
  bool has_other_run = false;
  for (const RowGroup& summary : summaries_) {
    if (summary.run == rows.run()) continue;
    if (MayOverlapUnseen(rows, summary, /*is_expired=*/false)) return true;
    has_other_run = true;
  }
  return has_other_run && std::ranges::any_of(rows.id_keys(), [&](uint64_t id_key) {
           const auto found = runs_.find(id_key);
           return found != runs_.end() && found->second != rows.run();
         });
}

void AdmittedFileRows::AddBatch(const wire::Batch& batch) {
  AddToSummaries(RowGroup::FromBatch(batch, /*version=*/0), summaries_);
  for (const uint64_t id_key : batch.file_rows().id_keys()) runs_[id_key] = batch.file_rows().run();
}

}  // namespace neurocut::replication
