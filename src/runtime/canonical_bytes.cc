#include "runtime/canonical_bytes.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/status.h"

namespace neurocut::runtime {
namespace {

namespace protobuf = google::protobuf;
using protobuf::internal::WireFormatLite;

struct Field {
  int number = 0;
  std::span<char> bytes;  // With the tag.
};

// `bytes` must be a serialization of `descriptor`. No size changes, so it is sorted in place. The
// content of an unknown field is still as its author wrote it.
void SortFields(std::span<char> bytes, const protobuf::Descriptor& descriptor) {
  std::vector<Field> fields;
  protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                       static_cast<int>(bytes.size()));
  for (size_t begin = 0; begin < bytes.size(); begin += fields.back().bytes.size()) {
    const uint32_t tag = input.ReadTag();
    const int number = WireFormatLite::GetTagFieldNumber(tag);
    const protobuf::FieldDescriptor* field =
        WireFormatLite::GetTagWireType(tag) == WireFormatLite::WIRETYPE_LENGTH_DELIMITED
            ? descriptor.FindFieldByNumber(number)
            : nullptr;
    if (field != nullptr && field->message_type() != nullptr) {
      int size = 0;
      NEUROCUT_CHECK(input.ReadVarintSizeAsInt(&size) && input.Skip(size));
      SortFields(bytes.first(input.CurrentPosition()).last(size), *field->message_type());
    } else {
      NEUROCUT_CHECK(WireFormatLite::SkipField(&input, tag));
    }
    fields.push_back({number, bytes.first(input.CurrentPosition()).subspan(begin)});
  }
  if (std::ranges::is_sorted(fields, {}, &Field::number)) return;
  std::ranges::stable_sort(fields, {}, &Field::number);
  std::string sorted;
  for (const Field& field : fields) sorted.append(field.bytes.data(), field.bytes.size());
  std::ranges::copy(sorted, bytes.begin());
}

}  // namespace

std::string SerializeCanonically(const protobuf::Message& message) {
  std::string bytes = message.SerializeAsString();
  SortFields(bytes, *message.GetDescriptor());
  return bytes;
}

}  // namespace neurocut::runtime
