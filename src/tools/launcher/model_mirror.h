// The second copy of a local cluster's network directory. Checkpoints are differences from that
// directory, and after a resize or a restore it holds all earlier training, so one damaged file
// would otherwise lose the model. `model` is the installed model; a model file gets no mirror.
#pragma once

#include <filesystem>

#include "base/status.h"

namespace neurocut::tools {

// Copies `model`, which must be intact, to "<model>-mirror". Each file's name there ends with the
// hash of its content. Atomic and durable.
Status WriteModelMirror(const std::filesystem::path& model);

// Reads both copies, and replaces each damaged or missing file with its intact counterpart. A file
// that is damaged in both is left for its reader to report. If the mirror is missing or incomplete,
// writes it once `model` has passed the checks of the nodes in `nodes_directory`. Reports to
// standard error, also each failure: the cluster can run without its mirror.
void RepairModel(const std::filesystem::path& model, const std::filesystem::path& nodes_directory);

}  // namespace neurocut::tools
