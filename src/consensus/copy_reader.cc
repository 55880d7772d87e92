#include "consensus/copy_reader.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <map>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "consensus/bolt_reader.h"
#include "consensus/etcd_wal.h"
#include "consensus/naming.h"
#include "transport/posix_directory.h"

namespace neurocut::consensus {
namespace {

struct AppliedState {
  uint64_t index = 0;  // Of the last raft entry that `pair` reflects.
  etcd::KeyValue pair;
};

struct LogTail {
  bool has_entry = false;  // Else the position is that of a snapshot.
  uint64_t last_term = 0;
  uint64_t last_index = 0;
  uint64_t commit_index = 0;
  uint64_t membership_index = 0;  // See gate::Copy.
  std::map<uint64_t, etcd::Entry> unapplied_entries;
  // The highest version with which an applied entry tried to write the database's value.
  std::optional<int64_t> value_version;
};

struct RegisterWrite {
  int64_t expected_version = 0;
  std::string value;
};

// Parses a transaction of EncodeSwap. No other entry changes the register.
std::optional<RegisterWrite> ParseWrite(const etcd::Entry& entry, const std::string& register_key) {
  etcd::InternalRequest request;
  if (entry.type() != 0 || !request.ParseFromString(entry.data())) return std::nullopt;
  const auto& transaction = request.transaction();
  if (transaction.comparisons().empty() || transaction.success().empty()) return std::nullopt;
  const auto& put = transaction.success(0).put();
  if (put.key() != register_key) return std::nullopt;
  return RegisterWrite{transaction.comparisons(0).version(), put.value()};
}

StatusOr<std::string> ReadWholeFile(runtime::Directory& directory, const std::string& name) {
  ASSIGN_OR_RETURN(const uint64_t size, directory.GetFileSize(name));
  return directory.ReadFile(name, 0, size);
}

StatusOr<AppliedState> ParseDatabase(std::string_view content, const std::string& register_key) {
  AppliedState state;
  RETURN_IF_ERROR(VisitBoltBucket(content, "meta", [&](auto key, std::string_view value) {
    if (key != "consistent_index") return;
    state.index = std::byteswap(ByteReader(value).ReadValue<uint64_t>());
  }));
  bool is_valid = true;
  // The keys of this bucket are revisions, so the last match is the current value.
  RETURN_IF_ERROR(VisitBoltBucket(content, "key", [&](auto, std::string_view value) {
    etcd::KeyValue pair;
    is_valid &= pair.ParseFromArray(value.data(), static_cast<int>(value.size()));
    if (pair.key() == register_key) state.pair = std::move(pair);
  }));
  if (!is_valid) return absl::DataLossError("the database has a malformed value");
  return state;
}

// A snapshot from the leader stays in <index>.snap.db until etcd renames it to db.
StatusOr<AppliedState> ReadNewestDatabase(runtime::Directory& directory,
                                          const std::string& register_key) {
  AppliedState newest;
  ASSIGN_OR_RETURN(const auto names, directory.ListFiles());
  for (const std::string& name : names) {
    if (name != "db" && !name.ends_with(".snap.db")) continue;
    ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(directory, name));
    ASSIGN_OR_RETURN(AppliedState state, ParseDatabase(content, register_key));
    if (state.index >= newest.index) newest = std::move(state);
  }
  return newest;
}

// A WAL file is named <sequence>-<index of its first entry>.wal, in 16 hexadecimal digits each.
uint64_t GetFirstIndex(const std::string& name) {
  uint64_t index = 0;
  std::from_chars(name.data() + name.find('-') + 1, name.data() + name.size(), index, 16);
  return index;
}

StatusOr<LogTail> ParseWalFiles(runtime::Directory& directory, std::span<const std::string> names,
                                const AppliedState& applied) {
  LogTail tail;
  auto& entries = tail.unapplied_entries;
  const WalVisitor visitor{
      .on_entry =
          [&](etcd::Entry entry) {
            // Any entry before the first one of these files may have changed the membership.
            const uint64_t unseen_index = tail.has_entry ? 0 : entry.index() - 1;
            tail.membership_index =
                std::max(tail.membership_index, entry.type() == 0 ? unseen_index : entry.index());
            tail.has_entry = true;
            tail.last_term = entry.term();
            tail.last_index = entry.index();
            entries.erase(entries.lower_bound(entry.index()), entries.end());
            if (tail.last_index > applied.index) {
              entries[tail.last_index] = std::move(entry);
            } else if (const auto write = ParseWrite(entry, applied.pair.key());
                       write && write->value == applied.pair.value()) {
              tail.value_version =
                  std::max(tail.value_version.value_or(0), write->expected_version + 1);
            }
          },
      .on_snapshot =
          [&](const etcd::WalSnapshot& snapshot) {
            // A snapshot of this member's own log satisfies neither condition.
            if (snapshot.index() <= tail.last_index && snapshot.term() <= tail.last_term) return;
            tail = {.last_term = snapshot.term(),
                    .last_index = snapshot.index(),
                    .membership_index = snapshot.index()};
          },
      .on_hard_state = [&](const etcd::HardState& state) { tail.commit_index = state.commit(); }};
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(directory, name));
    if (const Status status = ParseWalFile(content, visitor, name == names.back()); !status.ok()) {
      return AddContext(status, name);
    }
  }
  return tail;
}

StatusOr<LogTail> ReadLogTail(runtime::Directory& directory, const AppliedState& applied) {
  ASSIGN_OR_RETURN(auto names, directory.ListFiles());
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(".wal"); });
  std::ranges::sort(names);
  // Each file has 64 MB, and the last one is usually enough.
  if (names.size() > 1 && GetFirstIndex(names.back()) <= applied.index) {
    ASSIGN_OR_RETURN(LogTail tail, ParseWalFiles(directory, {&names.back(), 1}, applied));
    if (tail.has_entry) return tail;
  }
  return ParseWalFiles(directory, names, applied);
}

// Applies `entry` as etcd would.
void ApplyEntry(const etcd::Entry& entry, const std::string& register_key, etcd::KeyValue& pair) {
  const std::optional<RegisterWrite> write = ParseWrite(entry, register_key);
  if (!write || write->expected_version != pair.version()) return;
  pair.set_version(pair.version() + 1);
  pair.set_value(write->value);
}

}  // namespace

StatusOr<gate::Copy> ReadCopy(const std::filesystem::path& member_directory,
                              const gate::Generation& generation) {
  if (std::error_code error; !std::filesystem::exists(member_directory, error) && !error) {
    return absl::DataLossError("the directory is missing");
  }
  const std::string register_key = GetRegisterKey(generation.number());
  ASSIGN_OR_RETURN(const auto snapshots,
                   transport::OpenPosixDirectory(member_directory / "member/snap"));
  ASSIGN_OR_RETURN(const auto wal, transport::OpenPosixDirectory(member_directory / "member/wal"));
  ASSIGN_OR_RETURN(AppliedState state, ReadNewestDatabase(*snapshots, register_key));
  ASSIGN_OR_RETURN(const LogTail tail, ReadLogTail(*wal, state));
  // The version has no checksum, and one that is too high would make an old copy the newest.
  if (tail.value_version && state.pair.version() > *tail.value_version) {
    return MakeError(StatusCode::kDataLoss,
                     "the database has the register at version {}, and the WAL at version {}",
                     state.pair.version(), *tail.value_version);
  }
  while (state.index < tail.last_index) {
    const auto entry = tail.unapplied_entries.find(++state.index);
    if (entry == tail.unapplied_entries.end()) {
      return MakeError(StatusCode::kDataLoss, "raft entry {} is missing", state.index);
    }
    ApplyEntry(entry->second, register_key, state.pair);
  }

  gate::Copy copy;
  copy.set_generation(generation.number());
  copy.set_term(tail.last_term);
  copy.set_index(tail.last_index);
  copy.set_commit_index(tail.commit_index);
  copy.set_membership_index(tail.membership_index);
  gate::Value& value = *copy.mutable_value() = generation.seed();
  if (state.pair.version() > 0) {
    value.set_revision(value.revision() + state.pair.version());
    ASSIGN_OR_RETURN(*value.mutable_content(), StripChecksum(state.pair.value()));
  }
  return copy;
}

}  // namespace neurocut::consensus
