#include "replication/row_reader.h"

#include <algorithm>
#include <memory>

namespace neurocut::replication {

void RowReader::HandleRead(NodeId router, wire::RowRead read, bool is_disk_stalled) {
  auto message = std::make_shared<wire::Envelope>();
  message->mutable_row_read_reply()->set_request_id(read.request_id());
  std::vector<runtime::SegmentKey> keys;
  for (const wire::BatchSlice& slice : read.slices()) {
    keys.push_back(runtime::GetSegmentKey(slice.segment()));
    message->mutable_row_read_reply()->add_slices();
  }
  if (is_disk_stalled) return environment_.Send(router, *message);
  log_.RunReadJob(
      keys,
      [this, message, read = std::move(read)](LogReplica::SegmentLoader load_segment) {
        ReadSlices(read, load_segment, *message->mutable_row_read_reply());
      },
      [this, message, router] { environment_.MulticastBulk({&router, 1}, message); });
}

void RowReader::ReadSlices(const wire::RowRead& read, LogReplica::SegmentLoader load_segment,
                           wire::RowReadReply& reply) {
  if (std::ranges::none_of(read.slices(), std::bind_front(&RowReader::IsDecoded, this))) {
    decoded_batch_.reset();
  }
  std::optional<wire::Segment> segment;  // The slices of one segment are consecutive.
  for (int index = 0; const wire::BatchSlice& slice : read.slices()) {
    wire::RowReadReply::Rows& output = *reply.mutable_slices(index++);
    if (IsDecoded(slice)) {
      output = EncodeDecodedSlice(slice);
      continue;
    }
    const runtime::SegmentKey key = runtime::GetSegmentKey(slice.segment());
    if (!segment || runtime::GetSegmentKey(*segment) != key) segment = load_segment(key);
    if (segment && std::cmp_less(slice.position(), segment->batches_size())) {
      output = ExtractSlice(segment->batches(slice.position()), slice);
    }
  }
}

bool RowReader::IsDecoded(const wire::BatchSlice& slice) const {
  return decoded_batch_ && decoded_batch_->segment == runtime::GetSegmentKey(slice.segment()) &&
         decoded_batch_->position == slice.position();
}

wire::RowReadReply::Rows RowReader::ExtractSlice(const wire::Batch& batch,
                                                 const wire::BatchSlice& slice) {
  if (model::RowBatch rows;
      slice.row_count() != batch.labels().size() &&
      rows.AppendEncoded(batch.rows(), input_neuron_count_).ok() &&
      rows.row_count() == batch.labels().size() &&
      (batch.weights().empty() || std::cmp_equal(batch.weights_size(), rows.row_count()))) {
    decoded_batch_ = {runtime::GetSegmentKey(slice.segment()),
                      slice.position(),
                      batch.labels(),
                      std::move(rows),
                      {batch.weights().begin(), batch.weights().end()}};
    return EncodeDecodedSlice(slice);
  }
  // The router reports a malformed batch.
  wire::RowReadReply::Rows output;
  output.set_rows(batch.rows());
  output.set_labels(batch.labels());
  *output.mutable_weights() = batch.weights();
  return output;
}

wire::RowReadReply::Rows RowReader::EncodeDecodedSlice(const wire::BatchSlice& slice) const {
  wire::RowReadReply::Rows output;
  if (uint64_t{slice.row_begin()} + slice.row_count() <= decoded_batch_->labels.size()) {
    output.set_rows(decoded_batch_->rows.CopyRows(slice.row_begin(), slice.row_count()).Encode());
    output.set_labels(decoded_batch_->labels.substr(slice.row_begin(), slice.row_count()));
    if (!decoded_batch_->weights.empty()) {
      const auto begin = decoded_batch_->weights.begin() + slice.row_begin();
      output.mutable_weights()->Assign(begin, begin + slice.row_count());
    }
  }
  return output;
}

}  // namespace neurocut::replication
