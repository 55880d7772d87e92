// A buffered, non-blocking byte stream over TCP or TLS, and a listener that accepts such streams.
//
// Neither is thread-safe: one thread runs the io_context and makes all calls, and the io_context
// must outlive the objects. No method calls a handler before it returns. Any method, including the
// destructor, may be called from a handler.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"
#include "transport/address.h"
#include "transport/credentials.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace neurocut::transport {

// Bytes are counted on the wire, so they include TLS overhead.
struct StreamCounters {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t send_calls = 0;
  uint64_t receive_calls = 0;
};

struct StreamHandlers {
  // Optional. The connection and the TLS handshake are complete.
  std::move_only_function<void()> on_open;
  // Gets all unconsumed input, which is valid only during the call, and returns how many bytes it
  // consumed. It is called again when more input arrives or reading resumes, so it must consume
  // every complete message or pause. It must also bound the input that it leaves unconsumed.
  std::move_only_function<size_t(std::string_view input)> on_data;
  // Optional. The peer has ended its stream, and on_data has had all input. If this is set, the
  // stream stays open for output until CloseAfterFlush. It may be called more than once.
  std::move_only_function<void()> on_input_end;
  // Optional. Output that an earlier Flush left queued has now all been passed to the kernel.
  std::move_only_function<void()> on_drained;
  // The last call, made at most once. `cause` is OK after the peer's end of stream and after
  // CloseAfterFlush, kUnauthenticated after a failed TLS handshake, and kUnavailable otherwise.
  std::move_only_function<void(Status cause)> on_close;
};

struct ConnectOptions {
  std::optional<TlsContext> tls;
  // If false, the caller must check GetPeerName.
  bool verify_host_name = true;
  // For name resolution and the TCP handshake. The caller bounds the TLS handshake.
  Duration timeout = 1500ms;
};

// What the kernel knows about output that it has accepted.
struct TransmitState {
  bool has_pending_bytes = false;
  // A segment or a window probe is unanswered. False while a paused peer's window is closed.
  bool is_awaiting_acknowledgement = false;
  Duration time_since_acknowledgement{};
};

// TCP does not tell a peer that has closed from one that has only shut down its sending side. Both
// are kHalfClosed, until the first kind answers output with a reset.
enum class PeerState { kOpen, kHalfClosed, kClosed };

// Destroying a stream closes it at once, discards queued output and calls no handler. With TLS
// and no queued output, it sends close_notify first.
class Stream {
 public:
  // Start resolves `address` off the thread and connects. Failures go to on_close.
  static std::unique_ptr<Stream> Connect(boost::asio::io_context& io_context, Address address,
                                         ConnectOptions options = {});
  // Takes ownership of `descriptor`, a connected TCP socket, as the server side.
  static std::unique_ptr<Stream> Adopt(boost::asio::io_context& io_context, int descriptor,
                                       const std::optional<TlsContext>& tls);

  virtual ~Stream() = default;

  // Call it once, before Flush. `counters`, if not null, must outlive the stream.
  virtual void Start(StreamHandlers handlers, StreamCounters* counters = nullptr) = 0;

  // Copies `bytes` to the output buffer. Allowed before on_open; ignored once closing.
  virtual void Append(std::string_view bytes) = 0;
  // Sends all output with one system call. What the kernel does not take, and output that is
  // flushed before on_open, follows without another call.
  virtual void Flush() = 0;
  // Output that the kernel has not taken yet. The caller bounds it.
  virtual size_t GetQueuedByteCount() const = 0;

  // The kernel then takes no output while it has `byte_count` bytes that it has not sent yet, so
  // later output waits behind few. Requires a connected stream.
  virtual void LimitUnsentBytes(int byte_count) = 0;

  // While reading is paused there is no on_data call, and the peer's close may go unnoticed.
  virtual void PauseReading() = 0;
  virtual void ResumeReading() = 0;

  // Sends a delayed TCP acknowledgement now. For input that gets no response: a peer with Nagle's
  // algorithm holds its next write back until the acknowledgement, which takes up to 40 ms.
  virtual void AcknowledgeInput() = 0;

  // Sends the remaining output and the end of stream, discards input until the peer closes (a
  // reset could destroy the output), and calls on_close. The caller bounds the wait.
  virtual void CloseAfterFlush() = 0;

  // The common name of the peer's verified certificate; empty if there is none.
  virtual std::string GetPeerName() const = 0;
  // See transport::CheckPeerUser. After a success it makes no more system calls.
  virtual Status CheckPeerUser() = 0;
  // The address given to Connect, or the source of an accepted connection.
  virtual const Address& peer_address() const = 0;
  virtual TransmitState GetTransmitState() = 0;
  // Makes a system call, and works while reading is paused.
  virtual PeerState GetPeerState() = 0;
};

// Destroying a listener closes its socket; accepted streams stay open.
class Listener {
 public:
  using AcceptHandler = std::move_only_function<void(std::unique_ptr<Stream>)>;

  // Binds and listens; port 0 picks a free port. Blocks to resolve a host name. Refuses an address
  // beyond loopback without `tls`.
  static StatusOr<std::unique_ptr<Listener>> Open(boost::asio::io_context& io_context,
                                                  const Address& address,
                                                  std::optional<TlsContext> tls);

  virtual ~Listener() = default;

  // Call it once. `on_accept` gets streams that are not started yet.
  virtual void Start(AcceptHandler on_accept) = 0;
  // Has the port that was bound.
  virtual const Address& address() const = 0;
};

}  // namespace neurocut::transport
