#include "tools/cli/admin_commands.h"

#include <simdjson.h>

#include <CLI/CLI.hpp>
#include <charconv>

#include "api/http/json_text.h"
#include "tools/cli/client_options.h"
#include "tools/cli/command.h"
#include "tools/client/admin_action.h"
#include "tools/client/admin_summary.h"
#include "tools/client/blocking_client.h"
#include "tools/client/guard_summary.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

struct AdminOptions {
  ClientOptions client;
  uint32_t retry_seconds = kDefaultAdminRetrySeconds;
  nlohmann::json request = nlohmann::json::object();  // Without an action, the state is only read.
};

using Formatter = std::string (*)(const nlohmann::json&);

StatusOr<std::string> SendAction(const std::vector<Endpoint>& endpoints, AdminOptions& options) {
  StatusOr<std::string> body =
      SendAdminAction(endpoints, options.request, std::chrono::seconds(options.retry_seconds));
  if (!absl::IsDeadlineExceeded(body.status())) return body;
  return MakeError(
      StatusCode::kDeadlineExceeded,
      "{}\nThe action may or may not take effect. To find out, repeat the command with "
      "--request-id {}",
      GetMessage(body.status()), options.request["request_id"].dump());
}

Status RunAdminCommand(AdminOptions& options, Formatter format_reply) {
  ASSIGN_OR_RETURN(std::vector<Endpoint> endpoints, ResolveEndpoints(options.client));
  ASSIGN_OR_RETURN(const std::string text,
                   ConvertResponse(options.request.contains("action")
                                       ? SendAction(endpoints, options)
                                       : BlockingClient(endpoints).Get(kAdminStatePath),
                                   format_reply));
  return WriteOutput(text);
}

// One subcommand. Each of its options sets a member of the request.
class AdminCommand {
 public:
  // With an empty `action`, the command reads the state.
  AdminCommand(CLI::App& parent, const std::string& name, const std::string& description,
               std::string_view action, Formatter format_reply)
      : command_(*parent.add_subcommand(name, description)) {
    AddClientOptions(command_, options_->client);
    SetCommandAction(command_, [options = options_, format_reply] {
      return RunAdminCommand(*options, format_reply);
    });
    if (action.empty()) return;
    options_->request["action"] = action;
    AddText("--request-id", "request_id",
            "An action with this id takes effect only once (default: a random id)");
    command_
        .add_option("--retry-seconds", options_->retry_seconds,
                    "How long to resend an action that is not confirmed")
        ->capture_default_str();
  }

  CLI::Option* AddText(const std::string& flag, std::string key, const std::string& description) {
    const auto parse = [](const std::string& text) -> StatusOr<nlohmann::json> {
      if (simdjson::validate_utf8(text)) return nlohmann::json(text);
      return absl::InvalidArgumentError("the text is not UTF-8");
    };
    return AddOption(flag, std::move(key), description, parse);
  }

  CLI::Option* AddInteger(const std::string& flag, std::string key,
                          const std::string& description) {
    const auto parse = [](const std::string& text) -> StatusOr<nlohmann::json> {
      uint64_t integer = 0;
      const char* const end = text.data() + text.size();
      if (std::from_chars(text.data(), end, integer) == std::from_chars_result{end}) {
        return nlohmann::json(integer);
      }
      return absl::InvalidArgumentError("expected a decimal integer from 0 to 2^64 - 1");
    };
    return AddOption(flag, std::move(key), description, parse)->type_name("UINT");
  }

  CLI::Option* AddRate(const std::string& flag, std::string key, const std::string& description) {
    const auto parse = [](const std::string& text) -> StatusOr<nlohmann::json> {
      ASSIGN_OR_RETURN(const float rate, api::ParseFloat32(text));
      return nlohmann::json(rate);
    };
    return AddOption(flag, std::move(key), description, parse)->type_name("FLOAT");
  }

  // Exactly one of the flags must be given. Its name, without the dashes, is the value of `key`.
  void AddChoice(const std::string& key, const std::map<std::string, std::string>& descriptions) {
    CLI::App& group = *command_.add_option_group(key);
    group.require_option(1);
    for (const auto& [name, description] : descriptions) {
      group.add_flag_callback(
          "--" + name, [options = options_, key, value = name] { options->request[key] = value; },
          description);
    }
  }

  void AddFlag(const std::string& flag, std::string key, const std::string& description) {
    command_.add_flag_callback(
        flag, [options = options_, key = std::move(key)] { options->request[key] = true; },
        description);
  }

 private:
  CLI::Option* AddOption(const std::string& flag, std::string key, const std::string& description,
                         StatusOr<nlohmann::json> (*parse)(const std::string&)) {
    const auto store = [options = options_, flag, key = std::move(key),
                        parse](const std::string& text) {
      StatusOr<nlohmann::json> value = parse(text);
      if (!value.ok()) throw CLI::ValidationError(flag, std::string(GetMessage(value.status())));
      options->request[key] = *std::move(value);
    };
    return command_.add_option_function<std::string>(flag, store, description);
  }

  CLI::App& command_;
  const std::shared_ptr<AdminOptions> options_ = std::make_shared<AdminOptions>();
};

void AddTrainingCommands(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("training", "Pause or resume training, or change its rates");
  group.require_subcommand(1);
  AdminCommand(group, "pause", "Refuse new batches, while scoring goes on", "pause",
               FormatPauseReply)
      .AddText("--producer", "producer_id", "Pause only this producer id");
  AdminCommand(group, "resume", "End a pause", "resume", FormatPauseReply)
      .AddText("--producer", "producer_id", "End the pause of this producer id");
  AdminCommand rates(group, "set-rates", "Change learning rates for all later steps", "set_rates",
                     FormatRatesReply);
  rates.AddInteger("--layer", "layer", "The layer; 0 is the input (default: every hidden layer)");
  rates.AddRate("--connection-rate", "connection_rate", "The rate of incoming connections");
  rates.AddRate("--bias-rate", "bias_rate", "The rate of biases");
  rates.AddRate("--clip", "clip", "The largest change of a connection or bias in one step");
  rates.AddRate("--output-rate", "output_rate", "The rate of output weights");
  rates.AddRate("--output-bias-rate", "output_bias_rate", "The rate of the model's output bias");
  const AdminCommand show(group, "show", "Show the pauses, the rates and the latest admin actions",
                          "", FormatTrainingState);
}

void AddGuardCommands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand(
      "guards", "Change the limits on runs of one label, or suspend required fields");
  group.require_subcommand(1);
  AdminCommand limits(group, "set", "Set or lift the limits on runs and feeds of one label",
                      "set_run_limits", FormatGuardsReply);
  limits.AddInteger("--max-negative-run", "max_negative_run", "For label 0; 0 lifts the limit");
  limits.AddInteger("--max-positive-run", "max_positive_run", "For label 1; 0 lifts the limit");
  limits.AddInteger(
      "--feed-burst-rows", "feed_burst_rows",
      "The largest surplus of the rarer label, counted as at least 20; 0 lifts the limit");
  limits.AddInteger("--feed-interval-rows", "feed_interval_rows",
                    "Rows of the other label that usually come with 4 of the rarer one");
  AdminCommand(group, "suspend", "Score transactions that lack a required field",
               "suspend_required_fields", FormatGuardsReply)
      .AddText("--field", "field", "The field (default: every required field)");
  AdminCommand(group, "restore", "End a suspension", "restore_required_fields", FormatGuardsReply)
      .AddText("--field", "field", "The field (default: every required field)");
  const AdminCommand show(group, "show", "Show the limits, the present run and the required fields",
                          "", FormatGuardsReply);
}

void AddFieldCommands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("fields", "Add a field to the running model");
  group.require_subcommand(1);
  AdminCommand add(group, "add", "Add a field as one version; it cannot be removed", "add_field",
                   FormatFieldAction);
  add.AddText("NAME", "field", "The field's name")->required();
  add.AddChoice("type", {{"categorical", "Each value is a category"},
                         {"numeric", "Values are numbers, in logarithmic buckets"}});
}

void AddSnapshotCommands(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("snapshot", "Manage the versions that a rollback can restore");
  group.require_subcommand(1);
  const AdminCommand create(group, "create", "Keep the present version until it is deleted",
                            "create_snapshot", FormatSnapshotAction);
  const AdminCommand list(group, "list", "List the snapshots", "", FormatSnapshots);
  AdminCommand(group, "delete", "Delete a snapshot", "delete_snapshot", FormatSnapshotAction)
      .AddInteger("VERSION", "snapshot_version", "The snapshot's version")
      ->required();
}

}  // namespace

void AddAdminCommands(CLI::App& app) {
  AddTrainingCommands(app);
  AddGuardCommands(app);
  AddFieldCommands(app);
  AddSnapshotCommands(app);
  AdminCommand rollback(app, "rollback", "Commit a snapshot's parameters as a new version",
                        "rollback", FormatSnapshotAction);
  rollback.AddInteger("--to-version", "to_version", "A snapshot's version, or the cluster's first")
      ->required();
  rollback.AddFlag(
      "--allow-downtime", "allow_downtime",
      "If the servers lack the memory for both versions, stop scoring while they reload");
}

}  // namespace neurocut::tools
