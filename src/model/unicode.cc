#include "model/unicode.h"

#include <uninorm.h>
#include <unistr.h>

#include <cstdlib>
#include <memory>

#include "base/status.h"

namespace neurocut::model {

std::string NormalizeUnicode(std::string_view text) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  // u8_normalize would replace invalid bytes with U+FFFD, and so merge distinct ids.
  if (text.empty() || u8_check(bytes, text.size()) != nullptr) return std::string(text);
  size_t size = 0;
  const std::unique_ptr<void, void (*)(void*)> normalized(
      u8_normalize(UNINORM_NFKC, bytes, text.size(), nullptr, &size), std::free);
  NEUROCUT_CHECK(normalized != nullptr);
  return {static_cast<const char*>(normalized.get()), size};
}

}  // namespace neurocut::model
