#include "http/http_server.h"

#include <boost/algorithm/string.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <charconv>
#include <thread>

#include "http/connection_table.h"
#include "net/listener.h"
#include "net/server_context.h"

namespace nimbara {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
namespace ssl = net::asio::ssl;
using net::ErrorCode;
using PlainStream = beast::basic_stream<net::asio::ip::tcp, net::Executor>;
using TlsStream = beast::ssl_stream<PlainStream>;

constexpr Duration request_timeout = 30s;
constexpr Duration close_timeout = 2s;
// After this time, a full ConnectionTable may evict a client that has not read its response.
constexpr Duration write_eviction_delay = 2s;
constexpr std::size_t connection_count_per_worker = 4;
constexpr std::size_t min_connection_limit = 64;
constexpr std::uint64_t max_body_byte_count = 65'536;
constexpr std::size_t max_request_byte_count = std::size_t{128} << 10U;

// Limits all bytes of one request. The parser's own limits cover neither chunk headers and trailers
// nor fields that arrive one by one.
class RequestBuffer : public beast::flat_buffer {
 public:
  void restart_limit() { max_size(max_request_byte_count); }
  // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): Beast calls it by this type.
  void consume(std::size_t byte_count) {
    beast::flat_buffer::consume(byte_count);
    max_size(max_size() - byte_count);
  }
};

// A page from another site can reach a loopback server through a DNS name that the site controls.
// Its requests then carry that name.
bool is_trusted_host(std::string_view host_header, const net::Address& listen_address) {
  const bool has_port = host_header.find(':') != std::string::npos && !host_header.ends_with(']');
  try {
    const std::string host =
        net::parse_address(std::string(host_header) + (has_port ? "" : ":80")).host;
    ErrorCode error;
    net::asio::ip::make_address(host, error);
    return !error || beast::iequals(host, "localhost") || beast::iequals(host, listen_address.host);
  } catch (const std::runtime_error&) {
    return false;
  }
}

// Browsers send Origin with every POST. The scheme is https behind a TLS proxy. If a proxy replaces
// the Host, the browser's own verdict in Sec-Fetch-Site decides. Over plain HTTP that header is
// absent, but another origin can't send a bearer token without a preflight request, which this
// server refuses.
bool is_own_origin(const HttpRequest& request) {
  const auto origin = request.headers.find("origin");
  const std::string host = get_value(request.headers, "host");
  const std::string fetch_site = get_value(request.headers, "sec-fetch-site");
  return origin == request.headers.end() || origin->second == "http://" + host ||
         origin->second == "https://" + host || fetch_site == "same-origin" ||
         (fetch_site.empty() &&
          boost::istarts_with(get_value(request.headers, "authorization"), "Bearer "));
}

std::string decode_component(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const std::string_view digits = text.substr(index + 1, 2);
    std::uint8_t byte = 0;
    if (text[index] == '%' &&
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() == 2) {
      decoded += static_cast<char>(byte);
      index += 2;
    } else {
      decoded += text[index] == '+' ? ' ' : text[index];
    }
  }
  return decoded;
}

// Splits "NAME=VALUE" pairs at `separator`, and passes both parts through `convert`.
template <typename Converter>
HttpRequest::Values parse_pairs(std::string_view text, char separator, Converter convert) {
  HttpRequest::Values values;
  while (!text.empty()) {
    const std::string_view pair = text.substr(0, text.find(separator));
    text.remove_prefix(std::min(text.size(), pair.size() + 1));
    const std::string_view name = pair.substr(0, pair.find('='));
    values.emplace(convert(name), convert(pair.substr(std::min(pair.size(), name.size() + 1))));
  }
  return values;
}

HttpRequest convert_request(const http::request<http::string_body>& message) {
  const std::string_view target = message.target();
  HttpRequest request{.is_post = message.method() == http::verb::post,
                      .path = std::string(target.substr(0, target.find('?'))),
                      .body = message.body()};
  request.query = parse_form(target.substr(std::min(target.size(), request.path.size() + 1)));
  for (const auto& field : message) {
    request.headers.emplace(boost::to_lower_copy(std::string(field.name_string())),
                            std::string(field.value()));
  }
  request.cookies =
      parse_pairs(get_value(request.headers, "cookie"), ';',
                  [](std::string_view text) { return boost::trim_copy(std::string(text)); });
  return request;
}

struct Site {
  net::Address address;
  HttpServer::Handler handler;
  bool accepts_any_host = false;
  bool accepts_any_origin = false;
  Duration post_timeout;
  net::asio::thread_pool::executor_type workers;
};

template <typename Stream>
class HttpSession : public HttpConnection,
                    public std::enable_shared_from_this<HttpSession<Stream>> {
 public:
  using std::enable_shared_from_this<HttpSession>::shared_from_this;

  HttpSession(Stream stream, std::shared_ptr<const Site> site)
      : stream_(std::move(stream)), site_(std::move(site)) {}

  [[nodiscard]] bool is_serving() const override {
    return Instant::clock::now() < serving_end_time_;
  }
  void close_connection() override { beast::get_lowest_layer(stream_).close(); }

  void accept_handshake() {
    restart_timeout();
    stream_.async_handshake(ssl::stream_base::server,
                            [self = shared_from_this()](const ErrorCode& error) {
                              if (!error) self->read_request();
                            });
  }

  void read_request() {
    serving_end_time_ = Instant::min();
    buffer_.restart_limit();
    parser_.emplace().body_limit(max_body_byte_count);
    restart_timeout();
    http::async_read_header(stream_, buffer_, *parser_, bind_step(&HttpSession::accept_body));
  }

 private:
  void restart_timeout() { beast::get_lowest_layer(stream_).expires_after(request_timeout); }

  // Returns the completion handler of a step of the request, which continues with `next_step`.
  auto bind_step(void (HttpSession::*next_step)()) {
    return [self = shared_from_this(), next_step](const ErrorCode& error, std::size_t) {
      if (!error) std::invoke(next_step, *self);
      if (error == http::error::body_limit) {
        self->write_response({.status_code = 413,
                              .content_type = "application/json",
                              .body = R"({"error":"the body exceeds 65,536 bytes"})"});
      }
    };
  }

  // RFC 9110, section 10.1.1: such a client holds its body back until it has status 100.
  void accept_body() {
    static constexpr std::string_view interim_response = "HTTP/1.1 100 Continue\r\n\r\n";
    if (parser_->get().version() < 11 ||
        !beast::iequals(parser_->get()[http::field::expect], "100-continue")) {
      return read_body();
    }
    net::asio::async_write(stream_, net::asio::buffer(interim_response),
                           bind_step(&HttpSession::read_body));
  }

  void read_body() {
    http::async_read(stream_, buffer_, *parser_, bind_step(&HttpSession::start_handler));
  }

  void start_handler() {
    serving_end_time_ = Instant::max();
    if (parser_->get().method() == http::verb::post) start_handler_timeout();
    net::asio::post(site_->workers, [self = shared_from_this(),
                                     executor = stream_.get_executor()]() mutable {
      HttpResponse response = self->route_request(self->parser_->get());
      net::asio::post(executor, [self = std::move(self), response = std::move(response)]() mutable {
        self->handler_timer_.expires_at(Instant::max());
        if (!self->has_timed_out_) self->write_response(std::move(response));
      });
    });
  }

  // The handler still reads the request, so the connection takes no other.
  void start_handler_timeout() {
    handler_timer_.expires_after(site_->post_timeout);
    handler_timer_.async_wait([self = shared_from_this()](const ErrorCode& error) {
      if (error || self->handler_timer_.expiry() > Instant::clock::now()) return;
      self->has_timed_out_ = true;
      self->write_response(
          {.status_code = 500,
           .content_type = "application/json",
           .body =
               R"({"error":"the request timed out in the server, and may still take effect"})"});
    });
  }

  [[nodiscard]] HttpResponse route_request(const http::request<http::string_body>& message) const {
    const HttpRequest request = convert_request(message);
    if (!request.is_post && message.method() != http::verb::get &&
        message.method() != http::verb::head) {
      return {.status_code = 405,
              .body = "expected GET or POST\n",
              .headers = {{"Allow", "GET, HEAD, POST"}}};
    }
    if (!site_->accepts_any_host && !is_trusted_host(message[http::field::host], site_->address)) {
      return {.status_code = 403,
              .body = "the Host header must be localhost, an IP address or the listen host\n"};
    }
    if (request.is_post && !site_->accepts_any_origin && !is_own_origin(request)) {
      return {.status_code = 403, .body = "the Origin header must name this server\n"};
    }
    try {
      return site_->handler(request);
    } catch (const std::exception& error) {
      return {.status_code = 500, .body = error.what()};
    }
  }

  void write_response(HttpResponse response) {
    response_ = {static_cast<http::status>(response.status_code), parser_->get().version(),
                 std::move(response.body)};
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    response_.set("X-Content-Type-Options", "nosniff");
    const http::verb method = parser_->get().method();
    if (response.status_code == 405) {
      response_.set(http::field::allow, method == http::verb::post ? "GET, HEAD" : "POST");
    }
    for (const auto& [name, value] : response.headers) {
      // A line break in a value would start another header.
      response_.set(name, value.substr(0, value.find_first_of("\r\n")));
    }
    response_.keep_alive(parser_->is_done() && parser_->keep_alive() && !has_timed_out_);
    response_.prepare_payload();
    if (method == http::verb::head) response_.body().clear();
    restart_timeout();
    serving_end_time_ = std::min(serving_end_time_, Instant::clock::now() + write_eviction_delay);
    http::async_write(stream_, response_,
                      bind_step(response_.keep_alive() ? &HttpSession::read_request
                                                       : &HttpSession::start_closing));
  }

  // Without close_notify, a client that reads to the end of a TLS stream reports a truncation.
  void start_closing() {
    serving_end_time_ = Instant::min();
    beast::get_lowest_layer(stream_).expires_after(close_timeout);
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      stream_.async_shutdown(
          [self = shared_from_this()](const ErrorCode&) { self->close_output(); });
    } else {
      close_output();
    }
  }

  void close_output() {
    ErrorCode ignored_error;
    beast::get_lowest_layer(stream_).socket().shutdown(net::Socket::shutdown_send, ignored_error);
    buffer_.clear();
    buffer_.restart_limit();
    discard_input();
  }

  // RFC 9112, section 9.6: closing with unread input sends a reset, which can destroy the response.
  void discard_input() {
    beast::get_lowest_layer(stream_).async_read_some(buffer_.prepare(max_body_byte_count),
                                                     bind_step(&HttpSession::discard_input));
  }

  Stream stream_;
  std::shared_ptr<const Site> site_;
  RequestBuffer buffer_;
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  net::asio::steady_timer handler_timer_{stream_.get_executor()};
  Instant serving_end_time_ = Instant::min();
  bool has_timed_out_ = false;
};

}  // namespace

std::string get_value(const HttpRequest::Values& values, std::string_view name) {
  const auto entry = values.find(name);
  return entry == values.end() ? "" : entry->second;
}

HttpRequest::Values parse_form(std::string_view text) {
  return parse_pairs(text, '&', decode_component);
}

struct HttpServer::State {
  State(const net::Address& address, const HttpServerOptions& options)
      : listener(context.get_executor(), address), workers(options.worker_count) {
    if (!options.certificate.chain_file.empty()) {
      tls_context.emplace(options.certificate);
    }
  }

  std::optional<net::ServerContext> tls_context;
  net::asio::io_context context{1};
  net::Listener listener;
  net::asio::thread_pool workers;
  std::jthread thread;
};

HttpServer::HttpServer(const std::string& address, Handler handler,
                       const HttpServerOptions& options)
    : state_(std::make_unique<State>(net::parse_address(address), options)) {
  auto site = std::make_shared<const Site>(
      Site{state_->listener.get_address(), std::move(handler), options.accepts_any_host,
           options.accepts_any_origin, options.post_timeout, state_->workers.get_executor()});
  const std::size_t connection_limit =
      std::max(min_connection_limit, connection_count_per_worker * options.worker_count);
  state_->listener.start([site = std::move(site), connections = ConnectionTable(connection_limit),
                          &tls_context = state_->tls_context](net::Socket socket) mutable {
    ErrorCode error;
    const std::string client = socket.remote_endpoint(error).address().to_string();
    if (error) return;
    if (tls_context) {
      ssl::context context(tls_context->acquire_context().release());  // The stream shares it.
      const auto session =
          std::make_shared<HttpSession<TlsStream>>(TlsStream(std::move(socket), context), site);
      if (connections.try_add_connection(client, session)) session->accept_handshake();
    } else {
      const auto session =
          std::make_shared<HttpSession<PlainStream>>(PlainStream(std::move(socket)), site);
      if (connections.try_add_connection(client, session)) session->read_request();
    }
  });
  state_->thread = std::jthread([&context = state_->context] { context.run(); });
}

HttpServer::~HttpServer() { state_->context.stop(); }

bool HttpServer::reload_certificate() {
  return state_->tls_context && state_->tls_context->reload_certificate();
}

std::optional<std::chrono::sys_seconds> HttpServer::get_certificate_expiry_time() const {
  if (!state_->tls_context) return std::nullopt;
  return state_->tls_context->get_expiry_time();
}

std::string HttpServer::get_address() const {
  return net::format_address(state_->listener.get_address());
}

}  // namespace nimbara
