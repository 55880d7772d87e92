// The revocation of certificates by serial number. Thread-safe.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::transport {

// Returns the serial number of the PEM certificate at `path`, in upper-case hexadecimal digits.
StatusOr<std::string> ReadSerialNumber(const std::filesystem::path& path);

// True for 1 to 40 upper-case hexadecimal digits.
bool IsSerialNumber(std::string_view text);

// Returns an X.509 revocation list in DER format. Equal arguments give equal bytes. Its signature
// proves nothing, so it suits only a reader that trusts the local file, as etcd does.
StatusOr<std::string> FormatRevocationList(std::span<const std::string> serial_numbers);

}  // namespace neurocut::transport
