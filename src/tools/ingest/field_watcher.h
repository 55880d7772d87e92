#pragma once

#include "base/time.h"
#include "tools/client/model_description.h"
#include "tools/ingest/ingest_context.h"

namespace neurocut::tools::ingest {

// Gives the parsers the fields that are added to the model while `ingest` runs. Not thread-safe.
class FieldWatcher {
 public:
  // The reference arguments must outlive this object. The parsers have the fields of `model`.
  FieldWatcher(IngestContext& context, BlockingClient& client, const ModelDescription& model)
      : context_(context), client_(client), added_count_(model.features->added.size()) {}

  // Asks the cluster about once a second.
  // Fails if a new field has the name of the label or the weight.
  Status UpdateFields(TimePoint now);

 private:
  IngestContext& context_;
  BlockingClient& client_;
  size_t added_count_;
  TimePoint next_query_time_ = kDistantPast;
};

}  // namespace neurocut::tools::ingest
