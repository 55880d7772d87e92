#include "bench/simulation/row_scaling.h"

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

namespace neurocut::simulation {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// All other bytes fields hold bulk data, whose size follows the number of rows.
constexpr auto kFixedSizeFields = std::to_array<std::string_view>(
    {"followers", "owners", "producer_id", "unreachable_nodes", "view"});

uint64_t CountPayloadBytes(const Message& message) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  uint64_t byte_count = 0;
  std::string scratch;
  for (const FieldDescriptor* field : fields) {
    const bool is_message = field->type() == FieldDescriptor::TYPE_MESSAGE;
    if (!is_message && (field->type() != FieldDescriptor::TYPE_BYTES ||
                        std::ranges::count(kFixedSizeFields, field->name()) != 0)) {
      continue;
    }
    if (!field->is_repeated()) {
      byte_count += is_message ? CountPayloadBytes(reflection.GetMessage(message, field))
                               : reflection.GetStringReference(message, field, &scratch).size();
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      byte_count +=
          is_message
              ? CountPayloadBytes(reflection.GetRepeatedMessage(message, field, index))
              : reflection.GetRepeatedStringReference(message, field, index, &scratch).size();
    }
  }
  return byte_count;
}

}  // namespace

uint32_t ScaleRowCount(uint32_t row_count, uint32_t row_scale) {
  return std::max(1U, (row_count + row_scale / 2) / row_scale);
}

CostModel ScaleCosts(CostModel costs, uint32_t row_scale, double shard_byte_share) {
  costs.nanoseconds_per_visit *= row_scale;
  costs.nanoseconds_per_gradient *= row_scale;
  costs.nanoseconds_per_change *= row_scale;
  costs.get_message_size = [=](const wire::Envelope& message) {
    const double share =
        message.has_shard_gradients() || message.has_shard_delta() ? shard_byte_share : 1;
    return message.ByteSizeLong() +
           static_cast<uint64_t>(share * (row_scale - 1)) * CountPayloadBytes(message);
  };
  return costs;
}

runtime::Tuning ScaleTuning(runtime::Tuning tuning, uint32_t row_scale) {
  for (uint32_t* size : {&tuning.scoring.max_scoring_pass_size, &tuning.steps.training_pass_size,
                         &tuning.steps.max_training_pass_size}) {
    *size = ScaleRowCount(*size, row_scale);
  }
  return tuning;
}

}  // namespace neurocut::simulation
