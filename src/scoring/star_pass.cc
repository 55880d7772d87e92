#include "scoring/star_pass.h"

#include "dataflow/exchange.h"
#include "dataflow/parcel.h"
#include "dataflow/pass_call.h"

namespace neurocut::scoring {

StarPass::StarPass(uint64_t id, uint32_t partition_count, const std::shared_ptr<ScoringWork>& work,
                   replication::VersionSnapshot version)
    : id_(id),
      partition_count_(partition_count),
      work_(work),
      row_count_(work->row_count),
      version_(std::move(version)) {
  start_.set_rows(work->rows);
  dataflow::SetPassVersion(start_, *version_.record);
}

void StarPass::FillRequest(PartitionId partition, bool is_holder,
                           wire::StageRequest& request) const {
  request.set_pass_id(id_);
  request.set_stage_index(inputs_.size());
  const bool continues = is_holder && !inputs_.empty();
  if (!continues) *request.mutable_start() = start_;
  for (const auto& inputs : std::span(inputs_).last(continues ? 1 : inputs_.size())) {
    request.add_inputs(inputs.EncodePayload(partition));
  }
}

Status StarPass::AddResult(const wire::StageResult& result) {
  if (result.has_sum() ? activations_.has_value() : sum_.has_value()) {
    return absl::DataLossError("the servers of a pass answered with different stages");
  }
  if (result.has_sum()) return dataflow::AddArray(sum_ ? *sum_ : sum_.emplace(), result.sum());
  engine::ActivationMerger& merger =
      activations_ ? *activations_ : activations_.emplace(row_count_);
  bool is_valid = true;
  RETURN_IF_ERROR(dataflow::VisitParcels(
      result.activations(), partition_count_, [&](const dataflow::RoutedParcel& parcel) {
        is_valid = is_valid && merger.AddPayload(parcel.payload, parcel.destinations);
      }));
  return is_valid ? OkStatus() : absl::DataLossError("a server's activations are malformed");
}

void StarPass::FinishStage(const model::ModelSettings& settings) {
  if (activations_) {
    activations_->SortRecords();
    inputs_.push_back(*std::move(activations_));
    activations_.reset();
  } else if (const std::shared_ptr<ScoringWork> work = std::exchange(work_, {}).lock()) {
    work->version = version_;
    work->results = engine::DecodeScoringResult(settings, version_.record->output_bias(),
                                                row_count_, std::move(sum_).value_or(""));
  }
}

}  // namespace neurocut::scoring
