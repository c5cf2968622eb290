#include "http/http_server.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>
#include <thread>

#include "tests/support/tcp_exchange.h"

namespace nimbara {
namespace {

using testing::EndsWith;
using testing::StartsWith;

class HttpServerTest : public testing::Test {
 protected:
  [[nodiscard]] std::string send_request(const std::string& request_line,
                                         const std::string& host) const {
    return exchange_bytes(server_.get_address(),
                          request_line + "\r\nHost: " + host + "\r\nConnection: close\r\n\r\n");
  }

  HttpServer server_{":0", [](const HttpRequest& request) {
                       return HttpResponse{
                           .body = request.path + get_value(request.query, "text") +
                                   get_value(request.cookies, "session") + request.body,
                           .headers = {{"X-Echo", get_value(request.query, "header")}}};
                     }};
};

TEST_F(HttpServerTest, PassesThePathWithoutItsQuery) {
  for (const char* host : {"localhost", "127.0.0.1:8080", "[::1]", "[::1]:8080"}) {
    EXPECT_THAT(send_request("GET /world?x=1 HTTP/1.1", host), EndsWith("\r\n\r\n/world")) << host;
  }
}

TEST_F(HttpServerTest, RefusesOtherHostHeadersAndMethods) {
  EXPECT_THAT(send_request("GET / HTTP/1.1", "other.example"), StartsWith("HTTP/1.1 403"));
  EXPECT_THAT(send_request("PUT / HTTP/1.1", "localhost"), StartsWith("HTTP/1.1 405"));
}

TEST_F(HttpServerTest, DecodesQueryCookiesAndBody) {
  EXPECT_THAT(send_request("GET /?x&text=%C3%A9+%2z%26%&text=2 HTTP/1.1", "localhost"),
              EndsWith("/\u00e9 %2z&%"));
  EXPECT_THAT(send_request("GET / HTTP/1.1\r\nCOOKIE: a=1; session=x=y", "localhost"),
              EndsWith("/x=y"));
  EXPECT_THAT(exchange_bytes(server_.get_address(),
                             "POST / HTTP/1.0\r\nHost: localhost\r\nContent-Length: 4\r\n\r\nbody"),
              EndsWith("/body"));
}

TEST_F(HttpServerTest, HeaderValueCannotAddAHeader) {
  EXPECT_THAT(send_request("GET /?header=a%0D%0AInjected:+1 HTTP/1.1", "localhost"),
              testing::AllOf(testing::HasSubstr("X-Echo: a\r\n"),
                             testing::Not(testing::HasSubstr("Injected"))));
}

TEST_F(HttpServerTest, RefusesPostOfAnotherOriginAndLargeBody) {
  const auto post = [&](const std::string& header) {
    return send_request("POST / HTTP/1.1\r\n" + header, "localhost:80");
  };
  EXPECT_THAT(post("Origin: http://localhost:80"), StartsWith("HTTP/1.1 200"));
  for (const std::string origin : {"http://other.example", "http://localhost:81", "null"}) {
    EXPECT_THAT(post("Origin: " + origin), StartsWith("HTTP/1.1 403")) << origin;
  }
  EXPECT_THAT(post("Content-Length: 65537"), StartsWith("HTTP/1.1 413"));
}

// The client finishes its write before it reads, and the body exceeds the sockets' buffers.
TEST_F(HttpServerTest, RefusalReachesClientThatStillSendsItsBody) {
  const std::string body(8'000'000, 'x');
  EXPECT_THAT(exchange_bytes(server_.get_address(),
                             "POST / HTTP/1.1\r\nContent-Length: 8000000\r\n\r\n" + body),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, AnswersHeadWithoutBodyAndListsAllowedMethods) {
  EXPECT_THAT(send_request("HEAD /world HTTP/1.1", "localhost"),
              testing::AllOf(StartsWith("HTTP/1.1 200"), EndsWith("Content-Length: 6\r\n\r\n")));
  EXPECT_THAT(send_request("PUT / HTTP/1.1", "localhost"),
              testing::HasSubstr("Allow: GET, HEAD, POST\r\n"));
}

TEST_F(HttpServerTest, SendsStatus100BeforeItReadsTheBody) {
  const net::Address address = net::parse_address(server_.get_address());
  boost::asio::ip::tcp::iostream stream(address.host, std::to_string(address.port));
  stream << "POST / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
         << "Expect: 100-continue\r\nContent-Length: 4\r\n\r\n"
         << std::flush;
  std::string status_line;
  std::getline(stream, status_line);
  ASSERT_EQ(status_line, "HTTP/1.1 100 Continue\r");

  stream << "body" << std::flush;
  EXPECT_THAT(std::string(std::istreambuf_iterator<char>(stream), {}), EndsWith("/body"));
}

TEST_F(HttpServerTest, MalformedRequestClosesOnlyItsConnection) {
  EXPECT_EQ(send_request("malformed", "localhost"), "");
  EXPECT_THAT(send_request("GET / HTTP/1.1", "localhost"), StartsWith("HTTP/1.1 200"));
}

// Each handler call returns only after the other has started.
TEST(HttpServerOptionsTest, WorkersOverlapAndAnyHostIsAccepted) {
  std::latch started_calls(2);
  const auto handle_request = [&](const HttpRequest& /*request*/) {
    started_calls.arrive_and_wait();
    return HttpResponse{.body = "done"};
  };
  const HttpServer server(":0", handle_request, {.accepts_any_host = true, .worker_count = 2});
  const auto send_request = [&] {
    return exchange_bytes(server.get_address(), "GET / HTTP/1.0\r\nHost: host0\r\n\r\n");
  };
  auto first_response = std::async(std::launch::async, send_request);
  EXPECT_THAT(send_request(), EndsWith("done"));
  EXPECT_THAT(first_response.get(), EndsWith("done"));
}

TEST(HttpServerLimitTest, EvictsAClientThatDoesNotReadItsResponse) {
  using boost::asio::ip::tcp;
  constexpr int connection_limit = 64;
  const HttpServer server(":0", [](const HttpRequest& request) {
    return HttpResponse{.body = request.path == "/large" ? std::string(8'000'000, 'x') : "done"};
  });
  const net::Address address = net::parse_address(server.get_address());
  const Instant deadline = Instant::clock::now() + 25s;  // Before the first write's timeout.
  boost::asio::io_context context;
  std::vector<tcp::socket> sockets;
  for (int index = 0; index < connection_limit; ++index) {
    tcp::socket& socket =
        sockets.emplace_back(context, tcp::endpoint(boost::asio::ip::make_address("127.0.0.2"), 0));
    socket.connect({boost::asio::ip::make_address(address.host), address.port});
    socket.send(
        boost::asio::buffer(std::string_view("GET /large HTTP/1.1\r\nHost: localhost\r\n\r\n")));
    socket.wait(tcp::socket::wait_read);
  }

  std::string status_line;
  while (status_line.empty() && Instant::clock::now() < deadline) {
    std::this_thread::sleep_for(100ms);
    tcp::iostream stream(address.host, std::to_string(address.port));
    stream << "GET / HTTP/1.0\r\nHost: localhost\r\n\r\n" << std::flush;
    std::getline(stream, status_line);
  }
  EXPECT_THAT(status_line, StartsWith("HTTP/1.0 200"));
}

// Behind a plain HTTP proxy that replaces Host, a browser sends no Sec-Fetch-Site.
TEST_F(HttpServerTest, AcceptsPostWithBearerTokenBehindAPlainProxy) {
  const std::string request = "POST / HTTP/1.1\r\nOrigin: http://console.test\r\nAuthorization: ";
  EXPECT_THAT(send_request(request + "Bearer a", "localhost:80"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(send_request(request + "Basic YTpi", "localhost:80"), StartsWith("HTTP/1.1 403"));
}

TEST_F(HttpServerTest, ClosesARequestWithoutAnEnd) {
  const std::string header = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string text(4'000, 'a');
  EXPECT_TRUE(is_endless_input_refused(server_.get_address(), header + "1;", text));
  EXPECT_TRUE(is_endless_input_refused(server_.get_address(), header, "1;" + text + "\r\na\r\n"));
  EXPECT_TRUE(is_endless_input_refused(server_.get_address(), header + "0\r\n", text + ": a\r\n"));
  EXPECT_TRUE(is_endless_input_refused(server_.get_address(), "GET /", text));
}

TEST_F(HttpServerTest, EachRequestOfAConnectionHasItsOwnLimit) {
  const std::string request =
      "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 65536\r\n\r\n" +
      std::string(65'536, 'x');
  const std::string response =
      exchange_bytes(server_.get_address(),
                     request + request + request +
                         "GET /last HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(response, EndsWith("/last"));
}

}  // namespace
}  // namespace nimbara
