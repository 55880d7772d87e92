#include "api/http/message_parser.h"

#include <gmock/gmock.h>

namespace neurocut::api {
namespace {

TEST(HttpParserTest, ResultDoesNotDependOnHowInputIsSplit) {
  constexpr std::string_view kInput =
      "POST /a HTTP/1.1\r\nAuthorization: x\r\nContent-Length: 3\r\n\r\nabc\r\n"
      "POST /b HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;e=1\r\nde\r\n1\r\nf\r\n0\r\n"
      "Authorization: trailer\r\n\r\n"
      "GET /c HTTP/1.1\r\n\r\n";
  for (size_t step = 1; step <= kInput.size(); ++step) {
    const auto parser = HttpParser::CreateForRequests(1024, 1024);
    std::vector<std::string> messages;
    std::string buffer;
    for (size_t offset = 0; offset < kInput.size(); offset += step) {
      buffer += kInput.substr(offset, step);
      std::string_view remainder = buffer;
      for (HttpParser::Event event;
           (event = parser->Parse(remainder).value()) != HttpParser::Event::kNeedInput;) {
        const HttpMessage& message = parser->message();
        if (event == HttpParser::Event::kMessage) {
          messages.push_back(message.target + "," + message.authorization + "," + message.body);
        }
      }
      buffer.erase(0, buffer.size() - remainder.size());
    }
    EXPECT_THAT(messages, testing::ElementsAre("/a,x,abc", "/b,,def", "/c,,")) << step;
  }
}

}  // namespace
}  // namespace neurocut::api
