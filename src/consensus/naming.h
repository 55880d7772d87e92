// Names and encodings that all controllers, and a controller's later runs, must agree on.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/random.h"
#include "base/status.h"

namespace neurocut::consensus {

// The only Host that etcd's client port accepts without TLS. No URL's host can contain '%', so no
// web page can send it. etcd's CORS option is not enough, because it does not stop a simple POST.
inline constexpr std::string_view kEtcdHostField = "neurocut%controller";

inline std::string GetMemberName(uint32_t controller_index) {
  return fmt::format("controller-{}", controller_index);
}

// A request that reaches a member of another generation therefore cannot change its register.
inline std::string GetRegisterKey(uint64_t generation_number) {
  return fmt::format("register/{}", generation_number);
}

inline uint64_t GetEtcdClusterId(std::string_view cluster_id, uint64_t generation_number) {
  return HashBytes(cluster_id, generation_number);
}

// The member id of an initial voter.
inline uint64_t GetFounderId(uint64_t generation_number, uint32_t controller_index) {
  return CombineHashes(generation_number, controller_index);
}

// etcd's database has no checksums, so every stored value carries one, as does the state file.
inline std::string AppendChecksum(std::string bytes) {
  AppendValue(bytes, HashBytes(bytes));
  return bytes;
}

inline StatusOr<std::string> StripChecksum(std::string_view bytes) {
  ByteReader reader(bytes);
  const std::string_view content = reader.ReadBytes(bytes.size() - sizeof(uint64_t));
  if (reader.ReadValue<uint64_t>() != HashBytes(content) || !reader.ok()) {
    return absl::DataLossError("checksum mismatch");
  }
  return std::string(content);
}

}  // namespace neurocut::consensus
