#include "replication/row_key_page.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

namespace neurocut::replication {
namespace {

// Format 4 has its group count here, which is at most 65,536.
constexpr uint32_t kMarker = UINT32_MAX;

// Part of the disk format.
struct Header {
  uint64_t producer_count = 0;  // Always 0.
  uint32_t marker = kMarker;
  uint32_t reserved = 0;
  uint32_t group_count = 0;
  uint32_t key_count = 0;
};

using GroupIndex = uint16_t;

// Returns a default value for an index beyond `array`.
template <FlatValue T>
T ReadElement(std::string_view array, size_t index) {
  ByteReader reader(array);
  reader.ReadBytes(index * sizeof(T));
  return reader.ReadValue<T>();
}

}  // namespace

std::string EncodeRowKeyPage(std::span<const RowGroup> groups,
                             std::span<const runtime::RowKey> keys) {
  NEUROCUT_CHECK(groups.size() <= size_t{UINT16_MAX} + 1);
  std::vector<std::pair<runtime::RowKey, GroupIndex>> entries;
  entries.reserve(keys.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    for (const runtime::RowKey key : keys.subspan(entries.size(), groups[index].key_count)) {
      entries.emplace_back(key, index);
    }
  }
  // Every controller must produce the same bytes, so the order is total.
  std::ranges::sort(entries, {}, [](const auto& entry) {
    return std::tuple(entry.first.id, entry.first.content, entry.second);
  });
  std::string page;
  AppendValue(page, Header{.group_count = static_cast<uint32_t>(groups.size()),
                           .key_count = static_cast<uint32_t>(entries.size())});
  page += ViewBytes(groups);
  for (const runtime::RowKey key : entries | std::views::keys) AppendValue(page, key);
  for (const GroupIndex index : entries | std::views::values) AppendValue(page, index);
  page.shrink_to_fit();
  return page;
}

bool IsFormat4RowKeyPage(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto header = reader.ReadValue<Header>();
  return reader.ok() && header.producer_count == 0 && header.marker != kMarker;
}

std::optional<RowKeyPageView> RowKeyPageView::Parse(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto header = reader.ReadValue<Header>();
  RowKeyPageView view;
  view.groups_ = reader.ReadBytes(header.group_count * sizeof(RowGroup));
  view.keys_ = reader.ReadBytes(header.key_count * sizeof(runtime::RowKey));
  view.group_indices_ = reader.ReadBytes(header.key_count * sizeof(GroupIndex));
  if (header.producer_count != 0 || header.marker != kMarker || !reader.ok() || !reader.empty()) {
    return std::nullopt;
  }
  return view;
}

RowGroup RowKeyPageView::GetGroup(size_t index) const {
  return ReadElement<RowGroup>(groups_, index);
}

runtime::RowKey RowKeyPageView::GetKey(size_t index) const {
  return ReadElement<runtime::RowKey>(keys_, index);
}

void RowKeyPageView::FindRows(
    uint64_t id_key, absl::FunctionRef<void(runtime::RowKey, const RowGroup&)> visit) const {
  const auto indices = std::views::iota(uint32_t{0}, static_cast<uint32_t>(key_count()));
  for (auto index = std::ranges::partition_point(
           indices, [&](uint32_t candidate) { return GetKey(candidate).id < id_key; });
       index != indices.end() && GetKey(*index).id == id_key; ++index) {
    visit(GetKey(*index), GetGroup(ReadElement<GroupIndex>(group_indices_, *index)));
  }
}

}  // namespace neurocut::replication
