#include "transport/credentials.h"

#include <absl/strings/escaping.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>
#include <vector>

#include "transport/address.h"
#include "transport/openssl.h"

namespace neurocut::transport {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;
using Certificate = OpenSslPointer<X509, X509_free>;
using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr char kValidFrom[] = "20000101000000Z";
constexpr int kValidDayCount = 3653;
constexpr char kCipherSuites[] =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";

struct Signer {
  Certificate certificate;
  Key key;
};

// Makes an encrypted key an error instead of a terminal prompt.
int RefusePassword(char*, int, int, void*) { return -1; }

StatusOr<Signer> ParseAuthority(const Credential& authority) {
  const Bio certificate(BIO_new_mem_buf(authority.certificate_pem.c_str(), -1));
  const Bio key(BIO_new_mem_buf(authority.key_pem.c_str(), -1));
  Signer signer{Certificate(PEM_read_bio_X509(certificate.get(), nullptr, nullptr, nullptr)),
                Key(PEM_read_bio_PrivateKey(key.get(), nullptr, RefusePassword, nullptr))};
  if (!signer.certificate || !signer.key ||
      X509_check_private_key(signer.certificate.get(), signer.key.get()) != 1) {
    return TakeOpenSslError(StatusCode::kInvalidArgument, "invalid certificate authority");
  }
  return signer;
}

bool SetSubjectAndValidity(X509* certificate, const std::string& name) {
  uint64_t serial_number = 0;
  return RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof(serial_number)) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number | 1) == 1 &&
         X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kValidFrom) == 1 &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDayCount, 0, nullptr) != nullptr &&
         X509_NAME_add_entry_by_NID(
             X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
             reinterpret_cast<const unsigned char*>(name.data()), name.size(), -1, 0) == 1;
}

bool AddExtensions(X509* certificate, X509* issuer, const Extensions& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    if (!extension || X509_add_ext(certificate, extension.get(), -1) != 1) return false;
  }
  return true;
}

std::string CopyContent(const Bio& memory) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &data);
  return {data, size};
}

// The certificate is self-signed if `signer` is null.
StatusOr<Credential> CreateCredential(const std::string& name, const Extensions& extensions,
                                      const Signer* signer,
                                      const Key& key = Key(EVP_EC_gen("P-256"))) {
  const Certificate certificate(X509_new());
  const Bio certificate_pem(BIO_new(BIO_s_mem()));
  const Bio key_pem(BIO_new(BIO_s_mem()));
  X509* issuer = signer != nullptr ? signer->certificate.get() : certificate.get();
  EVP_PKEY* signing_key = signer != nullptr ? signer->key.get() : key.get();
  if (!key || !certificate || !SetSubjectAndValidity(certificate.get(), name) ||
      X509_set_pubkey(certificate.get(), key.get()) != 1 ||
      X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer)) != 1 ||
      !AddExtensions(certificate.get(), issuer, extensions) ||
      X509_sign(certificate.get(), signing_key, EVP_sha256()) <= 0 ||
      PEM_write_bio_X509(certificate_pem.get(), certificate.get()) != 1 ||
      PEM_write_bio_PrivateKey(key_pem.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) !=
          1) {
    return TakeOpenSslError(StatusCode::kInvalidArgument,
                            fmt::format("cannot create a certificate for \"{}\"", name));
  }
  return Credential{CopyContent(certificate_pem), CopyContent(key_pem)};
}

Extensions MakeAuthorityExtensions() {
  return {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
          {NID_key_usage, "critical,keyCertSign,cRLSign"},
          {NID_subject_key_identifier, "hash"}};
}

// etcd refuses servers and gateways by these two names; see CreateControllerAuthorities.
StatusOr<std::set<std::string>> ListCertifiedHosts(std::span<const std::string> hosts) {
  std::set<std::string> certified_hosts = {"localhost", "127.0.0.1"};
  for (const std::string& host : hosts) {
    RETURN_IF_ERROR(ValidateHost(host));
    certified_hosts.insert(host);
  }
  return certified_hosts;
}

std::string FormatNameConstraints(const std::set<std::string>& hosts) {
  std::string constraints = "critical";
  for (const std::string& host : hosts) {
    if (IsIpAddress(host)) {
      constraints += fmt::format(
          ",permitted;IP:{}/{}", host,
          host.contains(':') ? "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff" : "255.255.255.255");
      continue;
    }
    constraints += ",permitted;DNS:" + host;
    // A permitted name includes its subdomains, and a host may be named like a top-level domain.
    const auto is_subdomain = [&](const std::string& other) { return other.ends_with("." + host); };
    if (std::ranges::none_of(hosts, is_subdomain)) constraints += ",excluded;DNS:." + host;
  }
  return constraints;
}

std::string GetCommonName(const X509* certificate) {
  std::array<char, ub_common_name + 1> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                            name.size());
  return name.data();
}

StatusOr<std::string> CopyAuthority(const Signer& signer, const std::string& key_usages,
                                    const std::string& name_constraints) {
  Extensions extensions = MakeAuthorityExtensions();
  extensions.emplace_back(NID_ext_key_usage, key_usages);
  extensions.emplace_back(NID_name_constraints, name_constraints);
  ASSIGN_OR_RETURN(
      const Credential credential,
      CreateCredential(GetCommonName(signer.certificate.get()), extensions, nullptr, signer.key));
  return credential.certificate_pem;
}

StatusOr<Credential> IssueCertificate(const Credential& authority, const std::string& node_name,
                                      const std::set<std::string>& hosts) {
  ASSIGN_OR_RETURN(const Signer signer, ParseAuthority(authority));
  std::string alternative_names;
  for (const std::string& host : hosts) {
    alternative_names += (IsIpAddress(host) ? ",IP:" : ",DNS:") + host;
  }
  return CreateCredential(node_name,
                          {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, "serverAuth,clientAuth"},
                           {NID_subject_key_identifier, "hash"},
                           {NID_authority_key_identifier, "keyid"},
                           {NID_subject_alt_name, alternative_names.substr(1)}},
                          &signer);
}

// `peer_names` points to a std::vector<std::string>. See GetCertificateName for the suffix.
int VerifyNamedPeer(X509_STORE_CTX* store, void* peer_names) {
  if (X509_verify_cert(store) != 1) return 0;
  const std::string name = GetCommonName(X509_STORE_CTX_get0_cert(store));
  const auto& names = *static_cast<const std::vector<std::string>*>(peer_names);
  if (std::ranges::count(names, name.substr(0, name.find('#'))) > 0) return 1;
  X509_STORE_CTX_set_error(store, X509_V_ERR_HOSTNAME_MISMATCH);
  return 0;
}

StatusOr<std::shared_ptr<SSL_CTX>> CreateContext(int verify_mode) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context.get(), kCipherSuites) != 1 ||
      // Some system configurations prefer P-384, which makes a handshake much slower.
      SSL_CTX_set1_groups_list(context.get(), "X25519:P-256:P-384") != 1 ||
      SSL_CTX_set_num_tickets(context.get(), 0) != 1) {
    return TakeOpenSslError(StatusCode::kInternal, "cannot create a TLS context");
  }
  SSL_CTX_set_options(context.get(), SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  // An idle connection then holds no record buffers, and a handshake omits the root certificate.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_default_passwd_cb(context.get(), RefusePassword);
  SSL_CTX_set_verify(context.get(), verify_mode, nullptr);
  return context;
}

Status EnableTls12(SSL_CTX* context) {
  if (SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) != 1 ||
      SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM+AES128:ECDHE+AESGCM:ECDHE+CHACHA20") != 1) {
    return TakeOpenSslError(StatusCode::kInternal, "cannot enable TLS 1.2");
  }
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  return OkStatus();
}

Status CheckLoaded(int result, std::string_view kind, const std::filesystem::path& path) {
  if (result == 1) return OkStatus();
  return TakeOpenSslError(StatusCode::kInvalidArgument,
                          fmt::format("cannot load the TLS {} \"{}\"", kind, path.string()));
}

Status LoadAuthority(SSL_CTX* context, const std::filesystem::path& path) {
  return CheckLoaded(SSL_CTX_load_verify_file(context, path.c_str()), "authority", path);
}

Status LoadIdentity(SSL_CTX* context, const TlsFiles& files) {
  RETURN_IF_ERROR(
      CheckLoaded(SSL_CTX_use_certificate_chain_file(context, files.certificate.c_str()),
                  "certificate", files.certificate));
  RETURN_IF_ERROR(CheckLoaded(
      SSL_CTX_use_PrivateKey_file(context, files.key.c_str(), SSL_FILETYPE_PEM), "key", files.key));
  return CheckLoaded(SSL_CTX_check_private_key(context), "key", files.key);
}

}  // namespace

StatusOr<Credential> CreateCertificateAuthority(const std::string& name) {
  return CreateCredential(name, MakeAuthorityExtensions(), nullptr);
}

StatusOr<std::string> CreateConstrainedAuthority(const Credential& authority,
                                                 std::span<const std::string> hosts) {
  ASSIGN_OR_RETURN(const Signer signer, ParseAuthority(authority));
  ASSIGN_OR_RETURN(const std::set<std::string> certified_hosts, ListCertifiedHosts(hosts));
  return CopyAuthority(signer, "serverAuth", FormatNameConstraints(certified_hosts));
}

StatusOr<std::string> CreateControllerAuthorities(const Credential& authority) {
  ASSIGN_OR_RETURN(const Signer signer, ParseAuthority(authority));
  std::string certificates;
  for (const char* constraints :
       {"critical,excluded;DNS:localhost", "critical,excluded;IP:127.0.0.1/255.255.255.255"}) {
    ASSIGN_OR_RETURN(const std::string certificate,
                     CopyAuthority(signer, "serverAuth,clientAuth", constraints));
    certificates += certificate;
  }
  return certificates;
}

StatusOr<Credential> IssueNodeCertificate(const Credential& authority, const std::string& node_name,
                                          std::span<const std::string> hosts) {
  ASSIGN_OR_RETURN(const std::set<std::string> certified_hosts, ListCertifiedHosts(hosts));
  return IssueCertificate(authority, node_name, certified_hosts);
}

StatusOr<Credential> IssueControllerCertificate(const Credential& authority,
                                                const std::string& node_name,
                                                const std::string& host) {
  RETURN_IF_ERROR(ValidateHost(host));
  return IssueCertificate(authority, node_name, {host});
}

StatusOr<std::string> GenerateBearerToken() {
  std::array<char, 32> bytes{};
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size()) != 1) {
    return TakeOpenSslError(StatusCode::kInternal, "cannot generate a bearer token");
  }
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

StatusOr<TlsContext> TlsContext::CreateMutual(const TlsFiles& files,
                                              std::vector<std::string> peer_names) {
  ASSIGN_OR_RETURN(auto context, CreateContext(SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT));
  RETURN_IF_ERROR(LoadAuthority(context.get(), files.authority));
  RETURN_IF_ERROR(LoadIdentity(context.get(), files));
  if (peer_names.empty()) return TlsContext(std::move(context));
  const auto owner =
      std::make_shared<std::pair<std::shared_ptr<SSL_CTX>, std::vector<std::string>>>(
          context, std::move(peer_names));
  SSL_CTX_set_cert_verify_callback(context.get(), VerifyNamedPeer, &owner->second);
  return TlsContext(std::shared_ptr<SSL_CTX>(owner, context.get()));
}

StatusOr<TlsContext> TlsContext::CreateServer(const TlsFiles& files) {
  ASSIGN_OR_RETURN(auto context, CreateContext(SSL_VERIFY_NONE));
  RETURN_IF_ERROR(EnableTls12(context.get()));
  RETURN_IF_ERROR(LoadIdentity(context.get(), files));
  return TlsContext(std::move(context));
}

StatusOr<TlsContext> TlsContext::CreateClient(const std::filesystem::path& authority) {
  ASSIGN_OR_RETURN(auto context, CreateContext(SSL_VERIFY_PEER));
  RETURN_IF_ERROR(EnableTls12(context.get()));
  RETURN_IF_ERROR(authority.empty() ? CheckLoaded(SSL_CTX_set_default_verify_paths(context.get()),
                                                  "authority", X509_get_default_cert_dir())
                                    : LoadAuthority(context.get(), authority));
  return TlsContext(std::move(context));
}

}  // namespace neurocut::transport
