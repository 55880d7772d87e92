#include "transport/handshake_queue.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <set>
#include <thread>

#include "tests/transport/test_node.h"
#include "transport/tls_session.h"

namespace neurocut::transport {
namespace {

namespace asio = boost::asio;

// Counts the iterations of `io_context`, until it is stopped.
void CountIterations(asio::io_context& io_context, int& count) {
  asio::post(io_context, [&] {
    ++count;
    CountIterations(io_context, count);
  });
}

// Returns the iteration of each handshake, after `closed_count` clients that have sent a
// ClientHello and closed, and `open_count` that have only sent one.
std::vector<int> RunHandshakeBurst(size_t closed_count, size_t open_count) {
  struct Observations {
    asio::io_context io_context{1};
    int iteration_count = 0;
    size_t remaining_count = 0;  // Of the handshakes and the closes.
    std::vector<int> handshake_iterations;

    void FinishConnection() {
      if (--remaining_count == 0) io_context.stop();
    }
  } observed;
  observed.remaining_count = closed_count + open_count;
  const Credential authority = CreateCertificateAuthority("authority").value();
  ScratchDirectory directory;
  const TlsFiles files = directory.WriteTlsFiles(authority, authority, "server");
  const TlsContext server_tls = TlsContext::CreateServer(files).value();
  const auto observe_handshake = [](SSL*, int*, void* argument) {
    auto& observations = *static_cast<Observations*>(argument);
    observations.handshake_iterations.push_back(observations.iteration_count);
    std::this_thread::sleep_for(6ms);  // More than the budget of any iteration.
    observations.FinishConnection();
    return SSL_CLIENT_HELLO_SUCCESS;
  };
  SSL_CTX_set_client_hello_cb(server_tls.native_handle(), observe_handshake, &observed);

  ByteQueue client_hello;
  ByteQueue plaintext;
  const TlsContext client_tls = TlsContext::CreateClient(files.authority).value();
  TlsSession client(client_tls, TlsSession::Side::kClient, client_hello);
  EXPECT_EQ(client.Decrypt({}, plaintext), OkStatus());
  using Tcp = asio::ip::tcp;
  Tcp::acceptor acceptor(observed.io_context, {asio::ip::address_v4::loopback(), 0});
  std::vector<Tcp::socket> clients;
  std::vector<std::unique_ptr<Stream>> streams;
  while (streams.size() < closed_count + open_count) {
    clients.emplace_back(observed.io_context).connect(acceptor.local_endpoint());
    clients.back().send(asio::buffer(client_hello.view()));
    if (streams.size() < closed_count) clients.back().close();
    streams.push_back(Stream::Adopt(observed.io_context, acceptor.accept().release(), server_tls));
    streams.back()->Start({.on_close = [&](const Status&) { observed.FinishConnection(); }});
  }
  CountIterations(observed.io_context, observed.iteration_count);
  observed.io_context.run_for(60s);
  return observed.handshake_iterations;
}

TEST(HandshakeQueueTest, OtherHandlersRunBetweenTheHandshakesOfABurst) {
  const std::vector<int> iterations = RunHandshakeBurst(/*closed_count=*/0, /*open_count=*/10);
  EXPECT_EQ(std::set(iterations.begin(), iterations.end()).size(), 10);
}

TEST(HandshakeQueueTest, ClientThatHasClosedCostsNoHandshake) {
  EXPECT_EQ(RunHandshakeBurst(/*closed_count=*/8, /*open_count=*/2).size(), 2);
}

TEST(HandshakeQueueTest, NewestAndOldestOfALongQueueTakeTurns) {
  asio::io_context io_context(1);
  std::vector<int> calls;
  for (int index = 0; index < 7; ++index) {
    const auto run_handshake = [&calls, index] {
      calls.push_back(index);
      return index != 1 && index != 2;  // A closed connection uses no turn.
    };
    asio::use_service<HandshakeQueue>(io_context)
        .Enqueue(run_handshake, BootClock::now() - HandshakeQueue::kLongQueueDelay);
  }
  io_context.run();
  EXPECT_EQ(calls, (std::vector{0, 6, 1, 2, 3, 5, 4}));
}

TEST(HandshakeQueueTest, RunsInOrderAndReleasesTheRemainderWithItsContext) {
  const auto calls = std::make_shared<std::vector<int>>();
  {
    asio::io_context io_context(1);
    for (const int index : {0, 1, 2}) {
      asio::use_service<HandshakeQueue>(io_context)
          .Enqueue(
              [calls, index] {
                calls->push_back(index);
                std::this_thread::sleep_for(6ms);
                return true;
              },
              kDistantFuture - 1h);
    }
    io_context.run_one();
    io_context.run_one();
  }
  EXPECT_EQ(*calls, (std::vector{0, 1}));
  EXPECT_EQ(calls.use_count(), 1);
}

}  // namespace
}  // namespace neurocut::transport
