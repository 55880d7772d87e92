// The labels from which a model without base_rate_bias derives its limits, in an export of cluster
// version 4. Release 622ba7d2 must read that export with the same fingerprint, and refuses unknown
// keys, so they are a comment of model.toml. See journal/bug-one-limit-disables-the-others.md.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "model/feed_limit.h"

namespace neurocut::model {

// The members of `balance` that the comment holds, or an empty balance if it has counted no label.
FeedBalance GetLabelHistory(const FeedBalance& balance);
// Whether the comment holds all of `balance`, which then has no keys and is in no fingerprint.
bool IsLabelHistory(const FeedBalance& balance);
std::string FormatLabelHistory(const FeedBalance& balance);
// Returns an empty balance without the comment. Fails with kInvalidArgument if it is malformed.
StatusOr<FeedBalance> ParseLabelHistory(std::string_view toml_text);

}  // namespace neurocut::model
