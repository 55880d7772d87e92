#include "api/inference/tensor.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "model/categories.h"
#include "model/timestamps.h"

namespace neurocut::api {
namespace {

using enum DataType::Kind;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

constexpr auto kDataTypes = std::to_array<DataType>({
    {"BYTES", kBytes, 0},
    {"BOOL", kBool, 1},
    {"INT8", kSigned, 1},
    {"INT16", kSigned, 2},
    {"INT32", kSigned, 4},
    {"INT64", kSigned, 8},
    {"UINT8", kUnsigned, 1},
    {"UINT16", kUnsigned, 2},
    {"UINT32", kUnsigned, 4},
    {"UINT64", kUnsigned, 8},
    {"FP32", kFloat, 4},
    {"FP64", kFloat, 8},
});

// tritonclient sends str() of each element of an object array, also of a missing one.
Status CheckVerbatimText(std::string_view text) {
  constexpr auto kMissingObjectTexts =
      std::to_array<std::string_view>({"None", "nan", "<NA>", "NaT"});
  if (std::ranges::count(kMissingObjectTexts, text) == 0) return OkStatus();
  return MakeError(kInvalid,
                   "{} may be a missing value or a category of this verbatim field; send an empty "
                   "string for the first, and use /v1/score for the second",
                   QuoteExcerpt(text));
}

// Yields each element as the text that /v1/score would get for it.
class ElementReader {
 public:
  explicit ElementReader(const Tensor& tensor) : tensor_(tensor), reader_(tensor.data) {}

  // The result is valid until the next call. NaN is empty, like null. Past the end it is arbitrary.
  std::string_view ReadText() {
    const DataType& encoding = tensor_.encoding;
    if (encoding.kind == kBytes) return reader_.ReadBytes(reader_.ReadValue<uint32_t>());
    if (encoding.kind == kBool) return reader_.ReadValue<uint8_t>() != 0 ? "true" : "false";
    if (encoding.kind == kFloat) {
      const double value = encoding.element_bytes == sizeof(float) ? reader_.ReadValue<float>()
                                                                   : reader_.ReadValue<double>();
      return std::isnan(value) ? "" : FormatNumber(value);
    }
    uint64_t bits = 0;
    std::ranges::copy(reader_.ReadBytes(encoding.element_bytes), reinterpret_cast<char*>(&bits));
    if (encoding.kind == kUnsigned) return FormatNumber(bits);
    const size_t shift = 64 - 8 * encoding.element_bytes;
    return FormatNumber(static_cast<int64_t>(bits << shift) >> shift);
  }

  // Like ReadText. An FP32 element has the same value whether it was sent as text or in binary.
  StatusOr<std::string_view> ReadNumber() {
    const std::string_view text = ReadText();
    const bool is_float32 =
        tensor_.datatype.kind == kFloat && tensor_.datatype.element_bytes == sizeof(float);
    if (!is_float32 || tensor_.encoding.kind != kBytes || text.empty()) return text;
    ASSIGN_OR_RETURN(const float value, ParseFloat32(text));
    return FormatNumber(double{value});
  }

  // Like ReadText. Only the datatype tells whether a float has enough digits to be an id.
  StatusOr<std::string_view> ReadCategory(const model::Field& field) {
    const std::string_view text = ReadText();
    if (field.is_verbatim) RETURN_IF_ERROR(CheckVerbatimText(text));
    if (tensor_.datatype.kind != kFloat || text.empty()) return text;
    if (tensor_.datatype.element_bytes == sizeof(float)) {
      return FormatFloatCategory<float>(text, field.category_rules);
    }
    // A float64 determines the hour in every unit.
    return field.is_timestamp ? model::ExpandExactTime(text, time_buffer_)
                              : FormatFloatCategory<double>(text, field.category_rules);
  }

 private:
  template <typename Float>
  StatusOr<std::string_view> FormatFloatCategory(std::string_view text,
                                                 model::CategoryRules rules) {
    Float value = 0;  // `text` is a number of this datatype, so only an underflow can fail.
    std::from_chars(text.begin(), text.end(), value);
    RETURN_IF_ERROR(model::CheckCategoryPrecision(value, std::numeric_limits<Float>::digits));
    if (rules.keeps_trailing_zeros && value != std::trunc(value)) {
      return MakeError(kInvalid,
                       "the float {0} may be the version \"{0}\" or \"{0}0\"; keep versions as "
                       "strings from their source on, and send them as BYTES",
                       value);
    }
    return value == 0 ? "0" : FormatNumber(value);
  }

  template <typename Number>
  std::string_view FormatNumber(Number value) {
    return {text_.data(), fmt::format_to(text_.data(), FMT_COMPILE("{}"), value)};
  }

  const Tensor& tensor_;
  ByteReader reader_;
  std::array<char, 32> text_{};
  std::string time_buffer_;
};

Status AddTensorContext(const Status& status, const Tensor& tensor) {
  return status.ok() ? status : AddContext(status, "input " + QuoteExcerpt(tensor.name));
}

Status CheckBooleanBytes(const Tensor& tensor) {
  if (tensor.encoding.kind != kBool) return OkStatus();
  const size_t index = tensor.data.find_first_not_of(std::string_view("\0\1", 2));
  return index == std::string::npos ? OkStatus() : tensor.MakeElementError(index);
}

// `column_count` is at most kMaxInputsPerRow.
Status CheckElementCount(const Tensor& tensor, int64_t row_count, int64_t column_count) {
  if (tensor.shape.front() != row_count) {
    return MakeError(kInvalid, "it has {} rows, but the first input has {}", tensor.shape.front(),
                     row_count);
  }
  if (row_count < 1) return MakeError(kInvalid, "it needs at least one row");
  if (row_count > model::kMaxRowsPerRequest) {
    return MakeError(StatusCode::kOutOfRange, "the request exceeds the limit of {} rows",
                     model::kMaxRowsPerRequest);
  }
  const int64_t element_count = row_count * column_count;
  ByteReader reader(tensor.data);
  if (tensor.encoding.kind != kBytes) {
    reader.ReadBytes(element_count * tensor.encoding.element_bytes);
  } else {
    for (int64_t index = 0; index < element_count && reader.ok(); ++index) {
      reader.ReadBytes(reader.ReadValue<uint32_t>());
    }
  }
  if (reader.ok() && reader.empty()) return OkStatus();
  return MakeError(kInvalid, "its data has {} than the {} elements of its shape",
                   reader.ok() ? "more" : "fewer", element_count);
}

Status CheckFieldTensor(const Tensor& tensor, const model::Field& field,
                        const Tensor& first_tensor) {
  const std::vector<int64_t>& shape = tensor.shape;
  if (shape.size() != 1 && (shape.size() != 2 || shape[1] != 1)) {
    return MakeError(kInvalid, "its shape must be [rows] or [rows, 1]");
  }
  // Without a canonical form 42 differs from 42.0, and a float does not say which one it stands
  // for.
  if (!field.is_numeric && !field.is_canonical && tensor.datatype.kind == kFloat) {
    return MakeError(kInvalid,
                     "a categorical field takes BYTES, BOOL or an integer, not {}, because the "
                     "model has features.canonical_categories = false or lists it as verbatim",
                     tensor.datatype.name);
  }
  return CheckElementCount(tensor, first_tensor.shape.front(), 1);
}

Status ConvertFieldTensors(std::span<const Tensor> tensors, RequestBuilder& builder) {
  std::vector<std::pair<const model::Field*, ElementReader>> columns;
  for (const Tensor& tensor : tensors) {
    ASSIGN_OR_RETURN(const model::Field* field, builder.FindField(tensor.name));
    RETURN_IF_ERROR(AddTensorContext(CheckFieldTensor(tensor, *field, tensors.front()), tensor));
    columns.emplace_back(field, tensor);
  }
  for (int64_t row_index = 0; row_index < tensors.front().shape.front(); ++row_index) {
    Status status;
    for (auto& [field, reader] : columns) {
      const StatusOr<std::string_view> text =
          field->is_numeric ? reader.ReadNumber() : reader.ReadCategory(*field);
      status.Update(text.ok() ? builder.SetField(*field, *text)
                              : AddFieldContext(text.status(), *field));
    }
    if (status.ok()) status = builder.FinishRow();
    if (!status.ok()) return AddContext(status, fmt::format("row {}", row_index));
  }
  return OkStatus();
}

Status ReadRawInput(ElementReader& indices, ElementReader& values, uint64_t& index, float& value) {
  const std::string_view text = indices.ReadText();
  const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
  if (error != std::errc() || end != text.end()) {
    return MakeError(kInvalid, "an index must be an integer from 0 to 2^64 - 1");
  }
  ASSIGN_OR_RETURN(value, ParseFloat32(values.ReadText()));
  return OkStatus();
}

Status ConvertRawTensors(std::span<const Tensor> tensors, RequestBuilder& builder) {
  const auto indices = std::ranges::find(tensors, kIndicesTensorName, &Tensor::name);
  const auto values = std::ranges::find(tensors, kValuesTensorName, &Tensor::name);
  if (tensors.size() != 2 || indices == tensors.end() || values == tensors.end() ||
      indices->shape.size() != 2 || indices->shape != values->shape || indices->shape[1] < 0) {
    return MakeError(kInvalid, R"(raw inputs need exactly the tensors "indices" and "values", )"
                               "both of shape [rows, inputs]");
  }
  const int64_t row_count = indices->shape[0];
  const int64_t column_count = indices->shape[1];
  if (column_count > model::kMaxInputsPerRow) {
    return MakeError(StatusCode::kOutOfRange, "a row exceeds the limit of {} inputs",
                     model::kMaxInputsPerRow);
  }
  for (const Tensor& tensor : tensors) {
    RETURN_IF_ERROR(AddTensorContext(CheckElementCount(tensor, row_count, column_count), tensor));
  }
  ElementReader index_reader(*indices);
  ElementReader value_reader(*values);
  std::vector<uint64_t> row_indices(column_count);
  std::vector<float> row_values(column_count);
  for (int64_t row_index = 0; row_index < row_count; ++row_index) {
    Status status;
    for (int64_t column = 0; column < column_count && status.ok(); ++column) {
      status = ReadRawInput(index_reader, value_reader, row_indices[column], row_values[column]);
    }
    if (status.ok()) status = builder.AppendInputs(row_indices, row_values);
    if (!status.ok()) return AddContext(status, fmt::format("row {}", row_index));
  }
  return OkStatus();
}

}  // namespace

StatusOr<DataType> FindDataType(std::string_view name) {
  const auto found = std::ranges::find(kDataTypes, name, &DataType::name);
  if (found != kDataTypes.end()) return *found;
  return MakeError(kInvalid,
                   "datatype {} is not BYTES, BOOL, INT8 to INT64, UINT8 to UINT64, FP32 or FP64",
                   QuoteExcerpt(name));
}

void Tensor::AppendText(std::string_view text) {
  AppendValue(data, static_cast<uint32_t>(text.size()));
  data += text;
}

Status Tensor::MakeElementError(size_t index) const {
  return AddTensorContext(
      MakeError(kInvalid, "element {} is not a value of datatype {}", index, datatype.name), *this);
}

size_t GetMaxTensorCount(const RequestBuilder& builder) {
  return std::max<size_t>(builder.fields().size(), 2);
}

Status ConvertTensors(std::span<const Tensor> tensors, RequestBuilder& builder,
                      uint64_t max_reason_count) {
  builder.Reset();
  builder.RequestReasons(max_reason_count);
  if (tensors.empty()) return MakeError(kInvalid, "the request needs at least one input tensor");
  for (const Tensor& tensor : tensors) RETURN_IF_ERROR(CheckBooleanBytes(tensor));
  const auto is_raw = [&](const Tensor& tensor) {
    return (tensor.name == kIndicesTensorName || tensor.name == kValuesTensorName) &&
           !builder.FindField(tensor.name).ok();
  };
  if (!builder.CheckAcceptsTransactions().ok() || std::ranges::any_of(tensors, is_raw)) {
    return ConvertRawTensors(tensors, builder);
  }
  return ConvertFieldTensors(tensors, builder);
}

}  // namespace neurocut::api
