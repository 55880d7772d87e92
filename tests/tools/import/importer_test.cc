#include "tools/import/importer.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "base/files.h"
#include "model/load_network.h"
#include "tests/model/network_checks.h"
#include "tests/support/temporary_directory.h"
#include "tools/import/layer_file_order.h"

namespace neurocut::tools {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kBanner = "%%MatrixMarket matrix coordinate real general\n";

class ImporterTest : public testing::Test {
 protected:
  // Imports files named edges-0, edges-1 and so on. Sets `network` and `neuron_ids` on success, and
  // returns the error message.
  std::string ImportFiles(const std::vector<std::string>& contents, ImportOptions options = {}) {
    for (const std::string& content : contents) {
      options.edge_files.push_back(
          input.WriteFile(fmt::format("edges-{}", options.edge_files.size()), content));
    }
    const TemporaryDirectory output;
    const Status status = ImportNetwork(options, output.path()).status();
    if (!status.ok()) return std::string(GetMessage(status));
    network = model::LoadNetwork(output.path()).value();
    neuron_ids = ReadWholeFile(output.path() / kNeuronIdFileName).value();
    return "";
  }

  std::vector<uint32_t> ListLayerSizes() const {
    std::vector<uint32_t> sizes;
    for (const model::LayerSettings& layer : network->settings().layers)
      sizes.push_back(layer.size());
    return sizes;
  }

  TemporaryDirectory input;
  std::unique_ptr<model::Network> network;
  std::string neuron_ids;
};

TEST_F(ImporterTest, ComputesLayersAndKeepsInputIds) {
  const std::string edges = "18446744073709551615,0,1\n3,0,2\n1,18446744073709551615,3\n";
  ASSERT_EQ(ImportFiles({edges}), "");
  EXPECT_THAT(ListLayerSizes(), ElementsAre(4, 1, 1));
  EXPECT_EQ(model::ListEdges(*network), (model::EdgeList{{1, 4, 3}, {3, 5, 2}, {4, 5, 1}}));
  EXPECT_EQ(neuron_ids,
            "neuron_id,layer,original_id\n1,0,1\n3,0,3\n4,1,18446744073709551615\n5,2,0\n");

  ASSERT_EQ(ImportFiles({edges}, {.renumbers_inputs = true, .min_input_count = 3}), "");
  EXPECT_EQ(model::ListEdges(*network), (model::EdgeList{{0, 3, 3}, {1, 4, 2}, {3, 4, 1}}));
}

TEST_F(ImporterTest, ReadsEverySpellingOfOneNetwork) {
  for (const std::string& text : std::vector<std::string>{
           "1,3,0.5\n2,3,-2\n", "1\t3\t.5\r\n\r\n2\t3\t-2\r\n", "# comment\n 1  3 5e-1\n2 3 -2 \n",
           "\xef\xbb\xbf\"from\";\"to\";\"w\"\n\"1\";\"3\";\"+0.5\"\n2;3;-2\n",
           "Weight,Target,Source\n0.5, 3, 1\n-2, 3, 2\n", "1.0e+00 3.0e+00 0.5\n2.0 3.0 -2.0\n",
           "target,source,value\n3,1,0.5\n3,2,-2\n",
           "To Neuron\tFrom Neuron\tw\n3\t1\t.5\n3\t2\t-2\n",
           "# dst_id src_id weight\n3 1 0.5\n3 2 -2\n", "# source -> target\n1 3 0.5\n2 3 -2\n",
           ",source,target,weight,kind\n0,1,3,0.5,a\n1,2,3,-2,b\n,,,,\n",
           std::string(kBanner).substr(1) + "3 3 2\n2 3 -2\n1 3 0.5\n",
           std::string(kBanner) + "% comment\n3 3 2\n2 3 -2\n1 3 0.5\n"}) {
    ASSERT_EQ(ImportFiles({text}), "") << text;
    EXPECT_EQ(model::ListEdges(*network), (model::EdgeList{{1, 3, 0.5}, {2, 3, -2}})) << text;
  }
  for (const char* text : {"3,1,1e-60", "source,target,weight\n1,3,0"}) {
    ASSERT_EQ(ImportFiles({text}, {.is_transposed = true,
                                   .declarations = {.allows_missing_line_feed = true}}),
              "");
    EXPECT_EQ(model::ListEdges(*network), (model::EdgeList{{1, 2, 0}}));
  }
}

TEST_F(ImporterTest, ReadsOneFileForEachLayerWithNeuronParameters) {
  std::string notes;
  const ImportOptions options{
      .has_layer_files = true,
      .bias_file = input.WriteFile("biases", "layer,id,bias\n2,2,0.25\n0,1,0\n"),
      .output_weight_file = input.WriteFile("weights", "0,1,7\n2,1,8\n"),
      .hidden_bias = -1,
      .last_layer_output_weight = 2,
      .output_bias = 3,
      .activation_cap = 32,
      .on_note = [&](const std::string& note) { notes += note; }};
  ASSERT_EQ(
      ImportFiles({"1 1 0.5\n", "%%MatrixMarket matrix coordinate pattern general\n1 2 1\n1 1\n"},
                  options),
      "");
  EXPECT_THAT(ListLayerSizes(), ElementsAre(2, 1, 2));
  EXPECT_EQ(model::ListEdges(*network), (model::EdgeList{{1, 2, 0.5}, {2, 3, 1}}));
  std::vector<std::pair<float, float>> parameters;
  parameters.reserve(5);
  for (model::NeuronId id = 0; id < 5; ++id) {
    parameters.emplace_back(network->GetNeuron(id).bias,
                            network->GetNeuron(id).output_weight.value);
  }
  EXPECT_EQ(parameters, (decltype(parameters){{0, 0}, {0, 7}, {-1, 0}, {-1, 8}, {0.25, 2}}));
  EXPECT_EQ(network->settings().activation_cap, 32);
  EXPECT_EQ(network->settings().initial_output_bias.value, 3);
  EXPECT_THAT(notes, HasSubstr("neuron 2 of layer 2"));
}

TEST_F(ImporterTest, HeaderNamesSetTheOrderByTheirStart) {
  for (const std::string header :
       {"targetId,sourceId,weight", "targets,sources,weights", "postsynaptic,presynaptic,weight",
        "ToNodeId,FromNodeId,Weight", "# targets sources w", "# columns: target source weight",
        "# postsynaptic presynaptic weight", "# columns = target, source, weight"}) {
    ASSERT_EQ(ImportFiles({header + "\n9,1,0.5\n9,2,2\n"}), "") << header;
    EXPECT_THAT(ListLayerSizes(), ElementsAre(3, 1)) << header;
  }
  for (const std::string text :
       {"# prepared for tomorrow\n1,9,0.5\n2,9,2\n", "# exported from weights.pt\n1,9,0.5\n2,9,2\n",
        "# source and target\n1,9,0.5\n2,9,2\n",
        "# model v3, source: prod, weights: float32\n1,9,0.5\n2,9,2\n",
        "sourceType,source,target,weight\n7,1,9,0.5\n7,2,9,2\n"}) {
    ASSERT_EQ(ImportFiles({text}), "") << text;
    EXPECT_THAT(ListLayerSizes(), ElementsAre(3, 1)) << text;
  }
}

TEST_F(ImporterTest, AmbiguousHeaderNamesAreRefused) {
  for (const std::string header :
       {"token,neuron,weight", "tonode,fromnode,weight", "# tonode,fromnode,value",
        "# postsyn presyn weight", "# tonode fromnode value", "# postsyn presyn w",
        "# target,origin,value", "# dst i w", "# target: int, source: int, weight: float",
        "# post\tpre\tweight (unit: nS)", "# target source weight (nS)", "# Target from production",
        "# post-training, pre-release, v3"}) {
    EXPECT_THAT(ImportFiles({header + "\n1,9,0.5\n"}), HasSubstr("may mean target")) << header;
  }
  EXPECT_EQ(ImportFiles({"fromnode,tonode,weight\n1,9,0.5\n"}), "");
}

TEST_F(ImporterTest, CommentThatContradictsTheColumnOrderIsRefused) {
  for (const std::string comment :
       {"# Exported from PyTorch: target, source, weight", "# Layer 1 to 2: target source weight",
        "# Pretrained weights: target, source, weight", "# Format: <target> <source> <weight>",
        "# Columns:\ttarget\tsource\tweight", "# columns target source weight",
        "## target_id source_id w_ij", "%% ToNodeId FromNodeId w", "# dst <- src, and w > 0",
        "# weights: float32, target: fraud, source: prod"}) {
    EXPECT_THAT(ImportFiles({comment + "\n9,1,0.5\n"}), HasSubstr("may mean target before source"))
        << comment;
  }
  for (const std::string comment :
       {"# source,target,strength", "# src dst coef", "# pre,post,syn_count"}) {
    EXPECT_THAT(ImportFiles({comment + "\n1,9,0.5\n"}, {.is_transposed = true}),
                HasSubstr("may mean source before target"))
        << comment;
  }
}

TEST_F(ImporterTest, LabelDoesNotContradictAnExactListOfTheColumns) {
  ASSERT_EQ(ImportFiles({"# Layer 1 to 2: source, target, weight\n1,9,0.5\n2,9,2\n"}), "");
  EXPECT_THAT(ListLayerSizes(), ElementsAre(3, 1));
  ASSERT_EQ(ImportFiles({"# Exported from PyTorch: target, source, weight\n9,1,0.5\n9,2,2\n"},
                        {.is_transposed = true}),
            "");
  EXPECT_THAT(ListLayerSizes(), ElementsAre(3, 1));
  for (const std::string comment : {"# to from w, formerly: source, target, weight",
                                    "# target source w was: source, target, weight",
                                    "# to from w: source prod, target fraud, weight f32"}) {
    EXPECT_THAT(ImportFiles({comment + "\n9,1,0.5\n"}), HasSubstr("may mean target")) << comment;
  }
}

TEST_F(ImporterTest, ProseWithTheWordsOfAHeaderDoesNotSetTheOrder) {
  for (const std::string comment :
       {"# post-training pre-quantization weights", "# post-training, pre-release, validated"}) {
    EXPECT_THAT(ImportFiles({comment + "\n1,9,0.5\n"}), HasSubstr("may mean target")) << comment;
  }
  EXPECT_THAT(ImportFiles({"# target, source, weight\n# from fc1, to fc2, float32\n9,1,0.5\n"}),
              HasSubstr("two comments name the columns"));
}

TEST_F(ImporterTest, CommentsThatMentionTheTargetFirstAreRefused) {
  for (const std::string comments :
       {"# 1. target\n# 2. source", "# Columns:\ttonode\tfromnode\tweight",
        "# Format: <postsyn> <presyn> <weight>"}) {
    EXPECT_THAT(ImportFiles({comments + "\n9,1,0.5\n"}), HasSubstr("may mean target before source"))
        << comments;
  }
  EXPECT_EQ(ImportFiles({"# 1. source\n# 2. target\n# Each source is an input.\n1,9,0.5\n"}), "");
}

TEST_F(ImporterTest, TargetFirstIsRefusedInLaterWordsListsAndBelowTheHeader) {
  for (const std::string preamble :
       {"id_target,id_source,weight", "idtarget,idsource,weight", "bodyId_post,bodyId_pre,weight",
        "node_to,node_from,weight", "# Source: checkpoint 7\n# 1. target\n# 2. source",
        "# 1. postsynaptic\n# 2. presynaptic", "# column 1: dst\n# column 2: src", "# dst\n# src",
        "i,j,w\n# i is the target, j is the source"}) {
    EXPECT_THAT(ImportFiles({preamble + "\n9,1,0.5\n"}), HasSubstr("may mean target")) << preamble;
  }
  EXPECT_THAT(ImportFiles({"# target,source,weight\nrow,col,value\n9,1,0.5\n"}),
              HasSubstr("in another order than the header"));
}

TEST_F(ImporterTest, HeaderThatNamesTheIdColumnsOverridesProse) {
  for (const std::string preamble :
       {"# Target sparsity: 90%\n# License: open source\nsource,target,weight",
        "source,target,weight\n# Converted to CSV from PyTorch", "id_source,id_target,weight",
        "# source,target,weight\nrow,col,value"}) {
    ASSERT_EQ(ImportFiles({preamble + "\n1,9,0.5\n2,9,2\n"}), "") << preamble;
    EXPECT_THAT(ListLayerSizes(), ElementsAre(3, 1)) << preamble;
  }
}

TEST_F(ImporterTest, NumbersInProseAndPartsOfWordsSuggestNoOrder) {
  for (const std::string preamble :
       {"# 8-bit post-training quantization\n# 3 epochs of pre-training",
        "# 2024-01-01: converted to CSV\n# 2024-01-02: pruned from v1", "user,resource,weight"}) {
    EXPECT_EQ(ImportFiles({preamble + "\n1,9,0.5\n"}), "") << preamble;
  }
}

TEST_F(ImporterTest, JoinedNamesWithTheTargetFirstAreRefused) {
  for (const std::string preamble :
       {"# idtarget,idsource,weight", "# IDTarget\tIDSource\tWeight", "iddst,idsrc,weight",
        "IDPost,IDPre,weight", "IDTo,IDFrom,weight", "nodetoid,nodefromid,weight"}) {
    EXPECT_THAT(ImportFiles({preamble + "\n9,1,0.5\n"}), HasSubstr("may mean target")) << preamble;
    EXPECT_EQ(ImportFiles({preamble + "\n9,1,0.5\n"}, {.is_transposed = true}), "") << preamble;
  }
  EXPECT_EQ(ImportFiles({"1,9,0.5\n"}, {.has_layer_files = true,
                                        .bias_file = input.WriteFile(
                                            "biases", "hidden_level,unit,bias\n1,9,1\n")}),
            "");
}

TEST_F(ImporterTest, IgnoredColumnsDoNotShiftCells) {
  for (const char* text : {"source,target,layer,weight,note\n0,1,dense 1,0.5,\n",
                           "source,target,layer,weight,note\r\n0,1,\"a,1\",0.5,\r\n",
                           "source\ttarget\tnote\tweight\tlayer\n0\t1\t\t0.5\t1 dense\n",
                           "source; target; weight; note;\n0; 1; 0.5; a;\n",
                           "source target layer weight\n 0  1\t\"dense 1\" 0.5 \n"}) {
    ASSERT_EQ(ImportFiles({text}), "") << text;
    EXPECT_EQ(model::ListEdges(*network), (model::EdgeList{{0, 1, 0.5}})) << text;
  }
  for (const char* text :
       {"source\ttarget\tweight\tnote\n0\t1\t0,5\t\n", "source,target,weight,note\n0,1,0,5,\n",
        "source,target,weight,note\n0,1,\"0,5\",\n", "source,target,weight,note\n0,1,0.5,\"a\n",
        "source target weight note\n0 1 0,5 \n"}) {
    EXPECT_THAT(ImportFiles({text}), HasSubstr("line 2: ")) << text;
  }
}

TEST_F(ImporterTest, RowThatStartsLikeACommentIsRefused) {
  const std::string start = "color,source,target,weight\nred,0,1,0.5\n";
  for (const char* row : {"\"#ff0000\",0,2,0.5\n", "#ff0000,0,2,0.5\n"}) {
    EXPECT_THAT(ImportFiles({start + row}), HasSubstr("line 3: the line may be a comment")) << row;
  }
  EXPECT_THAT(ImportFiles({"#ff0000,0,2,0.5\n" + start}), HasSubstr("line 1: the line may be a"));
  EXPECT_THAT(ImportFiles({"# 1,0,2,0.5\n" + start}), HasSubstr("in line 1 above this header"));
  EXPECT_THAT(ImportFiles({"color source target weight note\nred 0 1 0.5 a\n#f00 0 2 0.5 \n"}),
              HasSubstr("may be a comment"));
  EXPECT_THAT(ImportFiles({"  color source target weight\n    red 0 1 0.5\n#ff0000 0 2 0.5\n"}),
              HasSubstr("may be a comment"));
  EXPECT_EQ(ImportFiles({start + "# a comment\n\"#note\",,,\n"}), "");
  EXPECT_EQ(ImportFiles({"source,target,weight,color\n0,1,0.5,red\n# 0,2,0.5,red\n"}), "");
  EXPECT_THAT(ImportFiles({"source,target,weight,color\n0,1,0.5,red\n#N/A,2,0.5,dark red\n"}),
              HasSubstr("line 3: the line may be a comment"));
}

TEST_F(ImporterTest, RowThatStartsLikeACommentIsRefusedWhateverItsOtherCells) {
  for (const char delimiter : {',', ';', '\t', ' '}) {
    const auto import_text = [&](const std::string& prefix, const std::string& suffix) {
      std::string text = prefix + suffix;
      std::ranges::replace(text, '|', delimiter);
      return ImportFiles({text});
    };
    const std::string table = "name|source|target|weight\nred|0|1|0.5\n";
    for (const std::string row : {"#1 seller|0|2|0.5\n", "%a|b|0|2|0.5\r\n", "#a|0|2|\n",
                                  "\"#a\" b|\"0\"|\"2\"|\"0.5\"\n", "#a|\"b|0|2|0.5\n"}) {
      EXPECT_THAT(import_text(table, row), HasSubstr("line 3: the line may be a comment")) << row;
      EXPECT_THAT(import_text(row + "# a comment\n", table),
                  testing::ContainsRegex("line 1( above this header)?: the line may be a comment"))
          << row;
    }
    EXPECT_THAT(import_text(table, "#ff00"), HasSubstr("may be truncated"));
  }
  EXPECT_EQ(ImportFiles({"# Nodes: 2 Edges: 1\n,source,target,weight\n# layer 1\n0,0,1,0.5\n"}),
            "");
  EXPECT_EQ(ImportFiles({"# Nodes: 2 Edges: 1\n% 1 2 2\nsource target weight name\n0 1 0.5 a\n"}),
            "");
}

TEST_F(ImporterTest, UnnamedIndexBeforeASpaceIsRefused) {
  EXPECT_THAT(ImportFiles({" source target weight note\n0 21 30 0.5 \n"}),
              HasSubstr("may be an unnamed index"));
  EXPECT_THAT(ImportFiles({"   source  target  weight note\n0      21      30     0.5     \n"}),
              HasSubstr("may be an unnamed index"));
  EXPECT_EQ(ImportFiles({" source target weight note\n 21 30 0.5 a\n"}), "");
}

TEST_F(ImporterTest, ColumnIndicesNeedADeclaration) {
  for (const char* text : {"0,1,2\n1.0,9.0,0.5\n", "0\t1\t2\n1\t9\t1.0\n", "0,1,2\n1,9,3\n"}) {
    EXPECT_THAT(ImportFiles({text}), HasSubstr("header of column indices")) << text;
    ASSERT_EQ(ImportFiles({text}, {.declarations = {.index_row = IndexRow::kHeader}}), "");
    EXPECT_THAT(ListLayerSizes(), ElementsAre(2, 1));
    ASSERT_EQ(ImportFiles({text}, {.declarations = {.index_row = IndexRow::kData}}), "");
    EXPECT_THAT(ListLayerSizes(), ElementsAre(1, 1, 1));
  }
  for (const char* text : {"1,9,3\n0,1,2\n", "source,target,weight\n0,1,2\n1,9,0.5\n",
                           "# source target weight\n0 1 2\n1 9 0.5\n", "0,1,2.0\n1,9,0.5\n"}) {
    EXPECT_EQ(ImportFiles({text}), "") << text;
  }
}

TEST_F(ImporterTest, IdsWithoutTheUnitsDigitNeedADeclaration) {
  for (const char* text :
       {"999999 1.20001e+06 1\n2 1.2e+06 1\n", "1,1.23457E+11,1\n2,1.23458E+11,1\n",
        "1,1e+05,1\n2,1e+05,1\n", "3,100001,1\n1,1e+05,1\n", "1.0,1.234567E7,1\n"}) {
    EXPECT_THAT(ImportFiles({text}), HasSubstr("may be rounded")) << text;
    EXPECT_EQ(ImportFiles({text}, {.declarations = {.has_exact_ids = true}}), "") << text;
  }
  EXPECT_EQ(ImportFiles({"1e+00,1.2345671E7,1e+02\n2,1.200000000000000000e+06,1\n"}), "");
}

TEST_F(ImporterTest, CommentWithTheCellsOfARowIsRefused) {
  for (const char* line :
       {"#PUUTTUU!,3,0.5", "#\u041d/\u0414;3;0,5", "\"#NOM?\",\"#NOM?\",\"#NOM?\"", "#I/T 3 0.5",
        "#,3,0.5", "#REF!,x,0.5", "#2,3,0.5"}) {
    for (const char* first_line : {"", "1,3,0.5\n"}) {
      EXPECT_THAT(ImportFiles({fmt::format("{}{}\n4,3,1\n", first_line, line)}),
                  HasSubstr("error value"))
          << line;
    }
  }
  for (const char* line : {"# 2,3,0.5", "# layer 1", "% 20 30", "#layer 1", "#written by NumPy",
                           "#source,target,weight", "#Edges,,", "# # #"}) {
    EXPECT_EQ(ImportFiles({fmt::format("{}\n4,3,1\n", line)}), "") << line;
  }
}

TEST_F(ImporterTest, FindsTheDepthOrCycleOfAShuffledChain) {
  const auto make_chain = [](int length, bool is_closed) {
    std::vector<std::string> lines;
    lines.reserve(length);
    for (int id = 0; id < length; ++id) {
      lines.push_back(fmt::format("{},{},1\n", id, is_closed ? (id + 1) % length : id + 1));
    }
    std::ranges::shuffle(lines, std::mt19937(1));
    return std::accumulate(lines.begin(), lines.end(), std::string());
  };
  ASSERT_EQ(ImportFiles({make_chain(300, false)}), "");
  EXPECT_EQ(ListLayerSizes(), std::vector(301, 1U));
  EXPECT_THAT(ImportFiles({make_chain(300, true)}), HasSubstr("cycle of length 300"));
  EXPECT_THAT(ImportFiles({make_chain(4096, false)}), HasSubstr("limit of 4096 layers"));
}

TEST_F(ImporterTest, NamesTheLineOrTheNeuronsOfAnError) {
  const std::string banner = kBanner;
  for (const auto& [text, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {"1,70,1\n70,80,1\n80,70,1\n", "70 -> 80"},
           {"5,5,1\n", "neurons 5 -> 5"},
           {"1,70,1\n2,70,1\n1,70,2\n", "from neuron 1 to neuron 70 is listed twice"},
           {"1,2,nan\n", "edges-0, line 1: weight"},
           {"1,2,1\n1,3,-inf\n", "edges-0, line 2: weight"},
           {"1,2,129\n", "from -128 to 128"},
           {"1,2,1\n1,3\n", "line 2: the row has 2 values"},
           {"1,2,0,5\n", "line 1: the row has 4 values"},
           {"source;target;weight;note\n1;2;0,5;\n", "line 2: the row has semicolons and commas"},
           {"# comment\r1,2,1\n1,3,1\n", "line 1: a line ends in CR alone"},
           {"1,2,+-1\n", "line 1: weight"},
           {"1,,2\n", "line 1: target"},
           {"1,2,1\n#N/A,2,1\n", "line 2: the line may be a comment, or a row"},
           {"src,source,weight\n1,2,1\n", "line 1: the header has 2 columns named source"},
           {"index,a,b,weight\n0,1,2,1\n", "line 1: the header has 0 columns named source"},
           {"-1,2,1\n", "line 1: source"},
           {"1,2,1\n1,3,0.2", "line 2: the last line has no line feed"},
           {"source,target,weight\n", "has no rows"},
           {"", "has no rows"},
           {"1000000000,2,1\n", "--renumber-inputs"},
           {banner + "3 3 2\n1 2 1\n", "line 3: the file is truncated: it has 1 of its 2 entries"},
           {banner + "3 3 1\n1 2 1\n1 3 1\n", "line 4: the file has more than"},
           {banner + "3 3 1\n0 2 1\n", "line 3: entry (0, 2) is outside"},
           {banner + "2 3 1\n1 2 1\n", "--per-layer"},
           {banner + "4000000000 4000000000 1\n1 2 1\n", "the size of the matrix"},
           {"%%MatrixMarket matrix coordinate real symmetric\n", "line 1: unsupported"}}) {
    EXPECT_THAT(ImportFiles({text}), HasSubstr(expected_message)) << text;
  }
  for (const auto& [text, expected_message] : std::vector<std::pair<std::string, std::string>>{
           {"9,1\n", "biases, line 1: neuron 9 is in no connection"},
           {"2,1\n2,1\n", "biases, line 2: neuron 2 is listed twice"},
           {"1,0.5\n", "neuron 1 is an input"}}) {
    EXPECT_THAT(ImportFiles({"1,2,1\n"}, {.bias_file = input.WriteFile("biases", text)}),
                HasSubstr(expected_message));
  }
}

// SciPy's mmread rejects these files too, except that it truncates the fraction of an integer.
TEST_F(ImporterTest, RejectsMalformedMatrixMarket) {
  const std::string type = " matrix coordinate real general\n";
  const std::string body = "2 3 1\n1 3 0.5\n";
  ASSERT_EQ(ImportFiles({kBanner + body}, {.has_layer_files = true}), "");
  for (const char* start :
       {"%%Matrix Market", "%% MatrixMarket", "%%MatrixMarkt", "%%matrixmarket", "##MatrixMarket",
        "MatrixMarket", "% x\n%%Matrix Market", "\n%%MatrixMarket"}) {
    EXPECT_THAT(ImportFiles({fmt::format("{}{}{}", start, type, body)}, {.has_layer_files = true}),
                HasSubstr("a Matrix Market"))
        << start;
  }
  for (const char* rows :
       {"2.0 3 1\n1 3 1\n", "# x\n2 3 1\n1 3 1\n", "2 3 1\n1,3,1\n", "2 3 1\n1.0 3 1\n",
        "2 3 1\n1 3 \"1\"\n", "2 3 1\n1 3 +1\n", "2 3 1\n% x\n1 3 1\n"}) {
    EXPECT_THAT(ImportFiles({std::string(kBanner) + rows}, {.has_layer_files = true}),
                HasSubstr("is not a Matrix Market"))
        << rows;
  }
  EXPECT_THAT(ImportFiles({"%%MatrixMarket matrix coordinate integer general\n" + body}),
              HasSubstr("\"0.5\" is not a Matrix Market integer"));
  EXPECT_THAT(ImportFiles({}, {.edge_files = {input.WriteFile("layer.mtx", body)}}),
              HasSubstr("must start with the word %%MatrixMarket"));
}

TEST(LayerFileOrderTest, SortsLayerIndicesAndKeepsOtherNumbersInTheGivenOrder) {
  using Paths = std::vector<std::string>;
  for (const auto& [first_index, step] : {std::pair(0, 2), std::pair(1, 1)}) {
    Paths expected_paths;
    for (int index = first_index; index < 13; index += step) {
      expected_paths.push_back(fmt::format("n1024-l{}-{}.tsv", index, index + 1));
    }
    Paths paths = expected_paths;
    EXPECT_FALSE(SortLayerFiles(paths));
    std::ranges::sort(paths);
    EXPECT_TRUE(SortLayerFiles(paths));
    EXPECT_EQ(paths, expected_paths);
  }
  for (Paths paths : {Paths{"w784x128", "w128x64", "w64x1"}, Paths{"out64", "out16", "out1"},
                      Paths{"l3", "l2", "l1"}, Paths{"l10", "l0", "l10"}, Paths{"c", "b", "a"}}) {
    EXPECT_FALSE(SortLayerFiles(paths)) << paths.front();
  }
}

}  // namespace
}  // namespace neurocut::tools
