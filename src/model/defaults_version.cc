#include "model/defaults_version.h"

#include "base/text_lines.h"
#include "model/toml_reader.h"

namespace neurocut::model {
namespace {

constexpr std::string_view kKey = "defaults_version";

}  // namespace

uint32_t ReadDefaultsVersion(TomlReader& reader, uint32_t implied_version) {
  return reader.ReadInteger(kKey, kFirstDefaultsVersion, kLatestDefaultsVersion)
      .value_or(implied_version);
}

StatusOr<std::string> PinDefaultsVersion(std::string_view toml_text, uint32_t version) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Parse(toml_text));
  if (reader.HasKey(kKey)) return std::string(toml_text);
  if (toml_text.starts_with(kByteOrderMark)) toml_text.remove_prefix(kByteOrderMark.size());
  return fmt::format("{} = {}\n{}", kKey, version, toml_text);
}

}  // namespace neurocut::model
