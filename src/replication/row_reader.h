#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/rows.h"
#include "replication/log_replica.h"

namespace neurocut::replication {

// Answers routers' reads of training rows with those that the log has on its disk.
class RowReader {
 public:
  // The reference arguments must outlive this object.
  RowReader(runtime::Environment& environment, LogReplica& log, uint32_t input_neuron_count)
      : environment_(environment), log_(log), input_neuron_count_(input_neuron_count) {}

  // A controller whose reads hang still answers pings, so only a refusal sends the router
  // elsewhere.
  void HandleRead(NodeId router, wire::RowRead read, bool is_disk_stalled);

 private:
  struct DecodedBatch {
    runtime::SegmentKey segment;
    uint32_t position = 0;
    std::string labels;
    model::RowBatch rows;
    std::vector<float> weights;  // None, or one for each row.
  };

  // These run in disk jobs, so that decoding a large batch delays no version read.
  void ReadSlices(const wire::RowRead& read, LogReplica::SegmentLoader load_segment,
                  wire::RowReadReply& reply);
  bool IsDecoded(const wire::BatchSlice& slice) const;
  // The result is empty if the batch has no such rows.
  wire::RowReadReply::Rows ExtractSlice(const wire::Batch& batch, const wire::BatchSlice& slice);
  wire::RowReadReply::Rows EncodeDecodedSlice(const wire::BatchSlice& slice) const;

  runtime::Environment& environment_;
  LogReplica& log_;
  const uint32_t input_neuron_count_;
  // The last split batch, which each of its passes would otherwise read and decode whole. Used by
  // disk jobs only.
  std::optional<DecodedBatch> decoded_batch_;
};

}  // namespace neurocut::replication
