#include "tools/bench/machine_id.h"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <fstream>
#include <memory>
#include <string_view>

#include "base/bytes.h"

namespace neurocut::tools {
namespace {

StatusOr<std::string> ReadFirstLine(const char* path) {
  std::ifstream file(path);
  std::string line;
  if (std::getline(file, line)) return line;
  return MakeError(StatusCode::kInternal, "cannot read {}", path);
}

// Independent of the interfaces' order; 0 if the kernel does not list them.
uint64_t HashIpAddresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return 0;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> interfaces(first, freeifaddrs);
  uint64_t hash = 0;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr) continue;
    const auto* bytes = reinterpret_cast<const char*>(entry->ifa_addr);
    const sa_family_t family = entry->ifa_addr->sa_family;
    if (family == AF_INET) hash += HashBytes(std::string_view(bytes, sizeof(sockaddr_in)));
    if (family == AF_INET6) hash += HashBytes(std::string_view(bytes, sizeof(sockaddr_in6)));
  }
  return hash;
}

}  // namespace

StatusOr<std::string> ReadMachineId() {
  ASSIGN_OR_RETURN(const std::string boot_id, ReadFirstLine("/proc/sys/kernel/random/boot_id"));
  ASSIGN_OR_RETURN(const std::string host_name, ReadFirstLine("/proc/sys/kernel/hostname"));
  return fmt::format("{}/{}/{:016x}", boot_id, host_name, HashIpAddresses());
}

}  // namespace neurocut::tools
