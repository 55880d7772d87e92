#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

#include "tests/transport/test_node.h"

namespace neurocut::transport {
namespace {

TEST(AddressTest, ParsesAndPrints) {
  for (const char* text : {"localhost:0", "127.1.2.3:65535", "[::1]:80"}) {
    EXPECT_EQ(Address::Parse(text)->ToString(), text);
    EXPECT_TRUE(Address::Parse(text)->IsLoopback());
  }
  EXPECT_FALSE(Address::Parse("127.example:1")->IsLoopback());
  for (const char* text : {"", "a", "a:", ":1", "a:65536", "a:-1", "a:1x", "::1:80", "a,b:1"}) {
    EXPECT_FALSE(Address::Parse(text).ok()) << text;
  }
}

class StreamTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(PlainAndTls, StreamTest, testing::Bool());

TEST_P(StreamTest, RedeliversAfterPauseAndClosesAfterFlush) {
  std::optional<TlsContext> server_tls;
  ConnectOptions options{.timeout = 60s};
  if (GetParam()) {
    const Credential authority = CreateCertificateAuthority("authority").value();
    ScratchDirectory directory;
    const TlsFiles files = directory.WriteTlsFiles(authority, authority, "server");
    server_tls = TlsContext::CreateServer(files).value();
    options.tls = TlsContext::CreateClient(files.authority).value();
  }
  boost::asio::io_context io_context;
  auto listener = Listener::Open(io_context, {"127.0.0.1", 0}, server_tls).value();
  constexpr size_t kReplyBytes = 8 << 20;
  std::unique_ptr<Stream> server;
  const auto reply_to_first_byte = [&](std::string_view input) -> size_t {
    server->Append(std::string(kReplyBytes, input[0]));
    server->PauseReading();
    input[0] == 'a' ? server->ResumeReading() : server->CloseAfterFlush();
    return 1;
  };
  listener->Start([&](std::unique_ptr<Stream> stream) {
    server = std::move(stream);
    server->Start({.on_data = reply_to_first_byte, .on_close = [&](Status) { server.reset(); }});
    listener.reset();
  });

  std::string reply;
  Status close_cause = absl::UnknownError("still open");
  const auto client = Stream::Connect(io_context, listener->address(), options);
  client->Start({.on_data = [&](std::string_view input) { return reply += input, input.size(); },
                 .on_close = [&](Status cause) { close_cause = cause; }});
  client->Append("abc");
  client->Flush();
  io_context.run_for(60s);
  EXPECT_EQ(close_cause, OkStatus());
  EXPECT_EQ(server, nullptr);
  EXPECT_TRUE(reply == std::string(kReplyBytes, 'a') + std::string(kReplyBytes, 'b'));
}

TEST(StreamAcknowledgementTest, AcknowledgeInputLeavesThePeerNoPendingBytes) {
  boost::asio::io_context io_context;
  const auto listener = Listener::Open(io_context, {"127.0.0.1", 0}, std::nullopt).value();
  std::unique_ptr<Stream> server;
  // Replies put TCP into the mode in which it delays acknowledgements.
  const auto reply_to_question = [&](std::string_view input) {
    if (input == "?") {
      server->Append("!");
      server->Flush();
    } else {
      server->AcknowledgeInput();
      io_context.stop();
    }
    return input.size();
  };
  listener->Start([&](std::unique_ptr<Stream> stream) {
    server = std::move(stream);
    server->Start({.on_data = reply_to_question});
  });
  const auto client = Stream::Connect(io_context, listener->address());
  const auto send_next = [&, count = 0](std::string_view input) mutable {
    client->Append(++count < 20 ? "?" : ".");
    client->Flush();
    return input.size();
  };
  client->Start({.on_data = send_next});
  client->Append("?");
  client->Flush();
  io_context.run_for(60s);
  EXPECT_FALSE(client->GetTransmitState().has_pending_bytes);
}

}  // namespace
}  // namespace neurocut::transport
