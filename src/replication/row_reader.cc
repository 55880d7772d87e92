#include "replication/row_reader.h"

#include <algorithm>

#include "model/rows.h"

namespace neurocut::replication {
namespace {

// Leaves `output` empty if the segment has no such rows. A whole batch is moved out of `segment`.
void ExtractSlice(wire::Segment& segment, const wire::BatchSlice& slice,
                  uint32_t input_neuron_count, wire::RowReadReply::Rows& output) {
  if (std::cmp_greater_equal(slice.position(), segment.batches_size())) return;
  wire::Batch& batch = *segment.mutable_batches(slice.position());
  if (uint64_t{slice.row_begin()} + slice.row_count() > batch.labels().size()) return;
  output.set_labels(batch.labels().substr(slice.row_begin(), slice.row_count()));
  model::RowBatch rows;
  // The router reports a malformed batch.
  if (slice.row_count() == batch.labels().size() ||
      !rows.AppendEncoded(batch.rows(), input_neuron_count).ok() ||
      rows.row_count() != batch.labels().size()) {
    output.set_rows(std::move(*batch.mutable_rows()));
  } else {
    output.set_rows(rows.CopyRows(slice.row_begin(), slice.row_count()).Encode());
  }
}

}  // namespace

void ServeRowRead(runtime::Environment& environment, LogReplica& log, uint32_t input_neuron_count,
                  NodeId router, wire::RowRead read) {
  std::vector<runtime::SegmentKey> keys;
  for (const wire::BatchSlice& slice : read.slices()) {
    const runtime::SegmentKey key = runtime::GetSegmentKey(slice.segment());
    if (std::ranges::count(keys, key) == 0) keys.push_back(key);
  }
  log.ReadSegments(keys, [&environment, input_neuron_count, router,
                          read = std::move(read)](std::vector<wire::Segment> segments) {
    wire::Envelope message;
    wire::RowReadReply& reply = *message.mutable_row_read_reply();
    reply.set_request_id(read.request_id());
    for (const wire::BatchSlice& slice : read.slices()) {
      wire::RowReadReply::Rows& output = *reply.add_slices();
      const auto segment = std::ranges::find(segments, runtime::GetSegmentKey(slice.segment()),
                                             runtime::GetSegmentKey<wire::Segment>);
      if (segment != segments.end()) ExtractSlice(*segment, slice, input_neuron_count, output);
    }
    environment.Send(router, message);
  });
}

}  // namespace neurocut::replication
