#include "transport/tls_session.h"

#include <openssl/x509v3.h>

#include "transport/address.h"

namespace neurocut::transport {

TlsSession::TlsSession(const TlsContext& context, Side side, ByteQueue& output)
    : output_(output), ssl_(SSL_new(context.native_handle())) {
  BIO* bio = BIO_new(GetBioMethod());
  NEUROCUT_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  side == Side::kClient ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

Status TlsSession::ExpectHost(const std::string& host) {
  const bool is_set =
      IsIpAddress(host)
          ? X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_.get()), host.c_str()) == 1
          : !host.empty() && SSL_set1_host(ssl_.get(), host.c_str()) == 1 &&
                SSL_set_tlsext_host_name(ssl_.get(), host.c_str()) == 1;
  return is_set ? OkStatus() : TakeOpenSslError(StatusCode::kUnavailable, "invalid TLS host name");
}

Status TlsSession::Decrypt(std::string_view ciphertext, ByteQueue& plaintext) {
  input_ = ciphertext;
  ERR_clear_error();
  int result = 0;
  do {
    const std::span<char> space = plaintext.Reserve(input_.size() + SSL3_RT_MAX_PLAIN_LENGTH);
    size_t count = 0;
    result = SSL_read_ex(ssl_.get(), space.data(), space.size(), &count);
    plaintext.Commit(count);
  } while (result == 1 && !input_.empty());
  input_ = {};

  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ || error == SSL_ERROR_ZERO_RETURN) {
    return OkStatus();
  }
  if (const auto verification = SSL_get_verify_result(ssl_.get()); verification != X509_V_OK) {
    ERR_clear_error();
    return MakeError(StatusCode::kUnauthenticated, "the peer's TLS certificate is invalid: {}",
                     X509_verify_cert_error_string(verification));
  }
  return TakeOpenSslError(StatusCode::kUnauthenticated, "TLS failed");
}

Status TlsSession::Encrypt(std::string_view plaintext) {
  // A record adds 22 bytes to at most 16 KiB.
  output_.Reserve(plaintext.size() + plaintext.size() / 512 + 32);
  size_t count = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &count) == 1) return OkStatus();
  return TakeOpenSslError(StatusCode::kUnavailable, "TLS encryption failed");
}

void TlsSession::WriteCloseNotify() {
  if (SSL_shutdown(ssl_.get()) < 0) ERR_clear_error();
}

std::string TlsSession::GetPeerName() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) return {};
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0) return {};
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
          static_cast<size_t>(ASN1_STRING_length(name))};
}

const BIO_METHOD* TlsSession::GetBioMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    NEUROCUT_CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, ReadCiphertext);
    BIO_meth_set_write_ex(method, WriteCiphertext);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

int TlsSession::ReadCiphertext(BIO* bio, char* data, size_t size, size_t* count) {
  std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  *count = input.copy(data, size);
  input.remove_prefix(*count);
  BIO_clear_retry_flags(bio);
  if (*count > 0) return 1;
  BIO_set_retry_read(bio);
  return 0;
}

int TlsSession::WriteCiphertext(BIO* bio, const char* data, size_t size, size_t* count) {
  static_cast<TlsSession*>(BIO_get_data(bio))->output_.Append({data, size});
  *count = size;
  return 1;
}

}  // namespace neurocut::transport
