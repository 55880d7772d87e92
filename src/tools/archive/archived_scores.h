// What `neurocut score --archive` does.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "reference/reference.h"
#include "tools/archive/archive.h"
#include "tools/tables/table_reader.h"

namespace neurocut::tools {

// The reference at one version of an archive. Not thread-safe.
class ArchivedVersion {
 public:
  // Replays the steps since the nearest snapshot, and compares the result with the committed
  // digest. Fails with kNotFound, naming the archive's versions, if it cannot reproduce `version`.
  static StatusOr<std::unique_ptr<ArchivedVersion>> Replay(const Archive& archive,
                                                           uint64_t version);

  explicit ArchivedVersion(std::unique_ptr<model::Network> snapshot)
      : network_(std::move(snapshot)) {}

  // Those of the snapshot, with the fields of the version.
  const model::ModelSettings& settings() const { return settings_; }
  reference::Reference& reference() { return reference_; }

 private:
  // Returns the digest that the cluster committed for the plan's last version.
  StatusOr<model::Digest> ApplySteps(const Archive& archive, const ReplayPlan& plan,
                                     float initial_output_bias_rate);
  Status ApplyStep(const archive::Step& step, float initial_output_bias_rate);

  const std::unique_ptr<model::Network> network_;
  model::ModelSettings settings_ = network_->settings();
  ThreadPool thread_pool_{CountAvailableCores()};
  reference::Reference reference_{*network_, thread_pool_};
  bool has_used_first_arithmetic_ = false;
};

struct ExplainedScore {
  std::vector<std::string> ids;  // As in TableRow.
  float logit = 0;
  // For each field, `logit` less the logit of the row without that field. NaN if that row is over
  // the work limit.
  std::vector<float> contributions;
};

// Streams the file. If a row is invalid, all rows before it are scored.
Status ExplainFile(ArchivedVersion& version, const std::string& path, const TableOptions& table,
                   const NoteHandler& on_note,
                   const std::function<Status(std::span<const ExplainedScore>)>& on_scores);

}  // namespace neurocut::tools
