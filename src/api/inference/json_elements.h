// The "data" member of a REST tensor.
#pragma once

#include <array>
#include <optional>

#include "api/http/json_reader.h"
#include "api/inference/tensor.h"

namespace neurocut::api {

// Reading and validation are separate because "data" may precede "datatype" and "shape".
class JsonElements {
 public:
  // Appends the text of each element to `tensor`. A null or NaN has empty text.
  Status ReadData(JsonValue& data, Tensor& tensor);
  // Fails unless each element is null or a value of tensor.datatype, and the array is flat or
  // nested as tensor.shape. ConvertTensors checks the element count.
  Status ValidateTensor(const Tensor& tensor) const;

 private:
  enum JsonType { kString, kBoolean, kNumber, kJsonTypeCount };

  Status ReadElement(JsonValue& element, Tensor& tensor);
  Status ReadNestedRow(JsonValue& row, Tensor& tensor);

  std::array<std::optional<size_t>, kJsonTypeCount> first_indices_;
  size_t element_count_ = 0;
  size_t nested_row_count_ = 0;
  size_t nested_row_size_ = 0;
};

}  // namespace neurocut::api
