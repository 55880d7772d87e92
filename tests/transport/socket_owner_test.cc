#include "transport/socket_owner.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <tuple>

namespace neurocut::transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr uid_t kClusterUser = 60001;
constexpr uid_t kOtherUser = 60002;

struct Hosts {
  const char* listener;
  const char* dialled;
};

class SocketOwnerTest : public testing::TestWithParam<std::tuple<SocketTable, Hosts>> {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "needs root";
    const Hosts& hosts = std::get<Hosts>(GetParam());
    const asio::ip::address dialled_host = asio::ip::make_address(hosts.dialled);
    try {
      acceptor_ = tcp::acceptor(io_context_, {asio::ip::make_address(hosts.listener), 0});
      port_reservation_ = BindSocket({tcp::endpoint(dialled_host, 0).protocol(), 0});
    } catch (const boost::system::system_error& error) {
      if (dialled_host.is_v4()) throw;
      GTEST_SKIP() << "needs IPv6: " << error.what();
    }
    client_ = BindSocket(port_reservation_.local_endpoint());
    ASSERT_EQ(fchown(client_.native_handle(), kOtherUser, kOtherUser), 0);
    client_.connect({dialled_host, acceptor_.local_endpoint().port()});
  }

  tcp::socket BindSocket(const tcp::endpoint& endpoint) {
    tcp::socket socket(io_context_, endpoint.protocol());
    socket.set_option(tcp::socket::reuse_address(true));
    socket.bind(endpoint);
    return socket;
  }

  static StatusOr<uid_t> FindUser(tcp::socket& socket) {
    return FindPeerUser(socket.native_handle(), std::get<SocketTable>(GetParam()));
  }

  asio::io_context io_context_;
  tcp::acceptor acceptor_{io_context_};
  // Keeps other processes' connections off the client's port, so that a test can bind it again.
  tcp::socket port_reservation_{io_context_};
  tcp::socket client_{io_context_};
};

TEST_P(SocketOwnerTest, FindsTheUserAtEachEnd) {
  tcp::socket server = acceptor_.accept();
  EXPECT_EQ(FindUser(server).value(), kOtherUser);
  EXPECT_EQ(FindUser(client_).value(), 0);
  client_.shutdown(tcp::socket::shutdown_send);
  EXPECT_EQ(FindUser(server).value(), kOtherUser);
}

TEST_P(SocketOwnerTest, ClosedSocketDoesNotCountAsRoot) {
  tcp::socket server = acceptor_.accept();
  client_.close();
  EXPECT_TRUE(absl::IsUnavailable(FindUser(server).status()));
}

TEST_P(SocketOwnerTest, LaterConnectionFromThePortOfAResetOneDoesNotCount) {
  tcp::socket server = acceptor_.accept();
  const tcp::endpoint destination = client_.remote_endpoint();
  client_.set_option(tcp::socket::linger(true, 0));
  client_.close();
  server.wait(tcp::socket::wait_read);
  tcp::socket later_client = BindSocket(port_reservation_.local_endpoint());
  later_client.connect(destination);
  EXPECT_TRUE(absl::IsUnavailable(FindUser(server).status()));
}

TEST_P(SocketOwnerTest, OnlyRootAndTheOwnUserPassTheCheck) {
  tcp::socket server = acceptor_.accept();
  const auto check_as_user = [](uid_t user, tcp::socket& socket) {
    EXPECT_EQ(seteuid(user), 0);
    const Status status = CheckPeerUser(socket.native_handle());
    EXPECT_EQ(seteuid(0), 0);
    return status.code();
  };
  EXPECT_EQ(check_as_user(0, server), StatusCode::kPermissionDenied);
  EXPECT_EQ(check_as_user(kClusterUser, server), StatusCode::kPermissionDenied);
  EXPECT_EQ(check_as_user(kOtherUser, server), StatusCode::kOk);
  EXPECT_EQ(check_as_user(kClusterUser, client_), StatusCode::kOk);
}

INSTANTIATE_TEST_SUITE_P(Tables, SocketOwnerTest,
                         testing::Combine(testing::Values(SocketTable::kAny, SocketTable::kProcfs),
                                          testing::Values(Hosts{"127.0.0.2", "127.0.0.2"},
                                                          Hosts{"::1", "::1"},
                                                          Hosts{"127.0.0.1", "::ffff:127.0.0.1"})),
                         [](const auto& info) { return std::to_string(info.index); });

}  // namespace
}  // namespace neurocut::transport
