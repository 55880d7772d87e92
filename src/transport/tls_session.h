#pragma once

#include <openssl/ssl.h>

#include <string>
#include <string_view>

#include "base/status.h"
#include "transport/byte_queue.h"
#include "transport/credentials.h"
#include "transport/openssl.h"

namespace neurocut::transport {

// One TLS connection as a transformation of buffers, with no I/O. Not thread-safe. After an error
// it must not be used again, and the output may end with an alert for the peer.
class TlsSession {
 public:
  enum class Side { kClient, kServer };

  // All records for the peer are appended to `output`, which must outlive the session.
  TlsSession(const TlsContext& context, Side side, ByteQueue& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Before the handshake: requires a server certificate that is valid for `host`.
  Status ExpectHost(const std::string& host);

  // Consumes all of `ciphertext`, advances the handshake and appends to `plaintext`. A client
  // starts its handshake with an empty `ciphertext`.
  Status Decrypt(std::string_view ciphertext, ByteQueue& plaintext);
  // Requires IsEstablished.
  Status Encrypt(std::string_view plaintext);
  void WriteCloseNotify();

  bool IsEstablished() const { return SSL_is_init_finished(ssl_.get()) == 1; }
  bool HasReceivedCloseNotify() const {
    return (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
  }
  // The common name of the peer's certificate; empty if there is none.
  std::string GetPeerName() const;

 private:
  static const BIO_METHOD* GetBioMethod();
  static int ReadCiphertext(BIO* bio, char* data, size_t size, size_t* count);
  static int WriteCiphertext(BIO* bio, const char* data, size_t size, size_t* count);

  std::string_view input_;  // Empty outside Decrypt.
  ByteQueue& output_;
  OpenSslPointer<SSL, SSL_free> ssl_;
};

}  // namespace neurocut::transport
