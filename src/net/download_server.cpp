#include "net/download_server.h"

#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/parser.hpp>
#include <list>
#include <thread>

#include "net/asio_types.h"
#include "net/download_request_parser.h"
#include "net/tls_session.h"

namespace nimbara::net {
namespace {

constexpr std::size_t block_byte_count = std::size_t{32} << 10U;
constexpr std::size_t max_request_byte_count = std::size_t{16} << 10U;
constexpr Duration catalog_poll_interval = 50ms;
// The schedule may lag by this much, so that late timers don't lower the rate.
constexpr Duration max_burst_duration = 5ms;

// A proxy may put further directories before the catalog's path.
std::optional<DownloadFile> find_file(const DownloadCatalog& catalog, std::string_view path) {
  while (path.find('/') != std::string_view::npos) {
    path.remove_prefix(path.find('/') + 1);
    if (auto file = catalog.find_file(path)) return file;
  }
  return std::nullopt;
}

}  // namespace

struct DownloadServer::State {
  // Returns when a block of `byte_count` bytes may be written.
  Instant reserve_bandwidth(std::size_t byte_count) {
    const Instant start_time =
        std::max(next_write_time, Instant::clock::now() - max_burst_duration);
    next_write_time = start_time + from_seconds(byte_count * 8e-6 / limits.megabits_per_second);
    return start_time;
  }

  std::shared_ptr<const DownloadCatalog> catalog;
  DownloadLimits limits;
  std::size_t download_count = 0;
  std::size_t page_connection_count = 0;
  // The page's connections that have sent their whole response, oldest first.
  std::list<Response*> idle_responses;
  Instant next_write_time;
  asio::io_context context{1};  // Its destructor destroys the responses, which use the above.
  std::thread thread;
};

// The responses of one connection. Its pending operation keeps it alive.
class DownloadServer::Response : public std::enable_shared_from_this<Response> {
 public:
  Response(State& server, Socket socket, std::unique_ptr<TlsSession> tls)
      : server_(server), socket_(std::move(socket)), tls_(std::move(tls)) {}
  ~Response() { release_admission(); }

  void admit_request(DownloadRequest request) {
    release_admission();
    request_ = std::move(request);
    const DownloadLimits& limits = server_.limits;
    const bool is_level = request_.is_level_request;
    std::size_t& count = is_level ? server_.download_count : server_.page_connection_count;
    const std::size_t max_count =
        is_level ? limits.max_download_count : limits.max_page_connection_count;
    // Otherwise a few bytes per second would keep every other player from the page.
    if (!is_level && count >= max_count && !server_.idle_responses.empty())
      server_.idle_responses.front()->close_connection();
    if (count >= max_count) return send_unavailable();
    admission_count_ = &++count;
    load_deadline_ = Instant::clock::now() + limits.load_timeout;
    look_up_file();
  }

 private:
  void release_admission() {
    if (admission_count_ != nullptr) --*std::exchange(admission_count_, nullptr);
    if (idle_entry_) server_.idle_responses.erase(*idle_entry_);
    idle_entry_.reset();
  }

  void close_connection() {
    release_admission();
    ErrorCode ignored_error;
    socket_.close(ignored_error);
  }

  void look_up_file() {
    const auto file = find_file(*server_.catalog, request_.path);
    if (!file && (request_.path == "/" || request_.path.ends_with("/play")))
      return send_header("307 Temporary Redirect", "Location: play/" + request_.query, 0);
    if (!file) return send_header("404 Not Found", "Cache-Control: no-store", 0);
    if (file->contents == nullptr) {
      const Instant now = Instant::clock::now();
      if (now >= load_deadline_) return send_unavailable();
      return schedule_call(now + catalog_poll_interval, &Response::look_up_file);
    }
    std::string fields = fmt::format("Content-Type: {}\r\nX-Content-Type-Options: nosniff\r\n{}",
                                     file->content_type, file->header_fields);
    const bool is_compressed = file->gzip_contents != nullptr && request_.accepts_gzip;
    if (file->gzip_contents != nullptr) fields += "\r\nVary: Accept-Encoding";
    if (is_compressed) fields += "\r\nContent-Encoding: gzip";
    contents_ = is_compressed ? file->gzip_contents : file->contents;
    if (!request_.is_head_request) unsent_bytes_ = *contents_;
    send_header("200 OK", fields, contents_->size());
  }

  void send_unavailable() {
    request_.keeps_connection = false;
    send_header("503 Service Unavailable", "Cache-Control: no-store\r\nRetry-After: 1", 0);
  }

  void send_header(std::string_view status, std::string_view fields, std::size_t byte_count) {
    header_ = fmt::format(
        "HTTP/1.1 {}\r\n{}\r\nContent-Length: {}\r\nAccess-Control-Allow-Origin: *\r\n{}\r\n",
        status, fields, byte_count, request_.keeps_connection ? "" : "Connection: close\r\n");
    write_bytes(header_);
  }

  void send_block() {
    const std::string_view block = unsent_bytes_.substr(0, block_byte_count);
    unsent_bytes_.remove_prefix(block.size());
    write_bytes(block);
  }

  void write_bytes(std::string_view plaintext) {
    asio::const_buffer output = asio::buffer(plaintext);
    if (tls_) {
      if (!tls_->encrypt(plaintext)) return;
      if (unsent_bytes_.empty() && !request_.keeps_connection) tls_->append_close_notify();
      output = tls_->get_output().cdata();
    }
    start_timeout(server_.limits.write_timeout);
    asio::async_write(socket_, output, [self = shared_from_this()](ErrorCode error, std::size_t) {
      if (!error) self->handle_written_bytes();
    });
  }

  void handle_written_bytes() {
    if (tls_) tls_->get_output().clear();
    if (!unsent_bytes_.empty()) {
      const std::size_t byte_count = std::min(unsent_bytes_.size(), block_byte_count);
      return schedule_call(server_.reserve_bandwidth(byte_count), &Response::send_block);
    }
    if (admission_count_ == &server_.page_connection_count)
      idle_entry_ = server_.idle_responses.insert(server_.idle_responses.end(), this);
    if (request_.keeps_connection) {
      contents_.reset();
      start_timeout(server_.limits.idle_timeout);
      return parse_next_request();
    }
    if (contents_ == nullptr) return;
    // Closing a socket with unread input sends a reset, which can destroy undelivered output.
    ErrorCode ignored_error;
    socket_.shutdown(Socket::shutdown_send, ignored_error);
    start_timeout(server_.limits.write_timeout);
    asio::async_read(socket_, asio::buffer(input_),
                     [self = shared_from_this()](ErrorCode, std::size_t) {});
  }

  // Any other request than a download closes the connection, so its client repeats it on a new one.
  void parse_next_request() {
    boost::beast::http::request_parser<boost::beast::http::empty_body> parser;
    parser.header_limit(max_request_byte_count);
    ErrorCode error;
    plaintext_.consume(parser.put(plaintext_.cdata(), error));
    if (error == boost::beast::http::error::need_more) return read_input();
    if (error || !parser.is_done()) return;
    if (auto request = parse_download_request(parser.get())) admit_request(std::move(*request));
  }

  void read_input() {
    socket_.async_read_some(asio::buffer(input_),
                            [self = shared_from_this()](ErrorCode error, std::size_t byte_count) {
                              if (!error) self->handle_input({self->input_.data(), byte_count});
                            });
  }

  void handle_input(std::string_view bytes) {
    if (!tls_) {
      plaintext_.commit(asio::buffer_copy(plaintext_.prepare(bytes.size()), asio::buffer(bytes)));
    } else if (!tls_->decrypt(bytes, plaintext_).empty()) {
      return;
    }
    if (plaintext_.size() <= max_request_byte_count) parse_next_request();
  }

  // Both replace the timer's earlier wait.
  void schedule_call(Instant time, void (Response::*method)()) {
    timer_.expires_at(time);
    timer_.async_wait([self = shared_from_this(), method](ErrorCode) { ((*self).*method)(); });
  }
  void start_timeout(Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([reference = weak_from_this()](ErrorCode error) {
      if (const auto self = reference.lock(); self && !error) self->socket_.close(error);
    });
  }

  State& server_;
  Socket socket_;
  std::unique_ptr<TlsSession> tls_;
  DownloadRequest request_;
  Timer timer_{server_.context};
  Instant load_deadline_;
  std::size_t* admission_count_ = nullptr;  // The count of State that includes this connection.
  std::optional<std::list<Response*>::iterator> idle_entry_;  // In State::idle_responses.
  std::string header_;
  FileContents contents_;
  std::string_view unsent_bytes_;  // A suffix of contents_.
  std::array<char, 1024> input_{};
  boost::beast::flat_buffer plaintext_;  // The start of the next request.
};

DownloadServer::DownloadServer(std::shared_ptr<const DownloadCatalog> catalog,
                               const DownloadLimits& limits)
    : state_(new State{std::move(catalog), limits}) {
  state_->thread = std::thread([&context = state_->context] {
    const auto work = asio::make_work_guard(context);
    context.run();
  });
}

DownloadServer::~DownloadServer() {
  state_->context.stop();
  state_->thread.join();
}

void DownloadServer::start_response(int descriptor, std::unique_ptr<TlsSession> tls,
                                    DownloadRequest request) {
  Socket socket(state_->context);
  ErrorCode error;
  socket.assign(asio::ip::tcp::v6(), descriptor, error);  // No later call reads the protocol.
  if (error) {
    ::close(descriptor);
    return;
  }
  asio::post(state_->context,
             [response = std::make_shared<Response>(*state_, std::move(socket), std::move(tls)),
              request = std::move(request)] { response->admit_request(request); });
}

}  // namespace nimbara::net
