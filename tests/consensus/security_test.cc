#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <boost/asio/io_context.hpp>

#include "consensus/member_storage.h"
#include "tests/consensus/test_cluster.h"

namespace neurocut::consensus {
namespace {

using testing::HasSubstr;

// Returns what the server sends in reply to GET /version, until it closes the connection.
std::string FetchVersion(const transport::Address& address,
                         const std::optional<transport::TlsContext>& tls) {
  if (tls) SSL_CTX_set_min_proto_version(tls->native_handle(), TLS1_2_VERSION);
  boost::asio::io_context io_context;
  std::string response;
  const auto stream = transport::Stream::Connect(io_context, address, {.tls = tls});
  stream->Start({.on_data =
                     [&](std::string_view input) {
                       response += input;
                       return input.size();
                     },
                 .on_close = [&](const Status&) { io_context.stop(); }});
  stream->Append("GET /version HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
  stream->Flush();
  io_context.run_for(30s);
  return response;
}

TEST(EtcdSecurityTest, BothPortsRequireACertificateOfTheAuthority) {
  TestCluster cluster(3, /*use_tls=*/true);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.Kill(1);
  cluster.Start(1);
  ASSERT_TRUE(cluster.WaitForVoters());
  EXPECT_EQ(cluster.WriteSequence(1, 3), 3);

  const transport::TlsFiles files = *cluster.options().tls;
  transport::TlsFiles foreign_files = CreateTlsFiles(cluster.root(), "foreign");
  foreign_files.authority = files.authority;
  transport::Address address = cluster.options().addresses[0];
  for (int count = 0; count < kEtcdPortCount; ++count, ++address.port) {
    EXPECT_THAT(FetchVersion(address, *transport::TlsContext::CreateMutual(files)),
                HasSubstr("etcdserver"));
    EXPECT_EQ(FetchVersion(address, *transport::TlsContext::CreateMutual(foreign_files)), "");
    // A client that expects another node's certificate sends nothing.
    EXPECT_EQ(FetchVersion(address, *transport::TlsContext::CreateMutual(files, {"c1"})), "");
    EXPECT_EQ(FetchVersion(address, *transport::TlsContext::CreateClient(files.authority)), "");
    EXPECT_THAT(FetchVersion(address, std::nullopt), Not(HasSubstr("etcdserver")));
  }
}

// The loop never runs, so no process starts and no address is contacted.
TEST(EtcdSecurityTest, RefusesUnsafeOptions) {
  TestCluster cluster(1);
  const auto loop = transport::EventLoop::Create(
      {.topology = {.groups = {0, 1}, .gateway_count = 0, .names = {"controller"}},
       .addresses = {{"127.0.0.1", 0}},
       .listen_address = {"127.0.0.1", 0}});
  ASSERT_TRUE(loop.ok()) << loop.status();
  const auto get_error = [&](const std::function<void(EtcdOptions&)>& modify) {
    EtcdOptions options = cluster.options();
    options.data_directory = cluster.GetDirectory(0);
    modify(options);
    return EtcdConsensus::Create(**loop, options).status().ToString();
  };
  EXPECT_EQ(get_error([](auto&) {}), "OK");
  EXPECT_THAT(get_error([](auto& each) { each.listen_host = "0.0.0.0"; }), HasSubstr("needs TLS"));
  EXPECT_THAT(get_error([](auto& each) { each.addresses[0].host = "controller.invalid"; }),
              HasSubstr("needs TLS"));
  EXPECT_THAT(get_error([](auto& each) { each.addresses[0].port = 65535; }), HasSubstr("2 ports"));
  EXPECT_THAT(get_error([](auto& each) { each.addresses.clear(); }), HasSubstr("got 0"));
  EXPECT_THAT(get_error([&](auto& each) { each.etcd_binary = cluster.root() / "missing"; }),
              HasSubstr("no etcd executable"));

  const auto first = MemberStorage::Open(cluster.GetDirectory(0), "other");
  const auto second = MemberStorage::Open(cluster.GetDirectory(0), "other");
  ASSERT_TRUE(first.ok() && second.ok() && (*first)->Promise(1).ok());
  EXPECT_THAT((*second)->Promise(2).status().ToString(), HasSubstr("locked"));
  EXPECT_THAT(get_error([](auto&) {}), HasSubstr("belongs to cluster other"));
}

}  // namespace
}  // namespace neurocut::consensus
