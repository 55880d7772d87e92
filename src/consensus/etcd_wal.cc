#include "consensus/etcd_wal.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "consensus/naming.h"

namespace neurocut::consensus {
namespace {

enum RecordType { kMetadata = 1, kEntry = 2, kHardState = 3, kInitialCrc = 4, kSnapshot = 5 };

// A frame is a 64-bit header, a record, and padding to a multiple of 8 bytes. The header has the
// record's size in its low 56 bits, and 0x80 + the padding's size, if any, in its high byte.
constexpr int kSizeBits = 56;
constexpr size_t kSectorBytes = 512;

// CRC-32C, continued from `crc`.
uint32_t ExtendCrc(uint32_t crc, std::string_view bytes) {
  boost::crc_optimal<32, 0x1edc6f41, 0, 0xffffffff, true, true> calculator(
      boost::detail::reflect_unsigned(~crc, 32));
  calculator.process_bytes(bytes.data(), bytes.size());
  return calculator.checksum();
}

// The file is preallocated with zeros, so an incomplete write leaves a sector of zeros.
bool HasUnwrittenSector(std::string_view content, size_t begin, size_t end) {
  if (end > content.size()) return true;
  while (begin < end) {
    const size_t sector_end = std::min(end, (begin / kSectorBytes + 1) * kSectorBytes);
    if (content.substr(begin, sector_end - begin).find_first_not_of('\0') == std::string::npos) {
      return true;
    }
    begin = sector_end;
  }
  return false;
}

bool VisitRecord(const etcd::WalRecord& record, const WalVisitor& visitor) {
  if (record.type() == kEntry) {
    etcd::Entry entry;
    if (!entry.ParseFromString(record.data())) return false;
    visitor.on_entry(std::move(entry));
  } else if (record.type() == kSnapshot) {
    etcd::WalSnapshot snapshot;
    if (!snapshot.ParseFromString(record.data())) return false;
    visitor.on_snapshot(snapshot);
  } else if (record.type() == kHardState) {
    etcd::HardState state;
    if (!state.ParseFromString(record.data())) return false;
    visitor.on_hard_state(state);
  }
  return record.type() >= kMetadata && record.type() <= kSnapshot;
}

class WalEncoder {
 public:
  void AppendRecord(RecordType type, const std::string& data) {
    crc_ = ExtendCrc(crc_, data);
    etcd::WalRecord record;
    record.set_type(type);
    record.set_crc(crc_);
    record.set_data(data);
    const uint64_t size = record.ByteSizeLong();
    const uint64_t padding = -size % 8;
    AppendValue(content_, padding == 0 ? size : size | (0x80 | padding) << kSizeBits);
    record.AppendToString(&content_);
    content_.append(padding, '\0');
  }

  const std::string& content() const { return content_; }

 private:
  uint32_t crc_ = 0;
  std::string content_;
};

WalEncoder StartWal(std::string_view cluster_id, const gate::Generation& generation,
                    uint64_t member_id) {
  WalEncoder encoder;
  encoder.AppendRecord(kInitialCrc, "");
  etcd::WalMetadata metadata;
  metadata.set_member_id(member_id);
  metadata.set_cluster_id(GetEtcdClusterId(cluster_id, generation.number()));
  encoder.AppendRecord(kMetadata, metadata.SerializeAsString());
  encoder.AppendRecord(kSnapshot, etcd::WalSnapshot().SerializeAsString());
  return encoder;
}

}  // namespace

Status ParseWalFile(std::string_view content, const WalVisitor& visitor, bool is_last_file) {
  ByteReader reader(content);
  etcd::WalRecord record;
  uint32_t crc = 0;
  while (const auto header = reader.ReadValue<uint64_t>()) {
    const size_t offset = content.size() - reader.remaining().size();
    const uint64_t size = header & ((uint64_t{1} << kSizeBits) - 1);
    const std::string_view bytes = reader.ReadBytes(size);
    reader.ReadBytes(header >> kSizeBits & 7);
    if (reader.ok() && record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      crc = record.type() == kInitialCrc ? record.crc() : ExtendCrc(crc, record.data());
      if (crc == record.crc() && VisitRecord(record, visitor)) continue;
    }
    if (is_last_file && HasUnwrittenSector(content, offset, offset + size)) break;
    return MakeError(StatusCode::kDataLoss, "invalid WAL record at offset {}", offset);
  }
  // etcd syncs a file before it starts the next one, so only the last can have a gap.
  if (is_last_file || reader.remaining().find_first_not_of('\0') == std::string::npos) {
    return OkStatus();
  }
  return MakeError(StatusCode::kDataLoss, "the WAL has zeros before offset {}",
                   content.size() - reader.remaining().size());
}

std::string EncodeFounderWal(std::string_view cluster_id, const gate::Generation& generation,
                             uint32_t controller_index) {
  WalEncoder encoder =
      StartWal(cluster_id, generation, GetFounderId(generation.number(), controller_index));
  for (int index = 0; index < generation.peer_urls_size(); ++index) {
    etcd::ConfigurationChange change;
    change.set_member_id(GetFounderId(generation.number(), index));
    change.set_context(nlohmann::json{{"id", change.member_id()},
                                      {"name", GetMemberName(index)},
                                      {"peerURLs", {generation.peer_urls(index)}}}
                           .dump());
    etcd::Entry entry;
    entry.set_type(1);
    entry.set_term(1);
    entry.set_index(index + 1);
    entry.set_data(change.SerializeAsString());
    encoder.AppendRecord(kEntry, entry.SerializeAsString());
  }
  etcd::HardState state;
  state.set_term(1);
  state.set_commit(generation.peer_urls_size());
  encoder.AppendRecord(kHardState, state.SerializeAsString());
  return encoder.content();
}

std::string EncodeLearnerWal(std::string_view cluster_id, const gate::Generation& generation,
                             uint64_t member_id) {
  return StartWal(cluster_id, generation, member_id).content();
}

}  // namespace neurocut::consensus
