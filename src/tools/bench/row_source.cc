#include "tools/bench/row_source.h"

#include <fmt/format.h>

#include <charconv>
#include <vector>

#include "tools/history/history.h"

namespace neurocut::tools {
namespace {

class GeneratedRows final : public RowSource {
 public:
  explicit GeneratedRows(TrafficGenerator generator) : generator_(std::move(generator)) {}

  void AppendJson(TrafficStream stream, uint64_t row_index, std::string& json) const override {
    generator_.AppendJson(stream, row_index, json);
  }

  bool AppendLabelledJson(TrafficStream stream, uint64_t row_index,
                          std::string& json) const override {
    return generator_.AppendLabelledJson(stream, row_index, json);
  }

 private:
  TrafficGenerator generator_;
};

class FileRows final : public RowSource {
 public:
  FileRows(std::vector<std::string> transactions, const history::FileTraffic& file)
      : transactions_(std::move(transactions)),
        labels_(file.labels()),
        weights_(file.weights().begin(), file.weights().end()) {}

  void AppendJson(TrafficStream stream, uint64_t row_index, std::string& json) const override {
    AppendLabelledJson(stream, row_index, json);
  }

  bool AppendLabelledJson(TrafficStream stream, uint64_t row_index,
                          std::string& json) const override {
    const uint64_t index = GetFileRowIndex(stream.id, row_index, transactions_.size());
    json += transactions_[index];
    return labels_[index] != 0;
  }

  void AppendWeights(TrafficStream stream, uint64_t first_row, uint32_t row_count,
                     std::string& json) const override {
    if (weights_.empty()) return;
    json += R"(,"weights":[)";
    for (uint32_t offset = 0; offset < row_count; ++offset) {
      json +=
          fmt::to_string(weights_[GetFileRowIndex(stream.id, first_row + offset, weights_.size())]);
      json += offset + 1 < row_count ? ',' : ']';
    }
  }

 private:
  std::vector<std::string> transactions_;
  std::string labels_;
  std::vector<float> weights_;
};

StatusOr<model::RowBatch> EncodeRow(const model::FeatureEncoder& encoder, const TableRow& row) {
  model::PartialRow partial_row;
  for (const model::Field& field : encoder.fields()) {
    const std::string& text = row.values[field.index];
    if (text.empty()) continue;
    if (field.is_numeric) {
      double value = 0;
      NEUROCUT_CHECK(std::from_chars(text.data(), text.data() + text.size(), value).ec ==
                     std::errc());
      encoder.AddNumber(field, value, partial_row);
    } else if (const Status status = encoder.AddText(field, text, partial_row); !status.ok()) {
      return AddContext(status, fmt::format("line {}: field \"{}\"", row.line_number, field.name));
    }
  }
  model::RowBatch encoded;
  encoder.FinishRow(partial_row, encoded);
  return encoded;
}

}  // namespace

std::unique_ptr<RowSource> CreateGeneratedRows(const model::FeatureSettings& features,
                                               uint32_t input_count, uint64_t seed,
                                               history::History& history) {
  history.mutable_generated()->set_traffic_version(kTrafficVersion);
  history.mutable_generated()->set_seed(seed);
  return std::make_unique<GeneratedRows>(TrafficGenerator(features, input_count, seed));
}

StatusOr<std::unique_ptr<RowSource>> LoadFileRows(TableReader& table,
                                                  const model::FeatureSettings& features,
                                                  uint32_t input_count, history::History& history) {
  constexpr size_t kMaxEncodedSize = 1 << 30;  // Half of the size limit of a history.
  const model::FeatureEncoder encoder(features, input_count);
  const TransactionWriter writer(features);
  history::FileTraffic& file = *history.mutable_file();
  std::vector<std::string> transactions;
  for (TableRow row;;) {
    ASSIGN_OR_RETURN(const bool has_row, table.ReadRow(row));
    if (!has_row) break;
    writer.AppendTransaction(row, transactions.emplace_back());
    ASSIGN_OR_RETURN(const model::RowBatch encoded, EncodeRow(encoder, row));
    file.mutable_encoded_rows()->append(encoded.Encode());
    file.mutable_labels()->push_back(row.label ? 1 : 0);
    file.add_weights(row.weight);
    if (file.encoded_rows().size() > kMaxEncodedSize) {
      return MakeError(StatusCode::kOutOfRange,
                       "line {}: the encoded rows exceed {} bytes; use a part of the file",
                       row.line_number, kMaxEncodedSize);
    }
  }
  if (transactions.empty()) return MakeError(StatusCode::kInvalidArgument, "the file has no rows");
  if (std::ranges::count(file.weights(), 1.0F) == file.weights_size()) file.clear_weights();
  return std::make_unique<FileRows>(std::move(transactions), file);
}

}  // namespace neurocut::tools
