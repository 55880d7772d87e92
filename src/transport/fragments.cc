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

}  // namespace

MessageSplitter::MessageSplitter(const wire::Envelope& message, size_t max_data_bytes)
    : max_data_bytes_(max_data_bytes) {
  NEUROCUT_CHECK(max_data_bytes > 0);
  AddMessage(message);
  parts_.emplace_back().fragment.set_is_last(true);
}

void MessageSplitter::AddMessage(const Message& message) {
  if (message.ByteSizeLong() <= max_data_bytes_) {
    parts_.push_back({.fragment = parent_fragment_, .message = &message});
    return;
  }
  const Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  google::protobuf::FieldMask numeric_fields;
  for (const FieldDescriptor* field : fields) {
    if (FieldDescriptor::IsTypePackable(field->type())) {
      numeric_fields.add_paths(field->name());
      continue;
    }
    const int count = field->is_repeated() ? reflection.FieldSize(message, field) : 1;
    for (int index = 0; index < count; ++index) AddElement(message, field, index);
  }
  const std::unique_ptr<Message> numbers(message.New());
  google::protobuf::util::FieldMaskUtil::MergeMessageTo(message, numeric_fields, {}, numbers.get());
  reflection.MutableUnknownFields(numbers.get())->MergeFrom(reflection.GetUnknownFields(message));
  parts_.push_back({.fragment = parent_fragment_});
  parts_.back().fragment.set_data(numbers->SerializeAsString());
}

void MessageSplitter::AddElement(const Message& parent, const FieldDescriptor* field, int index) {
  const Reflection& reflection = *parent.GetReflection();
  wire::Fragment::Element& element = *parent_fragment_.add_path();
  element.set_field_number(field->number());
  element.set_index(index);
  if (field->message_type() != nullptr) {
    AddMessage(field->is_repeated() ? reflection.GetRepeatedMessage(parent, field, index)
                                    : reflection.GetMessage(parent, field));
  } else {
    std::string scratch;
    AddBytes(field->is_repeated()
                 ? reflection.GetRepeatedStringReference(parent, field, index, &scratch)
                 : reflection.GetStringReference(parent, field, &scratch));
    NEUROCUT_CHECK(scratch.empty());  // It is used only for fields that are no std::string.
  }
  parent_fragment_.mutable_path()->RemoveLast();
}

void MessageSplitter::AddBytes(std::string_view bytes) {
  for (size_t offset = 0; offset == 0 || offset < bytes.size(); offset += max_data_bytes_) {
    parts_.push_back(
        {.fragment = parent_fragment_, .bytes = bytes.substr(offset, max_data_bytes_)});
    parts_.back().fragment.set_field_size(bytes.size());
  }
}

wire::Envelope MessageSplitter::MakeFragment(size_t index) const {
  const Part& part = parts_.at(index);
  wire::Envelope envelope;
  wire::Fragment& fragment = *envelope.mutable_fragment() = part.fragment;
  if (part.message != nullptr) fragment.set_data(part.message->SerializeAsString());
  fragment.mutable_data()->append(part.bytes);
  return envelope;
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
