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

TEST(HandshakeQueueTest, OtherHandlersRunBetweenTheHandshakesOfABurst) {
  constexpr size_t kConnectionCount = 10;
  struct Observations {
    asio::io_context io_context{1};
    int iteration_count = 0;
    std::vector<int> handshake_iterations;
  } observed;
  const Credential authority = CreateCertificateAuthority("authority").value();
  ScratchDirectory directory;
  const TlsFiles files = directory.WriteTlsFiles(authority, authority, "server");
  const TlsContext server_tls = TlsContext::CreateServer(files).value();
  const auto observe_handshake = [](SSL*, int*, void* argument) {
    auto& observations = *static_cast<Observations*>(argument);
    observations.handshake_iterations.push_back(observations.iteration_count);
    std::this_thread::sleep_for(6ms);  // More than the budget of any iteration.
    if (observations.handshake_iterations.size() == kConnectionCount) {
      observations.io_context.stop();
    }
    return SSL_CLIENT_HELLO_SUCCESS;
  };
  SSL_CTX_set_client_hello_cb(server_tls.native_handle(), observe_handshake, &observed);

  ByteQueue client_hello;
  ByteQueue plaintext;
  const TlsContext client_tls = TlsContext::CreateClient(files.authority).value();
  TlsSession client(client_tls, TlsSession::Side::kClient, client_hello);
  ASSERT_EQ(client.Decrypt({}, plaintext), OkStatus());
  using Tcp = asio::ip::tcp;
  Tcp::acceptor acceptor(observed.io_context, {asio::ip::address_v4::loopback(), 0});
  std::vector<Tcp::socket> clients;
  std::vector<std::unique_ptr<Stream>> streams;
  while (streams.size() < kConnectionCount) {
    clients.emplace_back(observed.io_context).connect(acceptor.local_endpoint());
    clients.back().send(asio::buffer(client_hello.view()));
    streams.push_back(Stream::Adopt(observed.io_context, acceptor.accept().release(), server_tls));
    streams.back()->Start({});
  }
  CountIterations(observed.io_context, observed.iteration_count);
  observed.io_context.run_for(60s);
  const std::vector<int>& iterations = observed.handshake_iterations;
  EXPECT_EQ(std::set(iterations.begin(), iterations.end()).size(), kConnectionCount);
}

TEST(HandshakeQueueTest, RunsInOrderAndReleasesTheRemainderWithItsContext) {
  const auto calls = std::make_shared<std::vector<int>>();
  {
    asio::io_context io_context(1);
    for (const int index : {0, 1, 2}) {
      asio::use_service<HandshakeQueue>(io_context).Enqueue([calls, index] {
        calls->push_back(index);
        std::this_thread::sleep_for(6ms);
      });
    }
    io_context.run_one();
    io_context.run_one();
  }
  EXPECT_EQ(*calls, (std::vector{0, 1}));
  EXPECT_EQ(calls.use_count(), 1);
}

}  // namespace
}  // namespace neurocut::transport
