// Certificates, bearer tokens and TLS settings. All functions are thread-safe.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"

struct ssl_ctx_st;

namespace neurocut::transport {

// An ECDSA P-256 key and its certificate. Certificates are valid from the year 2000 until 10 years
// after their creation, so that a wall clock that is behind does not split the cluster.
struct Credential {
  std::string certificate_pem;
  std::string key_pem;  // Secret and unencrypted.
};

// `name` becomes the subject's common name: 1 to 64 bytes.
StatusOr<Credential> CreateCertificateAuthority(const std::string& name);

// Returns a server and client certificate whose common name is `node_name`. It is valid for
// `hosts` (names or IP addresses), "localhost" and 127.0.0.1.
StatusOr<Credential> IssueNodeCertificate(const Credential& authority, const std::string& node_name,
                                          std::span<const std::string> hosts);

// Like IssueNodeCertificate, but valid for `host` only, which CreateControllerAuthorities requires.
StatusOr<Credential> IssueControllerCertificate(const Credential& authority,
                                                const std::string& node_name,
                                                const std::string& host);

// Returns two more certificates for the authority's name and key, in PEM format. One excludes the
// name "localhost", and the other 127.0.0.1. A verifier that trusts only these, and tries both as
// Go does, accepts each certificate of IssueControllerCertificate, and none of
// IssueNodeCertificate.
StatusOr<std::string> CreateControllerAuthorities(const Credential& authority);

// Returns a second certificate for the authority's name and key, in PEM format. A client that
// trusts only this one accepts server certificates for `hosts`, "localhost" and 127.0.0.1, and no
// others.
StatusOr<std::string> CreateConstrainedAuthority(const Credential& authority,
                                                 std::span<const std::string> hosts);

// Returns 256 bits from the system's secure generator as 64 hexadecimal digits.
StatusOr<std::string> GenerateBearerToken();

// Paths of PEM files.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

// Immutable TLS 1.3 settings: AES-128-GCM preferred, no session resumption. Copies share one
// OpenSSL context. Errors name the file that could not be loaded.
class TlsContext {
 public:
  // For either side. Presents the certificate, and requires one signed by `files.authority`.
  // Unless `peer_names` is empty, that certificate must belong to one of those nodes.
  static StatusOr<TlsContext> CreateMutual(const TlsFiles& files,
                                           std::vector<std::string> peer_names = {});
  // Presents the certificate and asks for none. Ignores `files.authority`. Also accepts TLS 1.2
  // with ECDHE and AEAD ciphers, the newest version that some proxies offer by default.
  static StatusOr<TlsContext> CreateServer(const TlsFiles& files);
  // Presents no certificate. An empty `authority` selects the system's authorities. Accepts
  // TLS 1.2 like CreateServer.
  static StatusOr<TlsContext> CreateClient(const std::filesystem::path& authority);

  ssl_ctx_st* native_handle() const { return context_.get(); }

 private:
  explicit TlsContext(std::shared_ptr<ssl_ctx_st> context) : context_(std::move(context)) {}

  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace neurocut::transport
