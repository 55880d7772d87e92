// The file of an exported network directory that lists the applied batches.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"
#include "model/settings.h"

namespace neurocut {

inline constexpr std::string_view kLedgerFileName = "applied-batches.bin";

// `ledger` is a serialized wire::LedgerSnapshot. Syncs the file, and returns the value for
// ModelSettings::initial_ledger_hash.
StatusOr<uint64_t> WriteLedgerFile(const std::filesystem::path& directory, std::string_view ledger);

// Returns the `ledger` that was written, or an empty string if settings.initial_ledger_hash is
// absent. Fails with kDataLoss if the file has another hash.
StatusOr<std::string> ReadLedgerFile(const std::filesystem::path& directory,
                                     const ModelSettings& settings);

}  // namespace neurocut
