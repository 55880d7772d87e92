#include "replication/row_key_page.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace neurocut::replication {
namespace {

// These three are part of the disk format.
struct Header {
  uint64_t producer_count = 0;  // Always 0.
  uint32_t group_count = 0;
  uint32_t key_count = 0;
};

struct Group {
  uint64_t version = 0;
  uint64_t tag = 0;
};

using GroupIndex = uint16_t;
static_assert(kRowKeysPerPage - 1 <= UINT16_MAX);

// Returns zeros for an index beyond `array`.
template <FlatValue T>
T ReadElement(std::string_view array, size_t index) {
  ByteReader reader(array);
  reader.ReadBytes(index * sizeof(T));
  return reader.ReadValue<T>();
}

}  // namespace

std::string EncodeRowKeyPage(const RowKeyGroups& groups) {
  std::vector<std::pair<uint64_t, GroupIndex>> entries;
  for (int index = 0; index < groups.size(); ++index) {
    for (const uint64_t key : groups[index].keys()) entries.emplace_back(key, index);
  }
  std::ranges::sort(entries);
  std::string page;
  AppendValue(page, Header{.group_count = static_cast<uint32_t>(groups.size()),
                           .key_count = static_cast<uint32_t>(entries.size())});
  for (const wire::RowKeys& group : groups) AppendValue(page, Group{group.version(), group.tag()});
  for (const uint64_t key : entries | std::views::keys) AppendValue(page, key);
  for (const GroupIndex index : entries | std::views::values) AppendValue(page, index);
  page.shrink_to_fit();
  return page;
}

std::optional<RowKeyPageView> RowKeyPageView::Parse(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto header = reader.ReadValue<Header>();
  RowKeyPageView view;
  view.groups_ = reader.ReadBytes(header.group_count * sizeof(Group));
  view.keys_ = reader.ReadBytes(header.key_count * sizeof(uint64_t));
  view.group_indices_ = reader.ReadBytes(header.key_count * sizeof(GroupIndex));
  if (header.producer_count != 0 || !reader.ok() || !reader.empty()) return std::nullopt;
  return view;
}

uint64_t RowKeyPageView::GetKey(size_t index) const { return ReadElement<uint64_t>(keys_, index); }

uint64_t RowKeyPageView::GetLastVersion() const {
  return groups_.empty() ? 0
                         : ReadElement<Group>(groups_, groups_.size() / sizeof(Group) - 1).version;
}

uint64_t RowKeyPageView::FindCommonTag() const {
  const uint64_t tag = ReadElement<Group>(groups_, 0).tag;
  for (size_t index = 1; index < groups_.size() / sizeof(Group); ++index) {
    if (ReadElement<Group>(groups_, index).tag != tag) return 0;
  }
  return tag;
}

uint64_t RowKeyPageView::FindTag(uint64_t key, RowKeyFilter filter,
                                 const RollbackHistory& rollbacks) const {
  const auto indices = std::views::iota(uint32_t{0}, static_cast<uint32_t>(key_count()));
  for (auto index = std::ranges::partition_point(
           indices, [&](uint32_t candidate) { return GetKey(candidate) < key; });
       index != indices.end() && GetKey(*index) == key; ++index) {
    const auto group = ReadElement<Group>(groups_, ReadElement<GroupIndex>(group_indices_, *index));
    if (filter.Accepts(group.version, group.tag) && !rollbacks.IsUndone(group.version))
      return group.tag;
  }
  return 0;
}

}  // namespace neurocut::replication
