#include "net/download_server.h"

#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "net/asio_types.h"
#include "net/tls_session.h"

namespace nimbara::net {
namespace {

constexpr std::size_t block_byte_count = std::size_t{32} << 10U;
constexpr Duration catalog_poll_interval = 50ms;
// The schedule may lag by this much, so that late timers don't lower the rate.
constexpr Duration max_burst_duration = 5ms;

}  // namespace

struct DownloadServer::State {
  // Returns when a block of `byte_count` bytes may be written.
  Instant reserve_bandwidth(std::size_t byte_count) {
    const Instant start_time =
        std::max(next_write_time, Instant::clock::now() - max_burst_duration);
    next_write_time = start_time + from_seconds(byte_count * 8e-6 / limits.megabits_per_second);
    return start_time;
  }

  std::shared_ptr<const LevelCatalog> catalog;
  DownloadLimits limits;
  std::size_t download_count = 0;
  Instant next_write_time;
  asio::io_context context{1};  // Its destructor destroys the responses, which use the above.
  std::thread thread;
};

// Its pending operation keeps it alive.
class DownloadServer::Response : public std::enable_shared_from_this<Response> {
 public:
  Response(State& server, Socket socket, std::unique_ptr<TlsSession> tls, DownloadRequest request)
      : server_(server),
        socket_(std::move(socket)),
        tls_(std::move(tls)),
        request_(std::move(request)) {}
  ~Response() { server_.download_count -= is_admitted_ ? 1 : 0; }

  void admit_request() {
    if (server_.download_count >= server_.limits.max_download_count) return send_unavailable();
    is_admitted_ = true;
    ++server_.download_count;
    look_up_file();
  }

 private:
  void look_up_file() {
    const auto file = server_.catalog->find_file(request_.file_name);
    if (!file) return send_header("404 Not Found", "Cache-Control: no-store", 0);
    if (*file == nullptr) {
      const Instant now = Instant::clock::now();
      if (now >= load_deadline_) return send_unavailable();
      return schedule_call(now + catalog_poll_interval, &Response::look_up_file);
    }
    contents_ = *file;
    if (!request_.is_head_request) unsent_bytes_ = *contents_;
    send_header("200 OK",
                "Content-Type: model/gltf-binary\r\n"
                "Cache-Control: public, max-age=31536000, immutable",
                contents_->size());
  }

  void send_unavailable() {
    send_header("503 Service Unavailable", "Cache-Control: no-store\r\nRetry-After: 1", 0);
  }

  void send_header(std::string_view status, std::string_view fields, std::size_t byte_count) {
    header_ = fmt::format(
        "HTTP/1.1 {}\r\n{}\r\nContent-Length: {}\r\nAccess-Control-Allow-Origin: *\r\n"
        "Connection: close\r\n\r\n",
        status, fields, byte_count);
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
      if (unsent_bytes_.empty()) tls_->append_close_notify();
      output = tls_->get_output().cdata();
    }
    start_timeout();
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
    if (contents_ == nullptr) return;
    // Closing a socket with unread input sends a reset, which can destroy undelivered output.
    ErrorCode ignored_error;
    socket_.shutdown(Socket::shutdown_send, ignored_error);
    start_timeout();
    asio::async_read(socket_, asio::buffer(discarded_input_),
                     [self = shared_from_this()](ErrorCode, std::size_t) {});
  }

  // Both replace the timer's earlier wait.
  void schedule_call(Instant time, void (Response::*method)()) {
    timer_.expires_at(time);
    timer_.async_wait([self = shared_from_this(), method](ErrorCode) { ((*self).*method)(); });
  }
  void start_timeout() {
    timer_.expires_after(server_.limits.write_timeout);
    timer_.async_wait([reference = weak_from_this()](ErrorCode error) {
      if (const auto self = reference.lock(); self && !error) self->socket_.close(error);
    });
  }

  State& server_;
  Socket socket_;
  std::unique_ptr<TlsSession> tls_;
  DownloadRequest request_;
  Timer timer_{server_.context};
  Instant load_deadline_ = Instant::clock::now() + server_.limits.load_timeout;
  bool is_admitted_ = false;
  std::string header_;
  LevelCatalog::Contents contents_;
  std::string_view unsent_bytes_;  // A suffix of contents_.
  std::array<char, 1024> discarded_input_{};
};

std::optional<DownloadRequest> parse_download_request(std::string_view method,
                                                      std::string_view target) {
  const std::string_view path = target.substr(0, target.find('?'));
  const std::size_t name_offset = path.rfind('/') + 1;
  if ((method != "GET" && method != "HEAD") || !path.substr(0, name_offset).ends_with("/levels/"))
    return std::nullopt;
  return DownloadRequest{std::string(path.substr(name_offset)), method == "HEAD"};
}

DownloadServer::DownloadServer(std::shared_ptr<const LevelCatalog> catalog,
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
  asio::post(state_->context, [response = std::make_shared<Response>(
                                   *state_, std::move(socket), std::move(tls),
                                   std::move(request))] { response->admit_request(); });
}

}  // namespace nimbara::net
