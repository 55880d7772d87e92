// The JSON form of row keys and their tags: 16 lower-case hexadecimal digits for each.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "runtime/gateway_service.h"

namespace neurocut::api {

std::string FormatHexIntegers(std::span<const uint64_t> integers);
// Errors name `key`. Fails with kOutOfRange for more than `max_count` integers.
StatusOr<std::vector<uint64_t>> ParseHexIntegers(std::string_view text, std::string_view key,
                                                 size_t max_count);

// Parses the body of POST /v1/row-keys. Only the capacity of `body` changes.
StatusOr<runtime::RowKeyQuery> ParseRowKeyQuery(std::string& body);

}  // namespace neurocut::api
