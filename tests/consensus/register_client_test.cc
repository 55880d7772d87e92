// RegisterClient against a fake member, whose reply arrives after the operation's timeout.
#include "consensus/register_client.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

#include "transport/stream.h"

namespace neurocut::consensus {
namespace {

constexpr uint64_t kMemberId = 7;

class RegisterClientTest : public testing::Test {
 protected:
  // The first call times out. Only its first attempt gets a reply, during the second call.
  StatusOr<runtime::RegisterValue> SwapAfterTimeout(const runtime::RegisterValue& first,
                                                    const runtime::RegisterValue& second) {
    listener_->Start([this](std::unique_ptr<transport::Stream> stream) {
      stream->Start({.on_data =
                         [this](std::string_view input) {
                           has_request_ = true;
                           return input.size();
                         },
                     .on_close = [](const Status&) {}});
      streams_.push_back(std::move(stream));
    });
    gate::Generation generation;
    generation.set_number(1);
    client_.SetMembers(generation, {{listener_->address(), kMemberId}});

    StartSwap(first);
    while (!has_request_) io_context_.run_one();
    EXPECT_FALSE(ExpireAttempts().ok());

    StartSwap(second);
    const std::string body =
        fmt::format(R"({{"header":{{"member_id":"{}"}},"succeeded":true}})", kMemberId);
    streams_.front()->Append(
        fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body));
    streams_.front()->Flush();
    while (!result_ && io_context_.run_one_for(200ms) != 0) {
    }
    return ExpireAttempts();
  }

 private:
  void StartSwap(const runtime::RegisterValue& arguments) {
    client_.CompareAndSwap(
        arguments.revision, arguments.bytes,
        [this](StatusOr<runtime::RegisterValue> result) { result_ = std::move(result); });
  }

  StatusOr<runtime::RegisterValue> ExpireAttempts() {
    for (TimePoint time = BootClock::now(); !result_;) time = client_.Advance(time);
    return *std::exchange(result_, std::nullopt);
  }

  boost::asio::io_context io_context_;
  std::unique_ptr<transport::Listener> listener_ =
      transport::Listener::Open(io_context_, {"127.0.0.1", 0}, std::nullopt).value();
  std::vector<std::unique_ptr<transport::Stream>> streams_;
  bool has_request_ = false;
  RegisterClient client_{io_context_, std::nullopt};
  std::optional<StatusOr<runtime::RegisterValue>> result_;
};

TEST_F(RegisterClientTest, LateReplyCompletesTheRetryOfAWrite) {
  const StatusOr<runtime::RegisterValue> result = SwapAfterTimeout({5, "a"}, {5, "a"});
  ASSERT_TRUE(result.ok()) << result.status();
  EXPECT_EQ(result->revision, 6);
  EXPECT_EQ(result->bytes, "a");
}

TEST_F(RegisterClientTest, LateReplyDoesNotCompleteAnotherWrite) {
  EXPECT_FALSE(SwapAfterTimeout({5, "a"}, {5, "b"}).ok());
}

TEST_F(RegisterClientTest, LateReplyDoesNotCompleteALaterRead) {
  const runtime::RegisterValue read{runtime::ConsensusRegister::kImpossibleRevision, ""};
  EXPECT_FALSE(SwapAfterTimeout(read, read).ok());
}

}  // namespace
}  // namespace neurocut::consensus
