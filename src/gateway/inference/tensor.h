// Input tensors of the Open Inference Protocol, and their conversion to rows.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "gateway/request_builder.h"

namespace neurocut {

struct DataType {
  enum class Kind { kBool, kSigned, kUnsigned, kFloat, kBytes };

  std::string_view name;
  Kind kind = Kind::kBytes;
  size_t element_bytes = 0;  // 0 for kBytes, where a 32-bit size precedes each element.
};

// Fails with kInvalidArgument for an unknown or unsupported name.
StatusOr<DataType> FindDataType(std::string_view name);

struct Tensor {
  // Appends an element to a tensor whose `encoding` is kBytes.
  void AppendText(std::string_view text);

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
Status ConvertTensors(std::span<const Tensor> tensors, RequestBuilder& builder);

}  // namespace neurocut
