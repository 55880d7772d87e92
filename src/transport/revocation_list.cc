#include "transport/revocation_list.h"

#include <openssl/pem.h>
#include <openssl/x509.h>

#include <array>

#include "transport/openssl.h"

namespace neurocut::transport {
namespace {

using BigNumber = OpenSslPointer<BIGNUM, BN_free>;

constexpr size_t kMaxSerialNumberDigits = 40;  // RFC 5280, section 4.1.2.2.

bool AddRevocation(X509_CRL* list, const std::string& serial_number, ASN1_TIME* time) {
  BIGNUM* parsed = nullptr;
  if (BN_hex2bn(&parsed, serial_number.c_str()) == 0) return false;
  const BigNumber number(parsed);
  const OpenSslPointer<ASN1_INTEGER, ASN1_INTEGER_free> integer(
      BN_to_ASN1_INTEGER(number.get(), nullptr));
  OpenSslPointer<X509_REVOKED, X509_REVOKED_free> entry(X509_REVOKED_new());
  return integer && entry && X509_REVOKED_set_serialNumber(entry.get(), integer.get()) == 1 &&
         X509_REVOKED_set_revocationDate(entry.get(), time) == 1 &&
         X509_CRL_add0_revoked(list, entry.release()) == 1;
}

}  // namespace

StatusOr<std::string> ReadSerialNumber(const std::filesystem::path& path) {
  const OpenSslPointer<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
  const OpenSslPointer<X509, X509_free> certificate(
      file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr);
  const BigNumber number(
      certificate ? ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificate.get()), nullptr)
                  : nullptr);
  char* digits = number ? BN_bn2hex(number.get()) : nullptr;
  if (digits == nullptr) {
    return TakeOpenSslError(StatusCode::kInvalidArgument,
                            fmt::format("cannot load the TLS certificate \"{}\"", path.string()));
  }
  std::string serial_number = digits;
  OPENSSL_free(digits);
  return serial_number;
}

bool IsSerialNumber(std::string_view text) {
  return !text.empty() && text.size() <= kMaxSerialNumberDigits &&
         text.find_first_not_of("0123456789ABCDEF") == std::string_view::npos;
}

StatusOr<std::string> FormatRevocationList(std::span<const std::string> serial_numbers) {
  // The format requires a signature, and no node has the authority's key. Ed25519 is deterministic.
  static constexpr std::array<unsigned char, 32> kPlaceholderKey{};
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(EVP_PKEY_new_raw_private_key(
      EVP_PKEY_ED25519, nullptr, kPlaceholderKey.data(), kPlaceholderKey.size()));
  const OpenSslPointer<ASN1_TIME, ASN1_TIME_free> time(ASN1_TIME_set(nullptr, 0));
  const OpenSslPointer<X509_CRL, X509_CRL_free> list(X509_CRL_new());
  bool is_valid = key && time && list &&
                  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
                  X509_CRL_set1_lastUpdate(list.get(), time.get()) == 1;
  for (const std::string& serial_number : serial_numbers) {
    is_valid = is_valid && AddRevocation(list.get(), serial_number, time.get());
  }
  is_valid = is_valid && X509_CRL_sign(list.get(), key.get(), nullptr) > 0;
  unsigned char* bytes = nullptr;
  const int size = is_valid ? i2d_X509_CRL(list.get(), &bytes) : 0;
  if (size <= 0) return TakeOpenSslError(StatusCode::kInternal, "cannot create a revocation list");
  std::string encoded(reinterpret_cast<const char*>(bytes), size);
  OPENSSL_free(bytes);
  return encoded;
}

}  // namespace neurocut::transport
