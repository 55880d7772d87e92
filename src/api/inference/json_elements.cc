#include "api/inference/json_elements.h"

#include <utility>

#include "base/bytes.h"

namespace neurocut::api {
namespace {

using enum DataType::Kind;

template <typename Integer>
bool IsIntegerInRange(std::string_view text, const DataType& datatype) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() && datatype.IsInRange(value);
}

bool IsNumberInRange(std::string_view text, const DataType& datatype) {
  if (datatype.kind == kSigned) return IsIntegerInRange<int64_t>(text, datatype);
  if (datatype.kind == kUnsigned) return IsIntegerInRange<uint64_t>(text, datatype);
  return datatype.element_bytes == sizeof(float) ? ParseFloat32(text).ok()
                                                 : ParseFiniteNumber(text).has_value();
}

}  // namespace

Status JsonElements::ReadData(JsonValue& data, Tensor& tensor) {
  return ReadArray(data, "data", [&](JsonValue& value) {
    return GetToken(value) == "[" ? ReadNestedRow(value, tensor) : ReadElement(value, tensor);
  });
}

Status JsonElements::ReadNestedRow(JsonValue& row, Tensor& tensor) {
  const size_t first_index = element_count_;
  RETURN_IF_ERROR(
      ReadArray(row, "element", [&](JsonValue& element) { return ReadElement(element, tensor); }));
  const size_t size = element_count_ - first_index;
  if (nested_row_count_++ == 0) nested_row_size_ = size;
  if (size == nested_row_size_) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "the array has {} elements, but data[0] has {}, so they match no shape", size,
                   nested_row_size_);
}

Status JsonElements::ReadElement(JsonValue& element, Tensor& tensor) {
  const std::string_view token = GetToken(element);
  std::string_view text;
  // NaN is not JSON, but tritonclient writes it for a missing float.
  if (token != "null" && token != "NaN") {
    RETURN_IF_ERROR(ReadScalarText(element, text));
    JsonType type = kNumber;
    if (token.starts_with('"')) type = kString;
    if (token == "true" || token == "false") type = kBoolean;
    if (!first_indices_[type]) first_indices_[type] = element_count_;
  }
  tensor.AppendText(text);
  ++element_count_;
  return OkStatus();
}

Status JsonElements::ValidateTensor(const Tensor& tensor) const {
  if (nested_row_count_ > 0 &&
      (tensor.shape.size() != 2 || std::cmp_not_equal(tensor.shape[0], nested_row_count_) ||
       std::cmp_not_equal(tensor.shape[1], nested_row_size_))) {
    return MakeError(StatusCode::kInvalidArgument,
                     "input {}: its data is nested as [{}, {}], which is not its shape",
                     QuoteExcerpt(tensor.name), nested_row_count_, nested_row_size_);
  }
  JsonType expected_type = kNumber;
  if (tensor.datatype.kind == kBytes) expected_type = kString;
  if (tensor.datatype.kind == kBool) expected_type = kBoolean;
  for (const JsonType type : {kString, kBoolean, kNumber}) {
    const std::optional<size_t> index = first_indices_[type];
    if (type != expected_type && index) return tensor.MakeElementError(*index);
  }
  if (expected_type != kNumber) return OkStatus();
  ByteReader reader(tensor.data);
  for (size_t index = 0; index < element_count_; ++index) {
    const std::string_view text = reader.ReadBytes(reader.ReadValue<uint32_t>());
    if (text.empty() || IsNumberInRange(text, tensor.datatype)) continue;
    return tensor.MakeElementError(index);
  }
  return OkStatus();
}

}  // namespace neurocut::api
