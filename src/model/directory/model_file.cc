#include "model/directory/model_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <numeric>
#include <span>

#include "base/bytes.h"
#include "base/files.h"
#include "model/feature_settings.h"
#include "model/global_parameters.h"
#include "model/label_history.h"
#include "model/settings_checks.h"
#include "model/settings_reader.h"
#include "model/source_layers.h"
#include "model/toml_string.h"

namespace neurocut::model {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
constexpr int64_t kContentsFormat = 2;  // Format 1 has no settings_checksum.
constexpr int64_t kMaxInteger = std::numeric_limits<int64_t>::max();

StatusOr<Digest> ParseDigest(std::string_view key, std::string_view text) {
  Digest digest = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), digest, 16);
  if (error == std::errc() && end == text.end()) return digest;
  return MakeError(kInvalid, "{} must be up to 16 hexadecimal digits", key);
}

StatusOr<std::vector<LayerSettings>> ReadLayers(TomlReader& reader) {
  const auto sizes = reader.ReadNumbers("network.layer_sizes", 1, kMaxNeuronCount);
  if (!sizes && reader.HasKey("network.layer_sizes")) return reader.Finish();
  if (!sizes) return MakeError(kInvalid, "network.layer_sizes is missing");
  RETURN_IF_ERROR(
      CheckRange("the length of network.layer_sizes", sizes->size(), 1, kMaxLayerCount));
  RETURN_IF_ERROR(CheckRange("the sum of network.layer_sizes",
                             std::reduce(sizes->begin(), sizes->end()), 1, kMaxNeuronCount));
  const auto thresholds =
      reader.ReadRepeatedNumber("network.thresholds", sizes->size(), 0, kMaxParameter)
          .value_or(std::vector(sizes->size(), 0.0));
  std::vector<LayerSettings> layers;
  for (const double size : *sizes) {
    if (size != std::floor(size)) return MakeError(kInvalid, "network.layer_sizes has a fraction");
    const NeuronId begin = layers.empty() ? 0 : layers.back().end;
    layers.push_back({.begin = begin,
                      .end = begin + static_cast<NeuronId>(size),
                      .initial_threshold = static_cast<float>(thresholds[layers.size()])});
  }
  return layers;
}

Status SetConnectedLayers(std::span<const double> pairs, ModelSettings& settings) {
  ClearSourceLayers(settings);
  for (; !pairs.empty(); pairs = pairs.subspan(2)) {
    if (pairs.size() < 2 || pairs[0] + 1 > pairs[1]) {
      return MakeError(kInvalid,
                       "contents.connected_layers must have pairs of a layer and a later one; "
                       "delete the [contents] table");
    }
    AddSourceLayer(static_cast<uint32_t>(pairs[0]), static_cast<uint32_t>(pairs[1]), settings);
  }
  return OkStatus();
}

StatusOr<DirectoryContents> ReadContents(TomlReader& reader, ModelSettings& settings) {
  const std::span<LayerSettings> layers = settings.layers;
  const auto format = reader.ReadInteger("contents.format", 0, kMaxInteger);
  if (format && (*format == 0 || *format > kContentsFormat)) {
    return MakeError(kInvalid, "contents.format is {}; this release reads formats 1 to {}", *format,
                     kContentsFormat);
  }
  const auto connection_count = reader.ReadInteger("contents.connections", 0, kMaxInteger);
  const auto digests = reader.ReadStrings("contents.part_digests");
  const auto sink_layers = reader.ReadNumbers("contents.sink_layers", 0, layers.size() - 1);
  const auto connected_layers =
      reader.ReadNumbers("contents.connected_layers", 0, layers.size() - 1);
  const auto partition_count = reader.ReadInteger("contents.partitions", 1, kMaxInteger);
  RETURN_IF_ERROR(reader.Finish());
  if (!format || !connection_count || !digests || !sink_layers ||
      (partition_count && *partition_count != std::ssize(*digests))) {
    return MakeError(kInvalid, "the [contents] table is incomplete; delete it");
  }
  DirectoryContents contents{.connection_count = static_cast<uint64_t>(*connection_count),
                             .is_partitioned = partition_count.has_value()};
  for (const std::string& text : *digests) {
    ASSIGN_OR_RETURN(contents.part_digests.emplace_back(),
                     ParseDigest("contents.part_digests", text));
  }
  if (connected_layers) RETURN_IF_ERROR(SetConnectedLayers(*connected_layers, settings));
  for (const double index : *sink_layers) {
    layers[static_cast<size_t>(index)].has_outgoing_connections = false;
  }
  return contents;
}

std::string FormatDigest(Digest digest) { return fmt::format("\"{:016x}\"", digest); }

std::string FormatTraining(const ModelSettings& settings) {
  std::string text = fmt::format(
      "\n[training]\noutput_bias_rate = {}\nweighted_regulation = {}\nrelative_regulation = {}\n"
      "base_rate_bias = {}\ndense_adagrad = {}\nsquare_sum_decay = {}\n\n"
      "[training.input]\noutput_rate = {}\n",
      FormatTomlFloat(settings.output_bias_rate), settings.has_weighted_regulation,
      settings.has_relative_regulation, settings.has_base_rate_bias,
      settings.layers.back().has_packed_adagrad,
      FormatTomlFloat(settings.layers.front().square_sum_decay),
      FormatTomlFloat(settings.layers.front().output_rate));
  const std::span hidden_layers = std::span(settings.layers).subspan(1);
  if (hidden_layers.empty()) return text;
  text += "\n[training.hidden]\n";
  const auto append_key = [&](std::string_view key, auto format_value) {
    std::vector<std::string> values;
    for (const LayerSettings& layer : hidden_layers) values.push_back(format_value(layer));
    const bool is_uniform = std::ranges::count(values, values.front()) == std::ssize(values);
    text += fmt::format("{} = {}\n", key, is_uniform ? values.front() : JoinTomlElements(values));
  };
  for (const auto& [key, member] :
       {std::pair("connection_rate", &LayerSettings::connection_rate),
        std::pair("bias_rate", &LayerSettings::bias_rate), std::pair("clip", &LayerSettings::clip),
        std::pair("output_rate", &LayerSettings::output_rate),
        std::pair("target_active", &LayerSettings::target_active)}) {
    append_key(key, [&](const LayerSettings& layer) { return FormatTomlFloat(layer.*member); });
  }
  append_key("max_active",
             [](const LayerSettings& layer) { return std::to_string(layer.max_active); });
  return text;
}

// Returns an empty string if the source layers are not known.
std::string FormatConnectedLayers(const ModelSettings& settings) {
  std::vector<std::string> pairs;
  for (size_t index = 0; index < settings.layers.size(); ++index) {
    const auto& sources = settings.layers[index].source_layers;
    if (!sources) return "";
    for (const uint32_t source : *sources) pairs.push_back(fmt::format("{},{}", source, index));
  }
  return fmt::format("connected_layers = {}\n", JoinTomlElements(pairs));
}

// Covers every setting that decides a score or a later step, however the file spells it.
// applied_batches_hash is a checksum itself, and may be deleted.
Digest ComputeSettingsChecksum(ModelSettings settings) {
  settings.initial_applied_batch_table_hash.reset();
  std::string bytes = FormatConnectedLayers(settings);
  for (const LayerSettings& layer : settings.layers)
    bytes += layer.has_outgoing_connections ? '1' : '0';
  AppendValue(bytes, HashSettings(settings));
  return HashBytes(bytes);
}

Status CheckSettingsChecksum(std::string_view checksum_text, const ModelSettings& settings) {
  ASSIGN_OR_RETURN(const Digest checksum, ParseDigest("contents.settings_checksum", checksum_text));
  if (checksum == ComputeSettingsChecksum(settings)) return OkStatus();
  return absl::DataLossError(
      "the settings do not match contents.settings_checksum; delete that key if you edited them, "
      "and otherwise the file is damaged");
}

std::string FormatContents(const DirectoryContents& contents, const ModelSettings& settings) {
  std::vector<std::string> sink_layers;
  for (size_t index = 0; index < settings.layers.size(); ++index) {
    if (!settings.layers[index].has_outgoing_connections) {
      sink_layers.push_back(std::to_string(index));
    }
  }
  std::string text = fmt::format(
      "\n# Describes the part files. Delete this table if you change them.\n"
      "[contents]\nformat = {}\nconnections = {}\nsink_layers = {}\npart_digests = {}\n",
      kContentsFormat, contents.connection_count, JoinTomlElements(sink_layers),
      FormatTomlArray(contents.part_digests, FormatDigest));
  text += FormatConnectedLayers(settings);
  if (contents.is_partitioned) {
    text += fmt::format("partitions = {}\n", contents.part_digests.size());
  }
  return text;
}

}  // namespace

Digest DirectoryContents::SumPartDigests() const {
  return std::reduce(part_digests.begin(), part_digests.end());
}

StatusOr<ModelFile> ParseModelFile(std::string_view toml_text) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Parse(toml_text));
  ModelFile model;
  ModelSettings& settings = model.settings;
  ASSIGN_OR_RETURN(settings.layers, ReadLayers(reader));
  settings.defaults_version = ReadDefaultsVersion(reader, kFirstDefaultsVersion);
  ReadCommonSettings(reader, NetworkKind::kStored, settings);
  if (FeedBalance& balance = settings.guards.initial_feed_balance; balance == FeedBalance()) {
    ASSIGN_OR_RETURN(balance, ParseLabelHistory(toml_text));
  }
  settings.initial_output_bias.value =
      reader.ReadNumber("network.output_bias", -kMaxParameter, kMaxParameter).value_or(0);
  settings.initial_output_bias.square_sum =
      reader.ReadNumber("network.output_bias_square_sum", 0, kMaxSquareSum).value_or(0);
  settings.initial_version =
      Version(reader.ReadInteger("network.version", 0, kMaxInteger / 2).value_or(0));
  if (const auto digest = reader.ReadString("network.digest")) {
    ASSIGN_OR_RETURN(model.digest, ParseDigest("network.digest", *digest));
  }
  settings.initial_applied_rows =
      reader.ReadInteger("network.applied_rows", 0, kMaxInteger).value_or(0);
  if (const auto hash = reader.ReadString("network.applied_batches_hash")) {
    ASSIGN_OR_RETURN(settings.initial_applied_batch_table_hash,
                     ParseDigest("network.applied_batches_hash", *hash));
  }
  // ReadContents calls reader.Finish(), so every other key is read before it.
  const auto checksum = reader.ReadString("contents.settings_checksum");
  if (reader.HasKey("contents")) {
    ASSIGN_OR_RETURN(model.contents, ReadContents(reader, settings));
  }
  RETURN_IF_ERROR(reader.Finish());
  RETURN_IF_ERROR(ValidateSettings(settings));
  if (checksum) RETURN_IF_ERROR(CheckSettingsChecksum(*checksum, settings));
  return model;
}

std::string FormatModelFile(const ModelFile& model) {
  const ModelSettings& settings = model.settings;
  std::string text = fmt::format("[defaults]\nversion = {}\n\n", settings.defaults_version);
  if (settings.features) text += FormatFeatureSettings(*settings.features) + "\n";
  text += fmt::format(
      "[network]\nlayer_sizes = {}\nthresholds = {}\nactivation_cap = {}\noutput_bias = {}\n"
      "output_bias_square_sum = {}\nmax_visits_per_row = {}\ninputs_per_row = {}\n",
      FormatTomlArray(settings.layers,
                      [](const auto& layer) { return std::to_string(layer.size()); }),
      FormatTomlArray(settings.layers,
                      [](const auto& layer) { return FormatTomlFloat(layer.initial_threshold); }),
      FormatTomlFloat(settings.activation_cap), FormatTomlFloat(settings.initial_output_bias.value),
      FormatTomlFloat(settings.initial_output_bias.square_sum), settings.max_visits_per_row,
      settings.inputs_per_row);
  if (model.digest || settings.initial_version != Version()) {
    text += fmt::format("version = {}\n", settings.initial_version.value());
  }
  if (model.digest) text += fmt::format("digest = {}\n", FormatDigest(*model.digest));
  if (settings.initial_applied_rows != 0) {
    text += fmt::format("applied_rows = {}\n", settings.initial_applied_rows);
  }
  if (settings.initial_applied_batch_table_hash) {
    text += fmt::format("applied_batches_hash = {}\n",
                        FormatDigest(*settings.initial_applied_batch_table_hash));
  }
  text += FormatTraining(settings) + FormatGuardSettings(settings.guards);
  if (!model.contents) return text;
  text += FormatContents(*model.contents, settings);
  // Only an export has a digest. Users complete an imported model.toml, and a cluster's copy is
  // covered by the fingerprint in each data directory.
  if (!model.digest) return text;
  // A reader sees only what the text states, and refuses invalid settings in any case.
  if (const StatusOr<ModelFile> parsed = ParseModelFile(text); parsed.ok()) {
    text += fmt::format("# Delete this key if you edit a setting.\nsettings_checksum = {}\n",
                        FormatDigest(ComputeSettingsChecksum(parsed->settings)));
  }
  return text;
}

StatusOr<ModelFile> ReadModelFile(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kModelFileName;
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(path));
  StatusOr<ModelFile> model = ParseModelFile(text);
  if (!model.ok()) return AddContext(model.status(), path.native());
  return model;
}

Status WriteModelFile(const std::filesystem::path& directory, const ModelFile& model) {
  ASSIGN_OR_RETURN(const auto file, RandomAccessFile::Create(directory / kModelFileName));
  RETURN_IF_ERROR(file.WriteBytes(0, FormatModelFile(model)));
  RETURN_IF_ERROR(file.Sync());
  return SyncPath(directory);
}

Digest ComputeModelDigest(const ModelFile& model) {
  return model.contents->SumPartDigests() +
         ComputeDigest(GetInitialGlobalParameters(model.settings));
}

Status CheckDigest(const ModelFile& model) {
  const Digest digest = ComputeModelDigest(model);
  if (model.digest.value_or(digest) == digest) return OkStatus();
  return MakeError(StatusCode::kDataLoss,
                   "network.digest is {:016x}, but the parameters have digest {:016x}; delete the "
                   "key if you changed them",
                   *model.digest, digest);
}

}  // namespace neurocut::model
