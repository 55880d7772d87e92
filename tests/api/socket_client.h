#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <string>

#include "tools/client/endpoint.h"

namespace neurocut::api {

// A blocking loopback connection that shares no code with the server.
class SocketClient {
 public:
  struct Response {
    nlohmann::json ParseBody() const { return nlohmann::json::parse(body); }

    int status_code = 0;  // 0 if the server closed the connection.
    std::string header;
    std::string body;
  };

  explicit SocketClient(const tools::Endpoint& endpoint)
      : descriptor_(socket(AF_INET, SOCK_STREAM, 0)) {
    const int enabled = 1;
    setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    const timeval timeout = {.tv_sec = 60};
    setsockopt(descriptor_, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    const sockaddr_in address = {
        AF_INET, htons(endpoint.url.address.port), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
              0);
  }
  SocketClient(const SocketClient&) = delete;
  SocketClient& operator=(const SocketClient&) = delete;
  ~SocketClient() { close(descriptor_); }

  // Returns false if the server closed the connection.
  bool Send(std::string_view bytes) const {
    return send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
  }

  void EndOutput() const { shutdown(descriptor_, SHUT_WR); }

  // Returns the next bytes, or none if the server closed the connection.
  std::string ReceiveRaw() { return ReceiveBytes() ? std::exchange(input_, {}) : ""; }

  Response Receive() {
    while (!input_.contains("\r\n\r\n")) {
      if (!ReceiveBytes()) return {};
    }
    Response response{std::stoi(input_.substr(9, 3)),
                      input_.substr(0, input_.find("\r\n\r\n") + 4)};
    constexpr std::string_view kLengthField = "\nContent-Length: ";
    const size_t position = response.header.find(kLengthField);
    const size_t body_size =
        position == std::string::npos
            ? 0
            : std::stoul(response.header.substr(position + kLengthField.size()));
    while (input_.size() < response.header.size() + body_size) {
      if (!ReceiveBytes()) return {};
    }
    response.body = input_.substr(response.header.size(), body_size);
    input_.erase(0, response.header.size() + body_size);
    return response;
  }

  Response Exchange(std::string_view request) {
    EXPECT_TRUE(Send(request));
    return Receive();
  }

 private:
  bool ReceiveBytes() {
    char buffer[4096];
    const ssize_t byte_count = recv(descriptor_, buffer, sizeof(buffer), 0);
    EXPECT_FALSE(byte_count < 0 && errno == EAGAIN) << "the receive timeout has passed";
    if (byte_count > 0) input_.append(buffer, byte_count);
    return byte_count > 0;
  }

  int descriptor_;
  std::string input_;
};

inline std::string FormatGet(std::string_view path, std::string_view fields = "") {
  return fmt::format("GET {} HTTP/1.1\r\n{}\r\n", path, fields);
}

inline std::string FormatPost(std::string_view path, std::string_view body,
                              std::string_view fields = "") {
  return fmt::format("POST {} HTTP/1.1\r\n{}Content-Length: {}\r\n\r\n{}", path, fields,
                     body.size(), body);
}

// The fake service gives this request's row the logit `logit`.
inline std::string FormatScore(int logit, std::string_view members = "") {
  return FormatPost(
      "/v1/score",
      fmt::format(R"({{"inputs":[{{"indices":[524288],"values":[{}]}}]{}}})", 2 * logit, members));
}

}  // namespace neurocut::api
