#pragma once

#include <string>

#include "tools/client/model_description.h"
#include "tools/ingest/ingest_context.h"

namespace neurocut::tools::ingest {

// Gives the parsers the fields that are added to the model while `ingest` runs. Not thread-safe.
class FieldWatcher {
 public:
  // The reference arguments must outlive this object. The parsers have the fields of `model`.
  FieldWatcher(IngestContext& context, BlockingClient& client, const ModelDescription& model)
      : context_(context), client_(client), added_count_(model.features->added.size()) {}

  // Asks the cluster, and returns whether it has added a field. Otherwise the parsers have had
  // every field that was added before this call. Fails for good if a new field has the name of the
  // weight.
  StatusOr<bool> UpdateFields();

 private:
  IngestContext& context_;
  BlockingClient& client_;
  size_t added_count_;
  std::string model_reply_;  // The last one that confirmed the parsers' fields.
};

}  // namespace neurocut::tools::ingest
