// After the handshake the socket moves from Asio to the SocketPoller, and a message costs one
// system call in each direction.
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <random>

#include "core/limits.h"
#include "core/thread_scratch.h"
#include "net/connection.h"
#include "net/player_stream.h"
#include "net/socket_poller.h"
#include "net/tcp_info.h"
#include "net/websocket_frames.h"
#include "net/websocket_handshake.h"

namespace nimbara::net {
namespace {

// The timeout outlasts the outages of mobile networks.
constexpr TcpLimits player_limits{.acknowledgement_timeout = 60s, .max_unsent_byte_count = 1 << 16};
// About 4 days at the downlink limit. A client whose TLS library lacks key updates then reconnects.
constexpr std::size_t max_byte_count_per_key = std::size_t{64} << 30U;

// An accepted link between two loops.
struct PlayerTransfer final : SocketTransfer {
  ~PlayerTransfer() override {
    if (descriptor >= 0) ::close(descriptor);
  }
  [[nodiscard]] std::shared_ptr<Connection> resume_connection(const ConnectionSetup& setup,
                                                              SenderPool& senders,
                                                              SocketPoller& poller) override;

  int descriptor = -1;
  std::unique_ptr<PlayerStream> stream;
  std::optional<FrameDecoder> decoder;
  std::optional<std::string> ping_payload;
};

class PlayerConnection final : public Connection, public PolledSocket, private FrameHandler {
 public:
  // `handshakes` is null for a connection that finishes a transfer.
  PlayerConnection(const ConnectionSetup& setup, SocketPoller& poller, HandshakePool* handshakes,
                   OpenSslPointer<SSL_CTX> tls_context)
      : Connection(setup, player_limits),
        poller_(poller),
        handshakes_(handshakes),
        download_server_(setup.download_server),
        tls_context_(std::move(tls_context)) {}

  void enqueue(std::string message) override { enqueue_frame(Opcode::binary, std::move(message)); }

  void flush() override {
    if (ping_payload_ && !stream_->is_blocked()) enqueue_pong();
    state_hint_.prefetch_state();
    stream_->write_queue();
  }

  [[nodiscard]] PlayerStateHint get_state_hint() const override { return state_hint_; }
  void set_handler_state(std::span<const std::byte> bytes) override { handler_state_ = bytes; }

  [[nodiscard]] std::size_t get_queued_byte_count() const override {
    return stream_->get_queued_byte_count();
  }

  [[nodiscard]] std::optional<SegmentCounts> read_segment_counts() const override {
    return read_tcp_info(descriptor_);
  }

  [[nodiscard]] std::unique_ptr<SocketTransfer> start_transfer() override {
    stream_->write_queue();
    auto transfer = std::make_unique<PlayerTransfer>();
    poller_.remove_socket(descriptor_);
    transfer->descriptor = std::exchange(descriptor_, -1);
    transfer->stream = std::move(stream_);
    transfer->decoder = std::move(decoder_);
    transfer->ping_payload = std::move(ping_payload_);
    abandon_connection();
    return transfer;
  }

  // The poller gets the socket only in the handler, so that no message precedes handle_established.
  // It then reports the socket if it is readable or writable.
  void finish_transfer(PlayerTransfer& transfer) {
    stream_ = std::move(transfer.stream);
    decoder_ = std::move(transfer.decoder);
    decoder_->set_handler(*this);
    ping_payload_ = std::move(transfer.ping_payload);
    ErrorCode error;  // Asio only closes the socket, so the protocol is irrelevant.
    socket_.assign(asio::ip::tcp::v4(), transfer.descriptor, error);
    if (!error) transfer.descriptor = -1;
    asio::post(socket_.get_executor(), make_handler([this, error] {
                 if (const ErrorCode cause = error ? error : transfer_socket())
                   return fail(cause.message());
                 report_established({});
               }));
  }

 private:
  void start_handshake(const Address* dialled_address) override {
    const bool is_client = dialled_address != nullptr;
    if (is_client) key_generator_.emplace(std::random_device()());
    decoder_.emplace(static_cast<FrameHandler&>(*this), /*expects_mask=*/!is_client,
                     max_client_message_byte_count);
    if (tls_context_ != nullptr)
      tls_ = std::make_unique<TlsSession>(*tls_context_, dialled_address, max_byte_count_per_key);
    const auto submit_step = [this](HandshakeStep step) {
      latest_step_id_ = handshakes_->submit_step(std::move(step), latest_step_id_.has_value());
    };
    start_websocket_handshake(socket_, tls_.get(), dialled_address, submit_step,
                              make_handler([this, is_client](HandshakeResult result) {
                                // A public server sees failed TLS handshakes all day.
                                if (!result.error.empty())
                                  return fail(result.error, is_client && result.is_tls_error);
                                if (result.download_request)
                                  return start_download(std::move(*result.download_request));
                                stream_ = std::make_unique<PlayerStream>(std::move(tls_),
                                                                         socket_.native_handle());
                                if (const ErrorCode error = transfer_socket())
                                  return fail(error.message());
                                report_established({});
                                decode_input(result.frame_bytes);
                              }));
  }

  void start_download(DownloadRequest request) {
    if (download_server_ != nullptr)
      download_server_->start_response(socket_.release(), std::move(tls_), std::move(request));
    fail("the request is a download");
  }

  ErrorCode transfer_socket() {
    state_hint_ = stream_->get_state_hint();
    const int descriptor = socket_.release();
    const ErrorCode error = poller_.add_socket(
        descriptor, std::static_pointer_cast<PlayerConnection>(shared_from_this()));
    if (!error) descriptor_ = descriptor;
    return error;
  }

  void start_closing() override {
    enqueue_frame(Opcode::close, encode_close_payload(close_status_));
    stream_->enqueue_end();
    stream_->write_queue();
  }

  void release_transport() override {
    if (stream_) stream_->detach_socket();
    if (descriptor_ >= 0) {
      poller_.close_socket(descriptor_);
    } else if (latest_step_id_) {
      handshakes_->cancel_step(*latest_step_id_);
    }
  }

  void prefetch_state() const override {
    prefetch_range(std::span(this, 1));
    state_hint_.prefetch_state();
    prefetch_range(handler_state_);
  }

  // A closing connection discards its input until the end of the stream, because closing a socket
  // with unread input sends a reset, which can destroy output that the peer has not read.
  void handle_readable(std::span<char> buffer) override {
    const ssize_t byte_count = poller_.read_socket(descriptor_, buffer);
    if (byte_count == 0) return fail("end of stream");
    if (byte_count > 0 && stream_->has_tls())
      return decrypt_input({buffer.data(), static_cast<std::size_t>(byte_count)});
    if (byte_count > 0) return decode_input(buffer.first(byte_count));
    if (errno != EAGAIN) fail(get_errno_code().message());
  }

  void decrypt_input(std::string_view records) {
    if (state_ != State::established) return;
    auto& plaintext = get_thread_scratch<boost::beast::flat_buffer, Connection>();
    plaintext.clear();
    const std::string error = stream_->decrypt(records, plaintext);
    decode_input({static_cast<char*>(plaintext.data().data()), plaintext.size()});
    if (!error.empty()) fail(error);
  }

  void decode_input(std::span<char> bytes) {
    if (state_ == State::established) decoder_->decode_bytes(bytes);
    if (state_ == State::established && ping_payload_) flush();
  }

  void handle_writable() override {
    if (!stream_->resume_write() || !ping_payload_) return;
    enqueue_pong();
    stream_->write_queue();
  }

  void handle_message(std::string_view message) override {
    poller_.begin_message(decoder_->is_at_end_of_input());
    report_message(message);
  }

  // Section 5.5.3 allows a pong for only the latest ping, so pings can't make the queue grow.
  void handle_ping(std::string_view payload) override { ping_payload_ = payload; }

  void handle_close(CloseStatus status, const std::string& cause) override {
    if (state_ != State::established) return;
    close_status_ = status;
    close_and_report(cause);
  }

  void enqueue_frame(Opcode opcode, std::string payload) {
    std::optional<std::uint32_t> masking_key;
    if (key_generator_) masking_key = (*key_generator_)();
    stream_->enqueue_frame({opcode, masking_key, std::move(payload)});
  }

  void enqueue_pong() {
    if (state_ == State::established)
      enqueue_frame(Opcode::pong, *std::exchange(ping_payload_, std::nullopt));
  }

  PlayerStateHint state_hint_;
  std::span<const std::byte> handler_state_;
  SocketPoller& poller_;
  HandshakePool* handshakes_;
  DownloadServer* download_server_;
  std::optional<HandshakePool::StepId> latest_step_id_;
  OpenSslPointer<SSL_CTX> tls_context_;
  std::unique_ptr<TlsSession> tls_;       // During the handshake of wss://.
  std::unique_ptr<PlayerStream> stream_;  // After the handshake.
  int descriptor_ = -1;                   // Owned by poller_.
  CloseStatus close_status_ = CloseStatus::normal;
  // Clients only. It is not cryptographic: masks protect proxies from scripts in browsers only.
  std::optional<std::minstd_rand> key_generator_;
  std::optional<FrameDecoder> decoder_;
  std::optional<std::string> ping_payload_;  // The payload of the latest ping that has no pong yet.
};

std::shared_ptr<Connection> PlayerTransfer::resume_connection(const ConnectionSetup& setup,
                                                              SenderPool& /*senders*/,
                                                              SocketPoller& poller) {
  auto connection = std::make_shared<PlayerConnection>(setup, poller, /*handshakes=*/nullptr,
                                                       /*tls_context=*/nullptr);
  connection->finish_transfer(*this);
  return connection;
}

}  // namespace

std::shared_ptr<Connection> make_player_connection(const ConnectionSetup& setup,
                                                   SocketPoller& poller, HandshakePool& handshakes,
                                                   OpenSslPointer<SSL_CTX> tls_context) {
  return std::make_shared<PlayerConnection>(setup, poller, &handshakes, std::move(tls_context));
}

}  // namespace nimbara::net
