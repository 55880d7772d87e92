// Drafting of a model file from the profile of a labelled file (docs/commands.md).
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "tools/inspect/column_profile.h"

namespace neurocut::tools {

struct ModelDraft {
  // A valid model file. Each column that is left out has a commented line with the reason.
  std::string toml_text;
  std::vector<std::string> warnings;
};

// Fails with kInvalidArgument if all labels are equal, if no column is usable, or if numbers seem
// to have decimal commas.
StatusOr<ModelDraft> DraftModel(const TableProfile& profile);

}  // namespace neurocut::tools
