#include "transport/fragments.h"

#include <google/protobuf/util/field_mask_util.h>

#include <vector>

namespace neurocut::transport {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

Status MakeFragmentError(std::string_view field_name) {
  return MakeError(StatusCode::kDataLoss, "a fragment has an invalid {}", field_name);
}

class MessageSplitter {
 public:
  MessageSplitter(size_t max_data_bytes, absl::FunctionRef<void(const wire::Envelope&)> on_fragment)
      : max_data_bytes_(max_data_bytes), on_fragment_(on_fragment) {}

  void EmitMessage(const Message& message) {
    if (message.ByteSizeLong() <= max_data_bytes_) return EmitData(message.SerializeAsString());
    std::vector<const FieldDescriptor*> fields;
    message.GetReflection()->ListFields(message, &fields);
    google::protobuf::FieldMask numeric_fields;
    for (const FieldDescriptor* field : fields) {
      if (FieldDescriptor::IsTypePackable(field->type())) {
        numeric_fields.add_paths(field->name());
        continue;
      }
      const int count =
          field->is_repeated() ? message.GetReflection()->FieldSize(message, field) : 1;
      for (int index = 0; index < count; ++index) EmitElement(message, field, index);
    }
    const std::unique_ptr<Message> numbers(message.New());
    google::protobuf::util::FieldMaskUtil::MergeMessageTo(message, numeric_fields, {},
                                                          numbers.get());
    EmitData(numbers->SerializeAsString());
  }

  void EmitEnd() {
    fragment_.set_is_last(true);
    EmitData({});
  }

 private:
  void EmitElement(const Message& parent, const FieldDescriptor* field, int index) {
    const Reflection& reflection = *parent.GetReflection();
    wire::Fragment::Element& element = *fragment_.add_path();
    element.set_field_number(field->number());
    element.set_index(index);
    if (field->message_type() != nullptr) {
      EmitMessage(field->is_repeated() ? reflection.GetRepeatedMessage(parent, field, index)
                                       : reflection.GetMessage(parent, field));
    } else {
      std::string scratch;
      EmitBytes(field->is_repeated()
                    ? reflection.GetRepeatedStringReference(parent, field, index, &scratch)
                    : reflection.GetStringReference(parent, field, &scratch));
    }
    fragment_.mutable_path()->RemoveLast();
  }

  void EmitBytes(std::string_view bytes) {
    fragment_.set_field_size(bytes.size());
    for (size_t offset = 0; offset == 0 || offset < bytes.size(); offset += max_data_bytes_) {
      EmitData(bytes.substr(offset, max_data_bytes_));
    }
    fragment_.clear_field_size();
  }

  void EmitData(std::string_view data) {
    fragment_.mutable_data()->assign(data);
    on_fragment_(envelope_);
  }

  const size_t max_data_bytes_;
  const absl::FunctionRef<void(const wire::Envelope&)> on_fragment_;
  wire::Envelope envelope_;
  wire::Fragment& fragment_ = *envelope_.mutable_fragment();
};

}  // namespace

void SplitMessage(const wire::Envelope& message, size_t max_data_bytes,
                  absl::FunctionRef<void(const wire::Envelope&)> on_fragment) {
  NEUROCUT_CHECK(max_data_bytes > 0);
  MessageSplitter splitter(max_data_bytes, on_fragment);
  splitter.EmitMessage(message);
  splitter.EmitEnd();
}

StatusOr<std::optional<wire::Envelope>> MessageAssembler::AddFragment(
    const wire::Fragment& fragment) {
  if (fragment.is_last()) return std::exchange(message_, {});
  Message* target = &message_;
  for (const wire::Fragment::Element& element : fragment.path()) {
    const Reflection& reflection = *target->GetReflection();
    const auto* field = target->GetDescriptor()->FindFieldByNumber(element.field_number());
    if (field == nullptr || FieldDescriptor::IsTypePackable(field->type()) || element.index() < 0) {
      return MakeFragmentError("path");
    }
    if (field->message_type() == nullptr) {
      RETURN_IF_ERROR(AppendFieldBytes(fragment, *target, *field));
      return std::nullopt;
    }
    if (!field->is_repeated()) {
      target = reflection.MutableMessage(target, field);
    } else if (element.index() < reflection.FieldSize(*target, field)) {
      target = reflection.MutableRepeatedMessage(target, field, element.index());
    } else {
      target = reflection.AddMessage(target, field);
    }
  }
  if (!target->MergeFromString(fragment.data())) return MakeFragmentError("data field");
  return std::nullopt;
}

Status MessageAssembler::AppendFieldBytes(const wire::Fragment& fragment, Message& parent,
                                          const FieldDescriptor& field) {
  if (fragment.field_size() > max_field_bytes_ ||
      fragment.field_size() < field_bytes_.size() + fragment.data().size()) {
    return MakeFragmentError("field_size");
  }
  // A reallocation of gigabytes would stall the event loop.
  field_bytes_.reserve(fragment.field_size());
  field_bytes_ += fragment.data();
  if (field_bytes_.size() < fragment.field_size()) return OkStatus();
  if (field.is_repeated()) {
    parent.GetReflection()->AddString(&parent, &field, std::exchange(field_bytes_, {}));
  } else {
    parent.GetReflection()->SetString(&parent, &field, std::exchange(field_bytes_, {}));
  }
  return OkStatus();
}

}  // namespace neurocut::transport
