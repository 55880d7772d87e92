// The file of an exported network directory that lists the applied batches.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"
#include "model/settings.h"

namespace neurocut::model {

inline constexpr std::string_view kAppliedBatchTableFileName = "applied-batches.bin";

// `applied_batch_table` is a serialized wire::AppliedBatchTableSnapshot. Syncs the file, and
// returns the value for ModelSettings::initial_applied_batch_table_hash.
StatusOr<uint64_t> WriteAppliedBatchTableFile(const std::filesystem::path& directory,
                                              std::string_view applied_batch_table);

// Returns the `applied_batch_table` that was written, or an empty string if
// settings.initial_applied_batch_table_hash is absent. Fails with kDataLoss if the file has another
// hash.
StatusOr<std::string> ReadAppliedBatchTableFile(const std::filesystem::path& directory,
                                                const ModelSettings& settings);

}  // namespace neurocut::model
