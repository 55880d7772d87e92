// Repairs the memory errors that checksums expose. Every read verifies its checksum, so such an
// error has reached no score and no step. Only the digests can show that there is no other error.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/thread_pool.h"
#include "engine/cell_store.h"
#include "engine/line_reader.h"

namespace neurocut::engine {

// Reading this many lines of an old version takes a few milliseconds.
inline constexpr size_t kMaxRepairedLineCount = 4096;

// The lines that do not match their checksums, ascending. Fails with kDataLoss if there are more
// than kMaxRepairedLineCount.
StatusOr<std::vector<LineIndex>> FindDamagedLines(const CellStore& store, ThreadPool& threads);

// The content of those lines on an intact replica. Fails with kInvalidArgument if `indices` cannot
// be a result of FindDamagedLines, and with kDataLoss if this replica is corrupt too.
StatusOr<std::string> CopyLines(const CellLineReader& reader, std::span<const LineIndex> indices);

// The same without a peer, if each line and its write count have a single bit error. Fails with
// kDataLoss otherwise. A lost write can resemble such an error, so the digests must confirm it.
StatusOr<std::string> CorrectLines(const CellStore& store, std::span<const LineIndex> indices);

// A delta derives a neuron's square sum from its output weight, which may end the preceding line.
// Returns `damaged_lines` and the lines that start with such a square sum, ascending.
std::vector<LineIndex> AddDependentLines(const CellStore& store,
                                         std::span<const LineIndex> damaged_lines);

// `copies` are those of `indices`. In each intact line, it restores all values but the first, so
// that the digests still expose an error in those.
void KeepIndependentValues(const CellStore& store, std::span<const LineIndex> indices,
                           std::string& copies);

// Overwrites the lines `indices` with `copies`, their result of CopyLines, and corrects single bit
// errors in the indices of `store`. Fails with kDataLoss if an index has any other error.
Status RepairStore(CellStore& store, std::span<const LineIndex> indices, std::string_view copies);

}  // namespace neurocut::engine
