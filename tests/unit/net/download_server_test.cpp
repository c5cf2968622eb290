#include "net/download_server.h"

#include <gmock/gmock.h>

#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <random>

#include "net/files.h"
#include "tests/support/server_certificate.h"
#include "tests/support/tcp_exchange.h"
#include "tests/support/temporary_directory.h"
#include "tests/system/process/loop_thread.h"
#include "tests/system/process/waiting.h"

namespace nimbara::net {
namespace {

namespace asio = boost::asio;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class DownloadServerTest : public testing::Test {
 protected:
  DownloadServerTest() {
    std::ranges::generate(*large_file_, std::mt19937(1));
    set_levels({{"small.glb", std::make_shared<std::string>("contents")},
                {"large.glb", large_file_},
                {"loading.glb", nullptr}});
    catalog_->replace_files(
        DownloadCatalog::Group::game_page,
        {{"play/",
          {.contents = std::make_shared<std::string>("page"), .content_type = "text/html"}},
         {"play/é b.js",
          {std::make_shared<std::string>("plain"), std::make_shared<std::string>("zipped")}}});
  }
  ~DownloadServerTest() override {
    if (host_ != nullptr) loop_.call_function([&] { host_->stop(); });
  }

  void set_levels(const std::map<std::string, FileContents>& levels) {
    DownloadCatalog::Files files;
    for (const auto& [name, contents] : levels) files["levels/" + name].contents = contents;
    catalog_->replace_files(DownloadCatalog::Group::levels, files);
  }

  std::string request_page_file(const std::string& target, const std::string& fields = "") {
    return exchange_bytes(address_,
                          "GET " + target + " HTTP/1.1\r\nConnection: close\r\n" + fields + "\r\n");
  }

  void start_server(const DownloadLimits& limits = {},
                    HostOptions options = {.listen_address = "ws://127.0.0.1:0"}) {
    options.download_server = &server_.emplace(catalog_, limits);
    host_ = &loop_.add_host(options);
    address_ = loop_.call_function([&] {
      host_->start(process_);
      return host_->get_listen_address();
    });
  }

  std::string send_request(const std::string& method_and_target) {
    return exchange_bytes(address_, method_and_target + " HTTP/1.1\r\nHost: city\r\n\r\n");
  }

  // Reads only the first byte of the response.
  asio::ip::tcp::socket start_stalled_download() {
    asio::ip::tcp::socket socket(context_);
    socket.connect({asio::ip::address_v4::loopback(), parse_address(address_).port});
    asio::write(socket, asio::buffer(std::string_view("GET /levels/large.glb HTTP/1.1\r\n\r\n")));
    std::array<char, 1> first_byte{};
    asio::read(socket, asio::buffer(first_byte));
    return socket;
  }

  void wait_for_admission() {
    wait_until("a download is admitted",
               [&] { return send_request("GET /levels/small.glb").ends_with("contents"); });
  }

  std::shared_ptr<std::string> large_file_ = std::make_shared<std::string>(8'000'000, '\0');
  std::shared_ptr<DownloadCatalog> catalog_ = std::make_shared<DownloadCatalog>();
  std::optional<DownloadServer> server_;
  PassiveProcess process_;
  LoopThread loop_;
  Host* host_ = nullptr;
  std::string address_;
  asio::io_context context_;
};

TEST_F(DownloadServerTest, ServesAnImmutableFileToAnyOrigin) {
  start_server();
  for (const char* target : {"/levels/small.glb", "/proxy/path/levels/small.glb?key=a/b"}) {
    EXPECT_THAT(
        send_request(std::string("GET ") + target),
        testing::AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("immutable"),
                       HasSubstr("Access-Control-Allow-Origin: *"), EndsWith("\r\n\r\ncontents")));
  }
  EXPECT_THAT(send_request("HEAD /levels/small.glb"),
              testing::AllOf(HasSubstr("Content-Length: 8\r\n"), EndsWith("\r\n\r\n")));
  EXPECT_THAT(send_request("GET /levels/other.glb"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_request("GET /levels/"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(send_request("DELETE /levels/small.glb"), StartsWith("HTTP/1.1 400"));
}

TEST_F(DownloadServerTest, LeadsToThePageBelowAnyPrefix) {
  start_server();
  for (const char* target : {"/?a=%20", "/play?a=%20", "/gateway0/play?a=%20"}) {
    EXPECT_THAT(request_page_file(target),
                testing::AllOf(StartsWith("HTTP/1.1 307"), HasSubstr("Location: play/?a=%20\r\n")));
  }
  for (const char* target : {"/play/", "/play/gateway0/play/?name=a/b"})
    EXPECT_THAT(request_page_file(target), EndsWith("\r\n\r\npage"));
  for (const char* target : {"/play/%", "/play/%zz", "/play/../cluster.toml", "/play/guest"})
    EXPECT_THAT(request_page_file(target), StartsWith("HTTP/1.1 404"));
}

TEST_F(DownloadServerTest, CompressesOnlyForAClientThatAcceptsGzip) {
  start_server();
  const auto request_script = [&](const std::string& codings) {
    return request_page_file("/play/%C3%a9%20b.js", "Accept-Encoding: " + codings + "\r\n");
  };
  for (const char* codings : {"gzip", "br, GZIP;q=0.5"}) {
    EXPECT_THAT(request_script(codings),
                testing::AllOf(HasSubstr("Content-Encoding: gzip"), EndsWith("zipped")));
  }
  for (const char* codings : {"", "br", "gzip;q=0.0, br"}) {
    EXPECT_THAT(request_script(codings),
                testing::AllOf(HasSubstr("Vary: Accept-Encoding"), EndsWith("\r\n\r\nplain")));
  }
}

TEST_F(DownloadServerTest, FilesOfThePageShareATlsConnection) {
  const TemporaryDirectory directory;
  const ServerCertificate certificate = make_server_certificate(directory.get_path());
  start_server({.idle_timeout = 1h},
               {.listen_address = "wss://127.0.0.1:0", .server_certificate = certificate});
  const std::filesystem::path output_file = directory.get_path() / "output";
  const std::string command = fmt::format(
      "curl --silent --noproxy 127.0.0.1 --cacert '{}' --write-out ' %{{num_connects}} ' "
      "'https://127.0.0.1:{}/{{play/,play/absent,play/,levels/small.glb}}' > '{}'",
      certificate.chain_file.string(), parse_address(address_).port, output_file.string());
  ASSERT_EQ(std::system(command.c_str()), 0) << command;  // NOLINT(bugprone-command-processor)
  EXPECT_EQ(read_file(output_file), "page 1  0 page 0 contents 0 ");
}

TEST_F(DownloadServerTest, ClosesAnIdleConnectionAndAnEndlessSecondRequest) {
  start_server({.idle_timeout = 100ms});
  EXPECT_THAT(send_request("GET /play/"), EndsWith("\r\n\r\npage"));
  EXPECT_TRUE(is_endless_input_refused(address_, "GET /play/ HTTP/1.1\r\n\r\n", "aaaaaaaa"));
}

TEST_F(DownloadServerTest, IdleConnectionsDoNotExhaustThePagesLimit) {
  start_server({.max_page_connection_count = 1, .write_timeout = 1h, .idle_timeout = 1h});
  for (const std::string fields : {"", "Connection: close\r\n"}) {
    asio::ip::tcp::socket socket(context_);
    socket.connect({asio::ip::address_v4::loopback(), parse_address(address_).port});
    asio::write(socket, asio::buffer("GET /play/ HTTP/1.1\r\n" + fields + "\r\n"));
    std::string response;
    asio::read_until(socket, asio::dynamic_buffer(response), "\r\n\r\npage");
    wait_until("the page is served", [&] { return request_page_file("/play/").ends_with("page"); });
    boost::system::error_code error;
    asio::read(socket, asio::dynamic_buffer(response), error);
    EXPECT_EQ(error, asio::error::eof);
  }
}

TEST_F(DownloadServerTest, LevelDownloadsDoNotExhaustThePagesLimit) {
  start_server({.max_download_count = 1, .write_timeout = 1h});
  const asio::ip::tcp::socket socket = start_stalled_download();
  EXPECT_THAT(request_page_file("/play/"), EndsWith("page"));
}

TEST_F(DownloadServerTest, ServesALargeFileOverTls) {
  const TemporaryDirectory directory;
  const ServerCertificate certificate = make_server_certificate(directory.get_path());
  start_server({}, {.listen_address = "wss://127.0.0.1:0", .server_certificate = certificate});
  const std::filesystem::path output_file = directory.get_path() / "level.glb";
  const std::string command = fmt::format(
      "curl --silent --fail --noproxy 127.0.0.1 --cacert '{}' --output '{}' "
      "https://127.0.0.1:{}/levels/large.glb",
      certificate.chain_file.string(), output_file.string(), parse_address(address_).port);
  ASSERT_EQ(std::system(command.c_str()), 0) << command;  // NOLINT(bugprone-command-processor)
  EXPECT_TRUE(read_file(output_file) == *large_file_);
}

TEST_F(DownloadServerTest, DownloadContinuesWhileTheEventLoopIsBlocked) {
  start_server();
  asio::ip::tcp::socket socket = start_stalled_download();
  std::string response;
  loop_.call_function([&] {
    boost::system::error_code end_of_stream;
    asio::read(socket, asio::dynamic_buffer(response), end_of_stream);
  });
  EXPECT_TRUE(response.ends_with(*large_file_));
}

TEST_F(DownloadServerTest, RequestWaitsForAFileThatIsBeingLoaded) {
  start_server();
  auto response =
      std::async(std::launch::async, [&] { return send_request("GET /levels/loading.glb"); });
  EXPECT_EQ(response.wait_for(100ms), std::future_status::timeout);
  set_levels({{"loading.glb", std::make_shared<std::string>("loaded")}});
  EXPECT_THAT(response.get(), EndsWith("\r\n\r\nloaded"));
}

TEST_F(DownloadServerTest, WaitForAFileHasATimeout) {
  start_server({.load_timeout = 10ms});
  EXPECT_THAT(send_request("GET /levels/loading.glb"), StartsWith("HTTP/1.1 503"));
}

TEST_F(DownloadServerTest, RefusesDownloadsAboveTheLimitUntilOneEnds) {
  start_server({.max_download_count = 1, .write_timeout = 1h});
  asio::ip::tcp::socket socket = start_stalled_download();
  EXPECT_THAT(send_request("GET /levels/small.glb"),
              testing::AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("Retry-After: 1")));
  socket.close();
  wait_for_admission();
}

TEST_F(DownloadServerTest, EndsADownloadWhoseClientDoesNotRead) {
  start_server({.max_download_count = 1, .write_timeout = 100ms});
  const asio::ip::tcp::socket socket = start_stalled_download();
  wait_for_admission();
}

TEST_F(DownloadServerTest, DownloadsShareTheBandwidthLimit) {
  start_server({.megabits_per_second = 256});
  const Instant start_time = Instant::clock::now();
  const auto download_file = [&] { return send_request("GET /levels/large.glb"); };
  auto other_response = std::async(std::launch::async, download_file);
  EXPECT_TRUE(download_file().ends_with(*large_file_));
  EXPECT_TRUE(other_response.get().ends_with(*large_file_));
  EXPECT_GT(Instant::clock::now() - start_time, 480ms);
}

TEST_F(DownloadServerTest, ClosesAHandshakeWithoutAnEnd) {
  start_server({}, {.listen_address = "ws://127.0.0.1:0", .handshake_timeout = 600s});
  const std::string header = "GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string text(4'000, 'a');
  EXPECT_TRUE(is_endless_input_refused(address_, header + "1;", text));
  EXPECT_TRUE(is_endless_input_refused(address_, header + "0\r\n", text + ": a\r\n"));
  EXPECT_TRUE(is_endless_input_refused(address_, "GET /", text));
}

TEST_F(DownloadServerTest, EveryResponseOverTlsEndsWithCloseNotify) {
  const TemporaryDirectory directory;
  start_server({}, {.listen_address = "wss://127.0.0.1:0",
                    .server_certificate = make_server_certificate(directory.get_path())});
  asio::ssl::context tls_context(asio::ssl::context::tls_client);
  for (const std::string name : {"small.glb", "other.glb"}) {
    asio::ssl::stream<asio::ip::tcp::socket> stream(context_, tls_context);
    stream.next_layer().connect({asio::ip::address_v4::loopback(), parse_address(address_).port});
    stream.handshake(asio::ssl::stream_base::client);
    asio::write(stream, asio::buffer("GET /levels/" + name + " HTTP/1.1\r\n\r\n"));
    std::string response;
    boost::system::error_code error;
    asio::read(stream, asio::dynamic_buffer(response), error);
    EXPECT_THAT(response, StartsWith("HTTP/1.1 "));
    EXPECT_EQ(error, asio::error::eof) << name << ": " << error.message();
  }
}

}  // namespace
}  // namespace nimbara::net
