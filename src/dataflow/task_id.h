#pragma once

#include <cstdint>

namespace neurocut::dataflow {

// Names one backward request of one execution, among those that one attempt has planned. See
// wire::PassReport for `call_index`.
inline uint64_t MakeTaskId(uint32_t execution_number, uint32_t call_index) {
  return uint64_t{call_index} << 32 | execution_number;
}

}  // namespace neurocut::dataflow
