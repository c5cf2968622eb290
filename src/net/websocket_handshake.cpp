#include "net/websocket_handshake.h"

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "net/download_request_parser.h"

namespace nimbara::net {
namespace {

namespace beast = boost::beast;

constexpr std::string_view header_terminator = "\r\n\r\n";
// All that a peer may send before the handshake ends, with TLS records. Beast's header limit covers
// neither a chunk's header nor fields that arrive one by one.
constexpr std::size_t max_input_byte_count = std::size_t{64} << 10U;

// The plaintext of a socket, as an asynchronous stream. It keeps what it has read, because
// websocket::stream does not expose the bytes that it has buffered beyond the HTTP header.
class RecordingStream {
 public:
  using executor_type = Executor;
  using Completion = std::function<void(const ErrorCode& error)>;

  RecordingStream(Socket& socket, TlsSession* tls, StepSubmitter submit_step)
      : socket_(socket), tls_(tls), submit_step_(std::move(submit_step)) {}

  [[nodiscard]] Executor get_executor() const { return socket_.get_executor(); }
  [[nodiscard]] Socket& next_layer() const { return socket_; }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler handler) {
    receive_until([this] { return delivered_byte_count_ < received_bytes_.size(); },
                  [this, buffers, handler = std::make_shared<Handler>(std::move(handler))](
                      const ErrorCode& error) {
                    const std::size_t byte_count =
                        asio::buffer_copy(buffers, received_bytes_.cdata() + delivered_byte_count_);
                    delivered_byte_count_ += byte_count;
                    (*handler)(error, byte_count);
                  });
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler handler) {
    if (tls_ == nullptr) return socket_.async_write_some(buffers, std::move(handler));
    const std::string plaintext = beast::buffers_to_string(buffers);
    if (!tls_->encrypt(plaintext)) tls_error_ = "TLS: " + take_openssl_error();
    send_records([byte_count = plaintext.size(),
                  handler = std::make_shared<Handler>(std::move(handler))](const ErrorCode& error) {
      (*handler)(error, byte_count);
    });
  }

  void complete_tls_handshake(Completion completion) {
    store_input({}, [this, completion = std::move(completion)] {
      receive_until([this] { return !is_in_tls_handshake(); }, completion);
    });
  }

  [[nodiscard]] HandshakeResult get_result(const ErrorCode& error) const {
    if (!tls_error_.empty()) return {.error = tls_error_, .is_tls_error = true};
    if (error) return {.error = error.message()};
    const std::string bytes = beast::buffers_to_string(received_bytes_.cdata());
    return {.frame_bytes = bytes.substr(bytes.find(header_terminator) + header_terminator.size())};
  }

 private:
  // Also sends the alert of a failed TLS handshake. Never completes before it returns.
  void send_records(Completion completion) {
    const auto records = tls_ == nullptr ? asio::const_buffer{} : tls_->get_output().cdata();
    asio::async_write(
        socket_, records,
        [this, completion = std::move(completion)](ErrorCode error, std::size_t byte_count) {
          if (tls_ != nullptr) tls_->get_output().consume(byte_count);
          if (!tls_error_.empty()) error = asio::error::connection_aborted;
          completion(error);
        });
  }

  void receive_until(const std::function<bool()>& is_done, Completion completion) {
    send_records([this, is_done, completion = std::move(completion)](const ErrorCode& error) {
      if (error || is_done()) return completion(error);
      socket_.async_read_some(
          asio::buffer(input_),
          [this, is_done, completion](const ErrorCode& error, std::size_t byte_count) {
            if (error) return completion(error);
            input_byte_count_ += byte_count;
            if (input_byte_count_ > max_input_byte_count)
              return completion(beast::http::error::buffer_overflow);
            store_input({input_.data(), byte_count},
                        [this, is_done, completion] { receive_until(is_done, completion); });
          });
    });
  }

  [[nodiscard]] bool is_in_tls_handshake() const {
    return tls_ != nullptr && !tls_->is_established();
  }

  // No other operation is pending until `completion`, so a step has exclusive access to the stream.
  void store_input(std::string_view bytes, std::function<void()> completion) {
    if (is_in_tls_handshake()) {
      return submit_step_({[this, bytes] { append_plaintext(bytes); }, std::move(completion)});
    }
    append_plaintext(bytes);
    completion();
  }

  void append_plaintext(std::string_view bytes) {
    if (tls_ != nullptr) {
      tls_error_ = tls_->decrypt(bytes, received_bytes_);
    } else {
      received_bytes_.commit(
          asio::buffer_copy(received_bytes_.prepare(bytes.size()), asio::buffer(bytes)));
    }
  }

  Socket& socket_;
  TlsSession* tls_;
  StepSubmitter submit_step_;
  std::array<char, 4096> input_{};
  std::size_t input_byte_count_ = 0;
  beast::flat_buffer received_bytes_;
  std::size_t delivered_byte_count_ = 0;
  std::string tls_error_;
};

struct Handshake {
  Handshake(Socket& socket, TlsSession* tls, StepSubmitter submit_step,
            HandshakeHandler completion_handler)
      : transport(socket, tls, std::move(submit_step)), handler(std::move(completion_handler)) {}

  RecordingStream transport;
  HandshakeHandler handler;
  beast::websocket::stream<RecordingStream&, /*deflateSupported=*/false> stream{transport};
  beast::flat_buffer request_buffer;
  beast::http::request<beast::http::empty_body> request;
};

}  // namespace

void start_websocket_handshake(Socket& socket, TlsSession* tls, const Address* dialled_address,
                               StepSubmitter submit_step, HandshakeHandler handler) {
  const auto handshake =
      std::make_shared<Handshake>(socket, tls, std::move(submit_step), std::move(handler));
  const auto complete = [handshake](const ErrorCode& error) {
    handshake->handler(handshake->transport.get_result(error));
  };
  std::string authority;
  std::string target;
  if (dialled_address != nullptr) {
    authority = format_address({.host = dialled_address->host, .port = dialled_address->port});
    target = dialled_address->path.empty() ? "/" : dialled_address->path;
  }
  handshake->transport.complete_tls_handshake([handshake, complete, authority,
                                               target](const ErrorCode& error) {
    if (error) return complete(error);
    if (!authority.empty()) return handshake->stream.async_handshake(authority, target, complete);
    // async_accept alone reads into 1,536 bytes, which a browser's cookies can exceed.
    beast::http::async_read(handshake->transport, handshake->request_buffer, handshake->request,
                            [handshake, complete](const ErrorCode& error, std::size_t) {
                              if (error) return complete(error);
                              if (auto request = parse_download_request(handshake->request))
                                return handshake->handler({.download_request = std::move(request)});
                              handshake->stream.async_accept(handshake->request, complete);
                            });
  });
}

}  // namespace nimbara::net
