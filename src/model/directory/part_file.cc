#include "model/directory/part_file.h"

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>

namespace neurocut::model {
namespace {

namespace fs = std::filesystem;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
constexpr uint64_t kElementBytes = 4;
constexpr uint64_t kMaxHeaderBytes = 1 << 20;
constexpr uint64_t kChunkElementCount = 1 << 16;

struct TensorType {
  std::string_view name;
  std::string_view dtype;
};

// In the order of the fields of NeuronRecord, and then of Edge.
constexpr std::array<TensorType, PartLayout::kTensorCount> kTensors = {{
    {"neuron_id", "U32"},
    {"neuron_bias", "F32"},
    {"neuron_output_weight", "F32"},
    {"neuron_output_square_sum", "F32"},
    {"connection_source", "U32"},
    {"connection_target", "U32"},
    {"connection_weight", "F32"},
}};
constexpr size_t kFirstNeuronTensor = 0;
constexpr size_t kSquareSumTensor = 3;
constexpr size_t kFirstConnectionTensor = 4;

template <typename Record>
using RecordFields = std::array<uint32_t, sizeof(Record) / kElementBytes>;

template <typename Record>
Status ReadRecords(const RandomAccessFile& file, const PartLayout& layout, size_t first_tensor,
                   uint64_t begin, uint64_t end, std::vector<Record>& records) {
  constexpr size_t kFieldCount = std::tuple_size_v<RecordFields<Record>>;
  std::vector<uint32_t> columns(std::min(end - begin, kChunkElementCount) * kFieldCount);
  for (; begin < end; begin += kChunkElementCount) {
    const uint64_t count = std::min(end - begin, kChunkElementCount);
    for (size_t field = 0; field < kFieldCount; ++field) {
      const std::span column = std::span(columns).subspan(field * count, count);
      if (const auto offset = layout.tensor_offsets[first_tensor + field]) {
        RETURN_IF_ERROR(file.ReadArray(*offset + begin * kElementBytes, column));
      } else {
        std::ranges::fill(column, 0);
      }
    }
    const size_t first_index = records.size();
    records.resize(first_index + count);
    for (size_t index = 0; index < count; ++index) {
      auto* record = reinterpret_cast<char*>(&records[first_index + index]);
      for (size_t field = 0; field < kFieldCount; ++field) {
        std::memcpy(record + field * kElementBytes, &columns[field * count + index], kElementBytes);
      }
    }
  }
  return OkStatus();
}

template <typename Record>
Status WriteRecords(const RandomAccessFile& file, const PartLayout& layout, size_t first_tensor,
                    std::span<const Record> records, uint64_t& written_count) {
  std::vector<uint32_t> column;
  while (!records.empty()) {
    column.resize(std::min(records.size(), kChunkElementCount));
    for (size_t field = 0; field < std::tuple_size_v<RecordFields<Record>>; ++field) {
      for (size_t index = 0; index < column.size(); ++index) {
        const auto* record = reinterpret_cast<const char*>(&records[index]);
        std::memcpy(&column[index], record + field * kElementBytes, kElementBytes);
      }
      RETURN_IF_ERROR(file.WriteBytes(
          *layout.tensor_offsets[first_tensor + field] + written_count * kElementBytes,
          ViewBytes(column)));
    }
    written_count += column.size();
    records = records.subspan(column.size());
  }
  return OkStatus();
}

using ByteRange = std::pair<uint64_t, uint64_t>;

// The format requires that each byte after the header belongs to exactly one tensor.
Status CheckCoverage(std::vector<ByteRange> ranges, uint64_t data_size) {
  std::ranges::sort(ranges);
  ranges.emplace_back(data_size, data_size);
  uint64_t covered_size = 0;
  for (const auto& [begin, end] : ranges) {
    if (begin < covered_size) return MakeError(kInvalid, "tensors overlap at offset {}", begin);
    if (begin > covered_size) {
      return MakeError(kInvalid, "the {} bytes at offset {} belong to no tensor",
                       begin - covered_size, covered_size);
    }
    covered_size = end;
  }
  return OkStatus();
}

// May throw nlohmann::json::exception.
StatusOr<PartLayout> ParseHeader(const std::string& text, uint64_t file_size) {
  const uint64_t data_offset = sizeof(uint64_t) + text.size();
  PartLayout layout;
  std::array<uint64_t, kTensors.size()> lengths{};
  std::vector<ByteRange> ranges;
  // Never copy a part of it: unlike parsing, a copy recurses for each level of nesting.
  const nlohmann::json header = nlohmann::json::parse(text);
  for (const auto& [name, tensor] : header.get_ref<const nlohmann::json::object_t&>()) {
    if (name == "__metadata__") {
      const auto is_string = [](const nlohmann::json& value) { return value.is_string(); };
      if (tensor.is_null() ||
          (tensor.is_object() && std::all_of(tensor.begin(), tensor.end(), is_string))) {
        continue;
      }
      return MakeError(kInvalid, "__metadata__ is not a map of strings");
    }
    const auto* type = std::ranges::find(kTensors, name, &TensorType::name);
    if (type == kTensors.end()) return MakeError(kInvalid, "unknown tensor {}", name);
    if (const auto dtype = tensor.at("dtype").get<std::string>(); dtype != type->dtype) {
      return MakeError(kInvalid, "tensor {} has dtype {}; expected {}", name, dtype, type->dtype);
    }
    const auto shape = tensor.at("shape").get<std::vector<uint64_t>>();
    if (shape.size() != 1) {
      return MakeError(kInvalid, "tensor {} has {} dimensions; expected 1", name, shape.size());
    }
    const auto [begin, end] = tensor.at("data_offsets").get<std::array<uint64_t, 2>>();
    if (begin > end || (end - begin) % kElementBytes != 0 ||
        (end - begin) / kElementBytes != shape[0]) {
      return MakeError(kInvalid, "the data_offsets of tensor {} do not match its shape", name);
    }
    if (end > file_size - data_offset) {
      return MakeError(StatusCode::kDataLoss, "the file is truncated inside tensor {}", name);
    }
    layout.tensor_offsets[type - kTensors.begin()] = data_offset + begin;
    lengths[type - kTensors.begin()] = shape[0];
    ranges.emplace_back(begin, end);
  }
  for (size_t index = 0; index < kTensors.size(); ++index) {
    if (index == kSquareSumTensor && !layout.tensor_offsets[index]) continue;
    const size_t first = index < kFirstConnectionTensor ? 0 : kFirstConnectionTensor;
    if (lengths[index] == lengths[first]) continue;
    return MakeError(kInvalid, "tensor {} has {} elements, but tensor {} has {}",
                     kTensors[index].name, lengths[index], kTensors[first].name, lengths[first]);
  }
  RETURN_IF_ERROR(CheckCoverage(std::move(ranges), file_size - data_offset));
  layout.neuron_count = lengths[kFirstNeuronTensor];
  layout.connection_count = lengths[kFirstConnectionTensor];
  return layout;
}

}  // namespace

fs::path GetPartPath(const fs::path& directory, size_t part_index) {
  return directory / fmt::format("part-{:05}.safetensors", part_index);
}

StatusOr<std::vector<fs::path>> ListPartPaths(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with("part-") && name.ends_with(".safetensors")) paths.push_back(entry->path());
  }
  if (error) {
    return MakeError(StatusCode::kNotFound, "cannot list {}: {}", directory.string(),
                     error.message());
  }
  std::ranges::sort(paths);
  return paths;
}

StatusOr<PartReader> PartReader::Open(const fs::path& path) {
  ASSIGN_OR_RETURN(RandomAccessFile file, RandomAccessFile::OpenForReading(path));
  ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  uint64_t header_size = 0;
  RETURN_IF_ERROR(file.ReadArray(0, std::span(&header_size, 1)));
  if (header_size > kMaxHeaderBytes) {
    return MakeError(kInvalid, "{} is not a safetensors file with a header of at most {} bytes",
                     file.name(), kMaxHeaderBytes);
  }
  std::string header(header_size, '\0');
  RETURN_IF_ERROR(file.ReadArray(sizeof(header_size), std::span(header)));
  try {
    const StatusOr<PartLayout> layout = ParseHeader(header, file_size);
    if (!layout.ok()) return AddContext(layout.status(), file.name());
    return PartReader(std::move(file), *layout);
  } catch (const nlohmann::json::exception& error) {
    return MakeError(kInvalid, "{}: invalid safetensors header: {}", path.string(), error.what());
  }
}

Status PartReader::ReadNeurons(uint64_t begin, uint64_t end,
                               std::vector<NeuronRecord>& neurons) const {
  return ReadRecords(file_, layout_, kFirstNeuronTensor, begin, end, neurons);
}

Status PartReader::ReadEdges(uint64_t begin, uint64_t end, std::vector<Edge>& edges) const {
  return ReadRecords(file_, layout_, kFirstConnectionTensor, begin, end, edges);
}

Status PartReader::VisitChunks(
    absl::FunctionRef<Status(std::span<const NeuronRecord>)> visit_neurons,
    absl::FunctionRef<Status(std::span<const Edge>)> visit_edges) const {
  std::vector<NeuronRecord> neurons;
  for (uint64_t begin = 0; begin < neuron_count(); begin += kChunkElementCount) {
    neurons.clear();
    RETURN_IF_ERROR(
        ReadNeurons(begin, std::min(begin + kChunkElementCount, neuron_count()), neurons));
    RETURN_IF_ERROR(AddContext(visit_neurons(neurons), name()));
  }
  std::vector<Edge> edges;
  for (uint64_t begin = 0; begin < connection_count(); begin += kChunkElementCount) {
    edges.clear();
    RETURN_IF_ERROR(
        ReadEdges(begin, std::min(begin + kChunkElementCount, connection_count()), edges));
    RETURN_IF_ERROR(AddContext(visit_edges(edges), name()));
  }
  return OkStatus();
}

StatusOr<PartWriter> PartWriter::Create(const fs::path& path, uint64_t neuron_count,
                                        uint64_t connection_count) {
  PartLayout layout{.neuron_count = neuron_count, .connection_count = connection_count};
  nlohmann::ordered_json tensors;
  uint64_t offset = 0;
  for (size_t index = 0; index < kTensors.size(); ++index) {
    const uint64_t length = index < kFirstConnectionTensor ? neuron_count : connection_count;
    layout.tensor_offsets[index] = offset;
    tensors[std::string(kTensors[index].name)] = {
        {"dtype", kTensors[index].dtype},
        {"shape", std::array{length}},
        {"data_offsets", std::array{offset, offset + length * kElementBytes}}};
    offset += length * kElementBytes;
  }
  std::string json = tensors.dump();
  json.resize((json.size() + 7) / 8 * 8, ' ');  // Aligns the tensors.
  std::string header;
  AppendValue(header, uint64_t{json.size()});
  header += json;
  for (auto& tensor_offset : layout.tensor_offsets) *tensor_offset += header.size();
  ASSIGN_OR_RETURN(RandomAccessFile file, RandomAccessFile::Create(path));
  RETURN_IF_ERROR(file.WriteBytes(0, header));
  return PartWriter(std::move(file), layout);
}

Status PartWriter::AppendNeurons(std::span<const NeuronRecord> neurons) {
  return WriteRecords(file_, layout_, kFirstNeuronTensor, neurons, written_neuron_count_);
}

Status PartWriter::AppendEdges(std::span<const Edge> edges) {
  return WriteRecords(file_, layout_, kFirstConnectionTensor, edges, written_connection_count_);
}

Status PartWriter::Finish() {
  if (written_neuron_count_ != layout_.neuron_count ||
      written_connection_count_ != layout_.connection_count) {
    return MakeError(StatusCode::kInternal,
                     "{} got {} neurons and {} connections; expected {} and {}", file_.name(),
                     written_neuron_count_, written_connection_count_, layout_.neuron_count,
                     layout_.connection_count);
  }
  return file_.Sync();
}

}  // namespace neurocut::model
