#include "consensus/bolt_reader.h"

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace neurocut::consensus {
namespace {

struct PageHeader {
  uint64_t id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_page_count;
};

// Pages 0 and 1 each hold one, and transactions overwrite them alternately.
struct Meta {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  uint64_t root_page;
  uint64_t root_sequence;
  uint64_t free_list_page;
  uint64_t page_count;
  uint64_t transaction_id;
  uint64_t checksum;  // FNV-1a of the preceding fields.
};

struct BranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t child_page;
};

struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;  // From the start of this element. The value follows the key.
  uint32_t key_size;
  uint32_t value_size;
};

constexpr uint32_t kMagic = 0xed0cdaed;
constexpr uint32_t kFormatVersion = 2;
constexpr uint16_t kBranchPage = 1;
constexpr uint16_t kLeafPage = 2;
constexpr uint32_t kDefaultPageSize = 4096;
constexpr uint32_t kInitialPageCount = 4;
constexpr int kMaxDepth = 16;

std::optional<Meta> ParseMeta(std::string_view content, uint64_t page_offset) {
  ByteReader reader(content);
  reader.ReadBytes(page_offset + sizeof(PageHeader));
  uint64_t checksum = 0xcbf29ce484222325;
  for (const char byte : reader.remaining().substr(0, offsetof(Meta, checksum))) {
    checksum = (checksum ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  }
  const auto meta = reader.ReadValue<Meta>();
  if (meta.magic != kMagic || meta.version != kFormatVersion || meta.checksum != checksum ||
      meta.page_size == 0) {
    return std::nullopt;
  }
  return meta;
}

// Each method returns false if the tree is malformed.
struct TreeReader {
  bool VisitPage(uint64_t page_id, int depth, BoltVisitor visitor) const {
    if (depth > kMaxDepth || page_id >= content.size() / page_size) return false;
    const std::string_view page = content.substr(page_id * page_size);
    return ByteReader(page).ReadValue<PageHeader>().id == page_id &&
           VisitElements(page, depth, visitor);
  }

  bool VisitElements(std::string_view page, int depth, BoltVisitor visitor) const {
    ByteReader reader(page);
    const auto header = reader.ReadValue<PageHeader>();
    if (header.flags != kBranchPage && header.flags != kLeafPage) return false;
    for (int index = 0; index < header.element_count; ++index) {
      if (header.flags == kBranchPage) {
        const auto element = reader.ReadValue<BranchElement>();
        if (!VisitPage(element.child_page, depth + 1, visitor)) return false;
        continue;
      }
      ByteReader payload(reader.remaining());
      const auto element = reader.ReadValue<LeafElement>();
      payload.ReadBytes(element.key_offset);
      const std::string_view key = payload.ReadBytes(element.key_size);
      const std::string_view value = payload.ReadBytes(element.value_size);
      if (!payload.ok()) return false;
      visitor(key, value);
    }
    return reader.ok();
  }

  // A bucket is a root page id and a sequence number. With root page 0 its only page follows.
  bool VisitBucket(std::string_view bucket, BoltVisitor visitor) const {
    ByteReader reader(bucket);
    const auto root_page = reader.ReadValue<uint64_t>();
    reader.ReadValue<uint64_t>();
    return root_page == 0 ? VisitElements(reader.remaining(), 0, visitor)
                          : VisitPage(root_page, 0, visitor);
  }

  std::string_view content;
  uint32_t page_size;
};

}  // namespace

Status VisitBoltBucket(std::string_view content, std::string_view bucket_name,
                       BoltVisitor visitor) {
  if (content.size() <= kInitialPageCount * kDefaultPageSize) return OkStatus();
  std::optional<Meta> meta = ParseMeta(content, 0);
  const std::optional<Meta> second = ParseMeta(content, meta ? meta->page_size : kDefaultPageSize);
  if (!meta || (second && second->transaction_id > meta->transaction_id)) meta = second;
  if (!meta) return absl::DataLossError("the database has no valid meta page");

  const TreeReader reader{content, meta->page_size};
  std::optional<std::string_view> bucket;
  const auto find_bucket = [&](std::string_view key, std::string_view value) {
    if (key == bucket_name) bucket = value;
  };
  if (!reader.VisitPage(meta->root_page, 0, find_bucket) ||
      (bucket && !reader.VisitBucket(*bucket, visitor))) {
    return absl::DataLossError("the database has a malformed page");
  }
  return OkStatus();
}

}  // namespace neurocut::consensus
