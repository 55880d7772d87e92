#include "tools/cli/file_options.h"

#include "tools/cli/client_options.h"

namespace neurocut::tools {
namespace {

constexpr Duration kRetryNoteInterval = 5s;

}  // namespace

void AddNumberFormatOptions(CLI::App& command, TableOptions& table) {
  CLI::Option* decimal_comma = command.add_flag("--decimal-comma", table.has_decimal_comma,
                                                "Numbers in the file are written like 12,5");
  command
      .add_flag("--decimal-point", table.has_decimal_point,
                "In a file with semicolons, 1.234 is a fraction and not 1234")
      ->excludes(decimal_comma);
  command.add_flag("--exact-times", table.has_exact_times,
                   "A Unix time such as 1.711944e+09 omits only zeros, and is not rounded");
  command.add_flag("--quoted-line-breaks", table.has_quoted_line_breaks,
                   "A quoted cell may have lines that look like rows");
}

CLI::Option* AddLabelOptions(CLI::App& command, TableOptions& table) {
  CLI::Option* label =
      command.add_option("--label", table.label_column, "Column that holds the label")->required();
  CLI::Option* positive =
      command
          .add_option("--positive", table.positive_value,
                      "Label value that means 1 (default: labels are 0, 1, false or true)")
          ->needs(label);
  command
      .add_option("--negative", table.negative_values,
                  "Label value that means 0; may be repeated (default: the one other value)")
      ->allow_extra_args(false)
      ->needs(positive);
  return label;
}

CLI::Option* AddWeightOption(CLI::App& command, TableOptions& table) {
  return command.add_option("--weight-column", table.weight_column,
                            "Column with the factor of each row's loss (default: 1)");
}

void AddFileOptions(CLI::App& command, FileOptions& options) {
  command.add_option("FILE", options.path, "CSV or JSON Lines file, or - for standard input")
      ->required();
  AddReadingOptions(command, options);
}

void AddReadingOptions(CLI::App& command, FileOptions& options) {
  AddNumberFormatOptions(command, options.table);
  command
      .add_option("--retry-seconds", options.retry_seconds,
                  "How long to resend a request that is refused or unanswered")
      ->capture_default_str();
  AddClientOptions(command, options.client);
}

StatusOr<ClusterConnection> ConnectToCluster(const FileOptions& options, NoteHandler on_note) {
  ASSIGN_OR_RETURN(std::vector<Endpoint> endpoints, ResolveEndpoints(options.client));
  BlockingClient probe(endpoints);
  ASSIGN_OR_RETURN(ModelDescription model, FetchModelDescription(probe));
  RetryPolicy policy{.retry_timeout = std::chrono::seconds(options.retry_seconds)};
  policy.on_retry = [on_note = std::move(on_note),
                     noted_at = kDistantPast](const Status& error) mutable {
    if (BootClock::now() - noted_at < kRetryNoteInterval) return;
    noted_at = BootClock::now();
    on_note(fmt::format("Retrying: {}", GetMessage(error)));
  };
  auto client = std::make_unique<BlockingClient>(std::move(endpoints), std::move(policy));
  RETURN_IF_ERROR(ConfirmFields(*client, model));
  return ClusterConnection{std::move(model), std::move(client)};
}

}  // namespace neurocut::tools
