#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <limits>

#include "model/directory/network_writer.h"
#include "model/directory/sorted_parts.h"
#include "model/load_network.h"
#include "model/settings_checks.h"
#include "tests/model/network_checks.h"
#include "tests/support/random_network.h"
#include "tests/support/temporary_directory.h"

namespace neurocut::model {
namespace {

using testing::HasSubstr;

constexpr std::string_view kThreeLayers = "[network]\nlayer_sizes = [2, 1, 1]\n";
const std::vector<NeuronRecord> kFourNeurons = {{3}, {0}, {2}, {1}};

void WritePart(const std::filesystem::path& path, const std::vector<NeuronRecord>& neurons,
               const std::vector<Edge>& edges) {
  PartWriter writer = PartWriter::Create(path, neurons.size(), edges.size()).value();
  ASSERT_TRUE(writer.AppendNeurons(neurons).ok() && writer.AppendEdges(edges).ok() &&
              writer.Finish().ok());
}

Status WriteNetworkDirectory(const Network& network, const std::filesystem::path& directory,
                             size_t part_bytes = NetworkWriter::kDefaultPartBytes) {
  NetworkWriter writer(directory, {.settings = network.settings()}, part_bytes);
  std::vector<Connection> connections;
  std::vector<Edge> edges;
  for (NeuronId id = 0; id < network.settings().neuron_count(); ++id) {
    RETURN_IF_ERROR(writer.AddNeurons(std::array{NeuronRecord{id, network.GetNeuron(id)}}));
    network.GetConnections(id, connections);
    edges.clear();
    for (const auto& [target, weight] : connections) edges.push_back({id, target, weight});
    RETURN_IF_ERROR(writer.AddEdges(edges));
  }
  return writer.Finish().status();
}

std::string GetLoadError(const TemporaryDirectory& directory) {
  return std::string(GetMessage(LoadNetwork(directory.path()).status()));
}

TEST(NetworkDirectoryTest, RoundTripKeepsEverySettingAndParameter) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const auto original = MakeRandomNetwork(seed, {.max_layer_size = 60});
    const TemporaryDirectory directory;
    ASSERT_TRUE(WriteNetworkDirectory(*original, directory.path(), 8000).ok());
    const auto loaded = LoadNetwork(directory.path()).value();
    EXPECT_EQ(HashSettings(loaded->settings()), HashSettings(original->settings()));
    EXPECT_EQ(ListEdges(*loaded), ListEdges(*original));
    for (NeuronId id = 0; id < original->settings().neuron_count(); ++id) {
      EXPECT_EQ(loaded->GetNeuron(id).bias, original->GetNeuron(id).bias);
      EXPECT_EQ(loaded->GetNeuron(id).output_weight, original->GetNeuron(id).output_weight);
    }
    ExpectSlicesCoverNetwork(*loaded, 1 + seed % 3);
  }
}

TEST(NetworkDirectoryTest, ModelFileKeepsFieldNamesVersionAndDigest) {
  ModelFile model = ParseModelFile(kThreeLayers).value();
  model.settings.features = {.categorical = {"a\"b\\", "line\nfeed", "größe"}, .numeric = {"'"}};
  model.settings.initial_version = Version(812);
  model.settings.initial_output_bias = {-0.0F, kMaxSquareSum};
  model.digest = 0xf00000000000000f;
  const ModelFile parsed = ParseModelFile(FormatModelFile(model)).value();
  EXPECT_EQ(HashSettings(parsed.settings), HashSettings(model.settings));
  EXPECT_EQ(parsed.digest, model.digest);
}

TEST(NetworkDirectoryTest, UnsortedPartsGiveTheSameFingerprint) {
  const TemporaryDirectory unsorted;
  unsorted.WriteFile("model.toml", kThreeLayers);
  WritePart(unsorted.path() / "part-b.safetensors", {}, {{2, 3, 1}, {0, 2, 2}});
  WritePart(unsorted.path() / "part-a.safetensors", kFourNeurons, {{1, 2, 3}, {0, 3, 4}});
  const auto network = LoadNetwork(unsorted.path()).value();
  EXPECT_EQ(ListEdges(*network), (EdgeList{{0, 2, 2}, {0, 3, 4}, {1, 2, 3}, {2, 3, 1}}));

  const TemporaryDirectory sorted;
  ASSERT_TRUE(WriteNetworkDirectory(*network, sorted.path(), 1).ok());
  EXPECT_EQ(LoadNetwork(sorted.path()).value()->GetFingerprint(), network->GetFingerprint());
}

TEST(NetworkDirectoryTest, NamesTheInvalidElement) {
  struct Case {
    std::vector<NeuronRecord> neurons;
    std::vector<Edge> edges;
    std::string expected_message;
  };
  for (const auto& [neurons, edges, expected_message] : std::vector<Case>{
           {{{0}, {1}, {3}}, {}, "neuron 2 is in no part"},
           {{{0}, {1}, {1}}, {}, "neuron 1 is listed twice"},
           {{{4}}, {}, "neuron_id is 4"},
           {{{0, {.bias = 1}}}, {}, "neuron 0: bias is 1"},
           {kFourNeurons, {{0, 2, 1}, {0, 2, 2}}, "connection 0 -> 2 is listed twice"},
           {kFourNeurons, {{3, 2, 1}}, "part-0.safetensors: connection 3 -> 2: the target is not"},
           {kFourNeurons, {{0, 9, 1}}, "neuron id is 9"},
           {kFourNeurons, {{0, 2, std::numeric_limits<float>::quiet_NaN()}}, "weight is nan"}}) {
    const TemporaryDirectory directory;
    directory.WriteFile("model.toml", kThreeLayers);
    WritePart(directory.path() / "part-0.safetensors", neurons, edges);
    EXPECT_THAT(GetLoadError(directory), HasSubstr(expected_message));
  }
}

TEST(NetworkDirectoryTest, WriterFindsADuplicateInTwoParts) {
  const TemporaryDirectory directory;
  NetworkWriter writer(directory.path(), ParseModelFile(kThreeLayers).value(), 1);
  ASSERT_TRUE(writer.AddNeurons(kFourNeurons).ok());
  ASSERT_TRUE(writer.AddEdges(std::vector<Edge>{{1, 2, 1}, {0, 2, 1}, {1, 2, 5}}).ok());
  EXPECT_EQ(GetDuplicateEdge(writer.Finish().status()).value().source, 1U);
  EXPECT_FALSE(PathExists(directory.path() / kModelFileName));
}

TEST(NetworkDirectoryTest, NamesTheFaultOfAHeader) {
  const TemporaryDirectory directory;
  directory.WriteFile("model.toml", kThreeLayers);
  EXPECT_THAT(GetLoadError(directory), HasSubstr("has no part-*.safetensors"));
  const auto describe_tensor = [](const char* name, const char* dtype, const char* shape, int end) {
    return fmt::format(R"({{"{}":{{"dtype":"{}","shape":[{}],"data_offsets":[0,{}]}}}})", name,
                       dtype, shape, end);
  };
  for (const auto& [header, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {"[", "invalid safetensors header"},
           {R"({"neuron_id":1})", "invalid safetensors header"},
           {describe_tensor("bias", "F32", "1", 4), "unknown tensor bias"},
           {describe_tensor("neuron_id", "I64", "1", 8), "dtype I64; expected U32"},
           {describe_tensor("neuron_id", "U32", "1,1", 4), "2 dimensions"},
           {describe_tensor("neuron_id", "U32", "2", 4), "do not match its shape"},
           {describe_tensor("neuron_id", "U32", "3", 12), "truncated inside tensor neuron_id"},
           {describe_tensor("neuron_id", "U32", "1", 4), "neuron_bias has 0 elements"}}) {
    std::string content;
    AppendValue(content, uint64_t{header.size()});
    directory.WriteFile("part-0.safetensors", content.append(header).append(8, '\0'));
    EXPECT_THAT(GetLoadError(directory), HasSubstr(expected_message));
  }
}

TEST(NetworkDirectoryTest, DetectsEveryDamagedByteAndTruncation) {
  const TemporaryDirectory directory;
  const auto network = MakeRandomNetwork(1, {.min_layer_count = 3, .max_layer_size = 4});
  ASSERT_TRUE(WriteNetworkDirectory(*network, directory.path()).ok());
  const std::string name = GetPartPath("", 0);
  const std::string content = ReadWholeFile(directory.path() / name).value();
  for (size_t offset = 0; offset < content.size(); ++offset) {
    std::string damaged = content;
    damaged[offset] ^= 1;
    directory.WriteFile(name, damaged);
    EXPECT_THAT(GetLoadError(directory), HasSubstr(name)) << offset;
    directory.WriteFile(name, content.substr(0, offset));
    EXPECT_THAT(GetLoadError(directory), HasSubstr("truncated")) << offset;
  }
}

TEST(NetworkDirectoryTest, SlicesOnlyAccessNeedsNoPartUntilASliceIsOpened) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(WriteNetworkDirectory(*MakeRandomNetwork(1), directory.path()).ok());
  const uint64_t fingerprint = LoadNetwork(directory.path()).value()->GetFingerprint();
  std::filesystem::remove(GetPartPath(directory.path(), 0));
  const auto network = LoadNetwork(directory.path(), ParameterAccess::kSlicesOnly).value();
  EXPECT_EQ(network->GetFingerprint(), fingerprint);
  EXPECT_EQ(network->OpenSlice(PartitionId(0), MakeUniformAssignment(*network, 1)).status().code(),
            StatusCode::kNotFound);
}

TEST(NetworkDirectoryTest, NoFlippedBitOfTheModelFileChangesASetting) {
  const auto network = ParseGeneratedNetwork(R"(
    [features]
    categorical = ["shop"]
    numeric = ["amount"]
    timestamps = ["time"]
    linear_inputs = 50
    encodings = [{field = "shop", weight = 1.5}, {field = "amount", quantiles = [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12,
      13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 300]}]
    crosses = [{fields = ["shop", "amount"], weight = 0.5}]
    [network]
    neurons = 1000)")
                           .value();
  const std::string text =
      FormatModelFile({network->settings(), /*digest=*/1, DirectoryContents()});
  const auto format_settings = [](ModelFile model) {
    model.settings.defaults_version = 0;  // The file states everything that it would select.
    return FormatModelFile({.settings = model.settings, .contents = DirectoryContents()});
  };
  const std::string expected = format_settings(ParseModelFile(text).value());
  for (size_t bit = 0; bit < 8 * text.size(); ++bit) {
    std::string damaged = text;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    if (const StatusOr<ModelFile> model = ParseModelFile(damaged); model.ok()) {
      ASSERT_EQ(format_settings(*model), expected) << bit;
    }
  }
}

TEST(NetworkDirectoryTest, RefusesAModelFileThatDoesNotMatchTheParts) {
  const TemporaryDirectory directory;
  const auto network = MakeRandomNetwork(1, {.min_layer_count = 3});
  ASSERT_TRUE(WriteNetworkDirectory(*network, directory.path()).ok());
  const std::string text = ReadWholeFile(directory.path() / kModelFileName).value();
  for (const auto& [old_text, new_text, expected_message] : std::vector<std::array<const char*, 3>>{
           {"[network]", "[network]\ndigest = \"12\"", "network.digest is 0000000000000012"},
           {"format = 2", "format = 3", "contents.format is 3"},
           {"sink_layers = [", "sink_layers = [0, 1, ", "starts in sink layer"},
           {"connections = ", "connections = 1", "but model.toml states"},
           {"layer_sizes", "sizes", "network.layer_sizes is missing"}}) {
    directory.WriteFile("model.toml", absl::StrReplaceAll(text, {{old_text, new_text}}));
    EXPECT_THAT(GetLoadError(directory), HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace neurocut::model
