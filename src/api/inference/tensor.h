// Input tensors of the Open Inference Protocol, and their conversion to rows.
#pragma once

#include <concepts>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "api/request_builder.h"
#include "base/status.h"

namespace neurocut::api {

struct DataType {
  enum class Kind { kBool, kSigned, kUnsigned, kFloat, kBytes };

  // Requires kSigned for a signed `value`, and kUnsigned for an unsigned one.
  bool IsInRange(std::integral auto value) const {
    if (element_bytes >= sizeof(value)) return true;
    const size_t shift = 8 * (sizeof(value) - element_bytes);
    return value << shift >> shift == value;
  }

  std::string_view name;
  Kind kind = Kind::kBytes;
  size_t element_bytes = 0;  // 0 for kBytes, where a 32-bit size precedes each element.
};

// Fails with kInvalidArgument for an unknown or unsupported name.
StatusOr<DataType> FindDataType(std::string_view name);

struct Tensor {
  // Appends an element to a tensor whose `encoding` is kBytes.
  void AppendText(std::string_view text);
  // Reports that the element at `index`, in row-major order, is not a value of `datatype`.
  Status MakeElementError(size_t index) const;

  std::string name;
  DataType datatype;
  std::vector<int64_t> shape;
  // The layout of `data`. It differs from `datatype` if the elements were sent as text or widened.
  DataType encoding;
  std::string data;
};

inline constexpr size_t kMaxTensorRank = 2;
inline constexpr std::string_view kIndicesTensorName = "indices";
inline constexpr std::string_view kValuesTensorName = "values";

// The most input tensors that a valid request has.
size_t GetMaxTensorCount(const RequestBuilder& builder);

// Replaces the rows of `builder`. `tensors` are one for each field that is set, or else "indices"
// and "values". Errors name the tensor and the row, but never an element's value.
Status ConvertTensors(std::span<const Tensor> tensors, RequestBuilder& builder,
                      uint64_t max_reason_count);

}  // namespace neurocut::api
