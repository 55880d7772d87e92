// Checks of the options against the topics, before any offset is consumed.
#pragma once

#include "tools/ingest/ingest_context.h"

namespace neurocut::tools::ingest {

// Fails if a topic is missing, if --skip-offsets names future offsets or those of another stream,
// if a topic's retention does not exceed the label delay, or if all sampled messages would be dead
// letters.
Status CheckTopics(IngestContext& context);

}  // namespace neurocut::tools::ingest
