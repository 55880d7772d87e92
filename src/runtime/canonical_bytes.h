#pragma once

#include <google/protobuf/message.h>

#include <string>

namespace neurocut::runtime {

// Returns the bytes that the author of `message` serialized, also if that release knew other
// fields. Protobuf writes known fields by ascending number and appends the unknown ones. This sorts
// them back, at every depth.
std::string SerializeCanonically(const google::protobuf::Message& message);

}  // namespace neurocut::runtime
