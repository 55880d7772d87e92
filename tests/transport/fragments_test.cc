#include "transport/fragments.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace neurocut::transport {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

void FillRandomFields(Message& message, Random& random, int depth = 0) {
  const auto& reflection = *message.GetReflection();
  const int field_count = depth < 5 ? message.GetDescriptor()->field_count() : 0;
  for (int count = random.DrawBelow(field_count + 1); count > 0; --count) {
    const FieldDescriptor* field = message.GetDescriptor()->field(random.DrawBelow(field_count));
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      FillRandomFields(field->is_repeated() ? *reflection.AddMessage(&message, field)
                                            : *reflection.MutableMessage(&message, field),
                       random, depth + 1);
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      std::string text(random.DrawBelow(20), '\0');
      for (char& character : text) character = static_cast<char>(random.DrawBelow(128));
      field->is_repeated() ? reflection.AddString(&message, field, text)
                           : reflection.SetString(&message, field, text);
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT32) {
      const uint32_t value = random.DrawBelow(3);
      field->is_repeated() ? reflection.AddUInt32(&message, field, value)
                           : reflection.SetUInt32(&message, field, value);
    }
  }
}

void SplitMessage(const wire::Envelope& message, size_t max_data_bytes, auto on_fragment) {
  const MessageSplitter splitter(message, max_data_bytes);
  for (size_t index = 0; index < splitter.fragment_count(); ++index) {
    on_fragment(splitter.MakeFragment(index));
  }
}

TEST(FragmentsTest, RandomMessagesOfEveryTypeRoundTrip) {
  Random random(1);
  MessageAssembler assembler;
  for (int round = 0; round < 1000; ++round) {
    wire::Envelope message;
    FillRandomFields(message, random);
    std::optional<wire::Envelope> assembled;
    SplitMessage(message, 1 + random.DrawBelow(30), [&](const wire::Envelope& envelope) {
      EXPECT_FALSE(assembled.has_value());
      assembled = assembler.AddFragment(envelope.fragment()).value();
    });
    ASSERT_EQ(assembled.value().SerializeAsString(), message.SerializeAsString());
  }
}

TEST(FragmentsTest, MessageAboveProtobufLimitRoundTrips) {
  wire::Envelope message;
  std::string& gradients = *message.mutable_shard_gradients()->mutable_gradients();
  gradients.resize((size_t{1} << 31) + 1, 'x');
  gradients.back() = 'y';
  MessageAssembler assembler;
  std::optional<wire::Envelope> assembled;
  SplitMessage(message, 1 << 20, [&](const wire::Envelope& envelope) {
    EXPECT_LE(envelope.fragment().data().size(), 1 << 20);
    assembled = assembler.AddFragment(envelope.fragment()).value();
  });
  EXPECT_TRUE(assembled.value().shard_gradients().gradients() == gradients);
}

TEST(FragmentsTest, RefusesInvalidFragments) {
  const auto add_fragment = [](int field_number, uint64_t field_size) {
    wire::Fragment fragment;
    fragment.add_path()->set_field_number(field_number);
    fragment.set_field_size(field_size);
    fragment.set_data("\xff\xff");
    return MessageAssembler().AddFragment(fragment).status().code();
  };
  EXPECT_EQ(add_fragment(wire::Envelope::kPaddingFieldNumber, 2), StatusCode::kOk);
  EXPECT_EQ(add_fragment(wire::Envelope::kPaddingFieldNumber, 1), StatusCode::kDataLoss);
  EXPECT_EQ(add_fragment(wire::Envelope::kPaddingFieldNumber, UINT64_MAX), StatusCode::kDataLoss);
  EXPECT_EQ(add_fragment(wire::Envelope::kPrepareFieldNumber, 0), StatusCode::kDataLoss);
  EXPECT_EQ(add_fragment(9999, 2), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace neurocut::transport
