#include "model/defaults_version.h"

#include "model/toml_reader.h"

namespace neurocut::model {
namespace {

constexpr std::string_view kKey = "defaults.version";

}  // namespace

uint32_t ReadDefaultsVersion(TomlReader& reader, uint32_t implied_version) {
  if (reader.HasKey("defaults")) reader.RequireKey(kKey);
  return reader.ReadInteger(kKey, kFirstDefaultsVersion, kLatestDefaultsVersion)
      .value_or(implied_version);
}

StatusOr<std::string> PinDefaultsVersion(std::string_view toml_text, uint32_t version) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Parse(toml_text));
  if (reader.HasKey(kKey)) return std::string(toml_text);
  return fmt::format("{}\n[defaults]\nversion = {}\n", toml_text, version);
}

}  // namespace neurocut::model
