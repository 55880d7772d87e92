#include "model/unicode.h"

#include <unicase.h>
#include <uninorm.h>
#include <unistr.h>

#include <cstdlib>
#include <memory>

#include "base/status.h"

namespace neurocut::model {
namespace {

// `convert(bytes, &size)` returns a buffer from malloc.
std::string ConvertText(std::string_view text, auto convert) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  // libunistring would replace invalid bytes with U+FFFD, and so merge distinct ids.
  if (text.empty() || u8_check(bytes, text.size()) != nullptr) return std::string(text);
  size_t size = 0;
  const std::unique_ptr<void, void (*)(void*)> converted(convert(bytes, &size), std::free);
  NEUROCUT_CHECK(converted != nullptr);
  return {static_cast<const char*>(converted.get()), size};
}

}  // namespace

std::string NormalizeUnicode(std::string_view text) {
  return ConvertText(text, [text](const uint8_t* bytes, size_t* size) {
    return u8_normalize(UNINORM_NFKC, bytes, text.size(), nullptr, size);
  });
}

std::string FoldUnicodeCase(std::string_view text) {
  return ConvertText(text, [text](const uint8_t* bytes, size_t* size) {
    return u8_casefold(bytes, text.size(), /*iso639_language=*/nullptr, UNINORM_NFC, nullptr, size);
  });
}

}  // namespace neurocut::model
