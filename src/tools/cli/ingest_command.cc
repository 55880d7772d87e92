#include "tools/cli/ingest_command.h"

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/notes.h"
#include "model/rows.h"
#include "tools/cli/client_options.h"
#include "tools/cli/command.h"
#include "tools/cli/file_options.h"
#include "tools/file_training/event_time.h"
#include "tools/ingest/kafka_client.h"
#include "tools/ingest/run_ingest.h"
#include "tools/tables/line_reader.h"

namespace neurocut::tools {
namespace {

struct IngestArguments {
  ingest::IngestOptions options;
  ClientOptions client;
  std::vector<std::string> kafka_options;
  std::string kafka_options_file;
  std::vector<std::string> skipped_offsets;
  std::string label_delay;
  int default_label = 0;
  std::optional<std::string> start_time;
  std::optional<std::string> labels_complete_time;
  std::string assumption;
  std::optional<std::string> metrics_address;
  std::optional<uint64_t> replay_version;
  std::optional<uint64_t> skip_version;
};

Status ReadKafkaProperties(const std::string& path, ingest::KafkaProperties& properties) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::Open(path, /*on_slow_input=*/{}));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_line, lines.ReadNonBlankLine());
    if (!has_line) return OkStatus();
    if (lines.line()[lines.line().find_first_not_of(" \t\r")] == '#') continue;
    Status status = ingest::AddKafkaProperty(lines.line(), properties);
    if (status.ok()) status = ingest::CheckLastKafkaProperty(properties);
    if (!status.ok()) return lines.AddLocation(status, lines.line_number());
  }
}

StatusOr<std::optional<int64_t>> ParseTimeOption(std::string_view name,
                                                 const std::optional<std::string>& text) {
  // An error may advise the day after the present date.
  constexpr int64_t kMaxLeadSeconds = 86'400;
  if (!text) return std::nullopt;
  const StatusOr<EventTime> time = ParseEventTime(*text);
  RETURN_IF_ERROR(AddContext(time.status(), name));
  if (!time->IsInFuture(std::time(nullptr) + kMaxLeadSeconds)) return time->first;
  return MakeError(StatusCode::kInvalidArgument, "{} is in the future", name);
}

StatusOr<ingest::IngestOptions> ConvertArguments(const IngestArguments& arguments) {
  ingest::IngestOptions options = arguments.options;
  if (!arguments.kafka_options_file.empty()) {
    RETURN_IF_ERROR(ReadKafkaProperties(arguments.kafka_options_file, options.kafka_properties));
  }
  for (const std::string& text : arguments.kafka_options) {
    RETURN_IF_ERROR(
        AddContext(ingest::AddKafkaProperty(text, options.kafka_properties), "--kafka-option"));
  }
  if (options.has_label_join()) {
    ASSIGN_OR_RETURN(options.label_delay_seconds,
                     ParseDurationSeconds("--label-delay", arguments.label_delay));
    options.default_label = arguments.default_label == 1;
  }
  ASSIGN_OR_RETURN(options.start_time, ParseTimeOption("--start-time", arguments.start_time));
  ASSIGN_OR_RETURN(options.labels_complete_time,
                   ParseTimeOption("--labels-complete-from", arguments.labels_complete_time));
  options.assumes_new_rows = !arguments.assumption.empty();
  if (arguments.metrics_address) {
    const auto address = transport::Address::Parse(*arguments.metrics_address);
    RETURN_IF_ERROR(AddContext(address.status(), "--metrics-address"));
    options.metrics_address = *address;
  }
  if (arguments.replay_version) options.rollback_decision = {*arguments.replay_version, true};
  if (arguments.skip_version) options.rollback_decision = {*arguments.skip_version, false};
  options.on_note = PrintNote;
  options.is_stop_requested = HasStopSignal;
  RETURN_IF_ERROR(ingest::CompleteOptions(options));
  for (const std::string& text : arguments.skipped_offsets) {
    RETURN_IF_ERROR(ingest::AddSkippedOffsets(text, options));
  }
  return options;
}

Status RunIngestCommand(const IngestArguments& arguments) {
  ASSIGN_OR_RETURN(const ingest::IngestOptions options, ConvertArguments(arguments));
  ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, ResolveEndpoints(arguments.client));
  CatchStopSignals();
  std::signal(SIGPIPE, SIG_IGN);  // librdkafka's TLS connections would raise it.
  ASSIGN_OR_RETURN(const std::string summary, ingest::RunIngest(options, endpoints));
  return WriteOutput(summary + "\n");
}

void AddLabelJoinOptions(CLI::App& command, IngestArguments& arguments) {
  ingest::IngestOptions& options = arguments.options;
  CLI::Option* topic =
      command.add_option("--labels-topic", options.labels_topic,
                         "Topic of late labels, whose messages have --id-field and --label");
  for (CLI::Option* option :
       {command.add_option("--id-field", options.id_field, "Key of the id in both topics"),
        command.add_option("--label-delay", arguments.label_delay,
                           "How long a row waits for its label, such as 90s, 15m, 12h or 7d"),
        command
            .add_option("--default-label", arguments.default_label,
                        "Label of a row for which none has arrived")
            ->check(CLI::Range(0, 1))}) {
    option->needs(topic);
    topic->needs(option);
  }
  command
      .add_flag("--has-earlier-labels", options.has_earlier_labels,
                "The labels topic also covers the rows from before its first message")
      ->needs(topic);
  command
      .add_option("--labels-complete-from", arguments.labels_complete_time,
                  "Accept a recreated labels topic that covers the rows from this time on")
      ->needs(topic);
  command
      .add_option("--label-directory", options.label_directory,
                  "Where the labels are cached (default: ~/.cache/neurocut/labels)")
      ->needs(topic);
}

void AddRecoveryOptions(CLI::App& command, IngestArguments& arguments) {
  CLI::Option* replay =
      command
          .add_option("--replay-undone", arguments.replay_version,
                      "Learn again what the last rollback, which has this version, has undone")
          ->check(CLI::NonNegativeNumber);
  command
      .add_option("--skip-undone", arguments.skip_version,
                  "Continue without what the last rollback, which has this version, has undone")
      ->check(CLI::NonNegativeNumber)
      ->excludes(replay);
  command
      .add_option("--skip-offsets", arguments.skipped_offsets,
                  "[STREAM/]TOPIC:PARTITION:FIRST-LAST that must not be learned; may be repeated")
      ->allow_extra_args(false);
  command.add_option("--start-time", arguments.start_time,
                     "Skip the rows with an earlier event time");
  command
      .add_option("--assume", arguments.assumption,
                  "new: a new stream repeats no row that the model has learned")
      ->check(CLI::IsMember({"new"}));
  command
      .add_option("--change-options", arguments.options.options_revision,
                  "Store this command's label, weight and time options as this revision")
      ->check(CLI::PositiveNumber);
}

}  // namespace

void AddIngestCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("ingest", "Train on a Kafka topic of JSON objects, each exactly once");
  const auto arguments = std::make_shared<IngestArguments>();
  ingest::IngestOptions& options = arguments->options;
  command.add_option("--brokers", options.brokers, "HOST:PORT, separated by commas")->required();
  command.add_option("--topic", options.topic, "Topic of the transactions")->required();
  AddLabelOptions(command, options.table)->description("Key that holds the label");
  command.get_option("--negative")->description("Label value that means 0; may be repeated");
  CLI::Option* weight_field =
      command.add_option("--weight-field,--weight-column", options.table.weight_column,
                         "Key with the factor of each row's loss (default: 1)");
  command
      .add_flag("--no-weight-field,--no-weight-column", options.omits_weight_field,
                "Do not use the weight field of an earlier run")
      ->excludes(weight_field);
  command.add_option("--time-field", options.time_field,
                     "Key of the event time (default: the Kafka timestamp)");
  command.add_flag("--exact-times", options.table.has_exact_times,
                   "A Unix time such as \"1.711944e+09\" omits only zeros, and is not rounded");
  command.add_option("--score-field", options.score_field,
                     "Key of the score that was served, for metrics");
  command.add_option("--dead-letter-topic", options.dead_letter_topic,
                     "Topic for malformed messages (default: their partition stops)");
  AddLabelJoinOptions(command, *arguments);
  AddRecoveryOptions(command, *arguments);
  CLI::Option* group = command.add_option(
      "--group", options.group,
      "Consumer group that shares the partitions (default: one for this stream and cluster)");
  command
      .add_flag("--until-end", options.stops_at_end,
                "Read all partitions without a group, and exit at their end")
      ->excludes(group);
  command.add_flag("--assume-complete", options.are_rows_complete,
                   "The topic has all rows of both labels, even if they look like a backlog");
  command.add_option("--stream-name", options.stream_name,
                     "Name under which the cluster records the offsets (default: the topic)");
  command
      .add_option("--step-rows", options.step_rows,
                  "Most rows in a step (default: 100 to 10000, by the size of the topic)")
      ->check(CLI::Range(uint32_t{1}, uint32_t{model::kMaxRowsPerRequest}));
  command
      .add_option("--kafka-option", arguments->kafka_options,
                  "librdkafka property as KEY=VALUE, such as for TLS and SASL; may be repeated")
      ->allow_extra_args(false);
  command.add_option("--kafka-options-file", arguments->kafka_options_file,
                     "File with one such property on each line; use it for passwords");
  CLI::Option* metrics_address = command.add_option(
      "--metrics-address", arguments->metrics_address,
      "ADDRESS:PORT on which to serve /metrics. Beyond loopback it needs the next three options");
  ingest::MetricsCredentials& credentials = arguments->options.metrics_credentials;
  CLI::Option* certificate = command.add_option("--metrics-cert-file", credentials.certificate_file,
                                                "PEM certificate for TLS on that port");
  CLI::Option* key = command.add_option("--metrics-key-file", credentials.key_file, "Its key");
  CLI::Option* tokens =
      command.add_option("--metrics-token-file", credentials.token_file,
                         "Bearer tokens that the port accepts, or their hashes, one on each line");
  certificate->needs(metrics_address, key, tokens);
  key->needs(certificate);
  tokens->needs(certificate);
  AddClientOptions(command, arguments->client);
  SetCommandAction(command, [arguments] { return RunIngestCommand(*arguments); });
}

}  // namespace neurocut::tools
