#include "api/status_page/status_page.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <string_view>

#include "api/status_page/page_files.h"

namespace neurocut::api {
namespace {

// The source expression that allows exactly this inline script or style.
std::string FormatHashSource(std::string_view text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return fmt::format("'sha256-{}'", absl::Base64Escape(digest));
}

}  // namespace

const StatusPage& GetStatusPage() {
  static const StatusPage kPage = {
      fmt::format(fmt::runtime(kPageHtml), fmt::arg("style", kPageStyle),
                  fmt::arg("script", kPageScript)),
      fmt::format("Content-Type: text/html; charset=utf-8\r\n"
                  "Content-Security-Policy: default-src 'none'; script-src {}; style-src {}; "
                  "connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
                  "frame-ancestors 'none'; require-trusted-types-for 'script'\r\n"
                  "X-Content-Type-Options: nosniff\r\n"
                  "Referrer-Policy: no-referrer\r\n"
                  "Cache-Control: no-cache\r\n",
                  FormatHashSource(kPageScript), FormatHashSource(kPageStyle))};
  return kPage;
}

}  // namespace neurocut::api
