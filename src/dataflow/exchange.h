// One partition's part in one collective operation, as a state machine without I/O.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "dataflow/route.h"

namespace neurocut::dataflow {

enum class ExchangeKind {
  kBroadcast,  // payloads[0] goes to every partition.
  kScatter,    // payloads[p] goes to partition p.
  kSum,        // Every partition gets the sum of all payloads[0]; see AddArray.
  kGroupSum,   // Each leader gets the sum of its group's payloads[0].
};

struct Parcel {
  PartitionId origin;
  std::string_view payload;
};

// Lets a broadcast leave out the records of a payload that a receiver does not need.
struct RecordFilter {
  // Replaces outputs[k] with the records i for which destinations[i] & filters[k] is not 0. Returns
  // false if the payload does not have destinations.size() records.
  using Splitter =
      std::function<bool(std::string_view payload, std::span<const uint64_t> destinations,
                         std::span<const uint64_t> filters, std::span<std::string> outputs)>;

  Splitter split_records = nullptr;
  // For each record of this partition's payload, bit p % 64 is set if partition p needs it. If this
  // is empty, every partition gets every record.
  std::vector<uint64_t> destinations;
};

// Adds two int64 arrays element by element, modulo 2^64. The shorter counts as padded with zeros.
Status AddArray(std::string& sum, std::string_view addend);

// Each hop sends exactly one frame to each of its receivers, even an empty one, so the frame count
// depends only on the route. Frames may arrive in any order, but only once.
class Exchange {
 public:
  using FrameSender = absl::FunctionRef<void(std::span<const PartitionId> receivers,
                                             uint32_t hop_index, std::string_view content)>;

  Exchange(const Route& route, PartitionId self, ExchangeKind kind,
           std::vector<std::string> payloads, const RecordFilter& filter = {});

  Status AddFrame(uint32_t hop_index, std::string content);
  // Sends the frames that have become ready. Returns whether the exchange is complete.
  StatusOr<bool> Advance(FrameSender send_frame);

  // The non-empty payloads for this partition, or the one sum. They point into this object.
  StatusOr<std::vector<Parcel>> GetParcels() const;

 private:
  bool is_sum() const { return kind_ == ExchangeKind::kSum || kind_ == ExchangeKind::kGroupSum; }
  Status SendHop(FrameSender send_frame);
  Status ScatterHop(FrameSender send_frame);
  Status FilterHop(FrameSender send_frame);

  Route route_;
  PartitionId self_;
  ExchangeKind kind_;
  RecordFilter::Splitter split_records_;
  std::vector<Hop> hops_;
  std::vector<std::vector<std::string>> received_frames_;  // One list for each hop.
  uint32_t hop_index_ = 0;
  bool has_sent_hop_ = false;
  std::string content_;  // A sum, or a sequence of parcels.
};

}  // namespace neurocut::dataflow
