#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/endian/conversion.hpp>

#include "core/limits.h"
#include "net/connection.h"
#include "net/peer_stream.h"
#include "net/sender_pool.h"
#include "net/tcp_info.h"

namespace nimbara::net {
namespace {

using boost::beast::flat_buffer;

constexpr TcpLimits peer_limits{.acknowledgement_timeout = 20s,
                                .max_unsent_byte_count = 1 << 20,
                                .has_short_retransmission_timeout = true};
constexpr std::size_t read_byte_count = std::size_t{128} << 10U;
constexpr std::size_t max_idle_buffer_byte_count = std::size_t{512} << 10U;

class SharedStream final : public SharedConnection {
 public:
  explicit SharedStream(std::shared_ptr<PeerStream> stream) : stream_(std::move(stream)) {}

  void send(std::string message) override { stream_->enqueue(std::move(message)); }
  void flush_messages() override {
    if (stream_->begin_write() && !stream_->write_until_blocked()) stream_->report_blocked_write();
  }
  [[nodiscard]] std::size_t get_queued_byte_count() override {
    return stream_->get_queued_byte_count();
  }

 private:
  std::shared_ptr<PeerStream> stream_;
};

struct PeerTransfer final : SocketTransfer {
  ~PeerTransfer() override {
    if (!stream) return;
    stream->detach_socket();
    ::close(descriptor);
  }
  [[nodiscard]] std::shared_ptr<Connection> resume_connection(const ConnectionSetup& setup,
                                                              SenderPool& senders,
                                                              SocketPoller& /*poller*/) override;

  asio::ip::tcp protocol = asio::ip::tcp::v4();
  int descriptor = -1;
  std::shared_ptr<PeerStream> stream;  // Null once a connection owns `descriptor` again.
  flat_buffer input;
  PeerIdentity peer;
};

class PeerConnection final : public Connection {
 public:
  // `tls_context` is null for a connection that finishes a transfer.
  PeerConnection(const ConnectionSetup& setup, SenderPool& senders, SSL_CTX* tls_context)
      : Connection(setup, peer_limits), senders_(senders), tls_context_(tls_context) {}
  // Other threads may keep the stream, and must not write to a reused descriptor.
  ~PeerConnection() override { PeerConnection::release_transport(); }

  void enqueue(std::string message) override { stream_->enqueue(std::move(message)); }

  void flush() override {
    if (get_queued_byte_count() > 0) start_write();
  }

  [[nodiscard]] std::size_t get_queued_byte_count() const override {
    return stream_->get_queued_byte_count();
  }

  [[nodiscard]] std::size_t get_partial_byte_count() const override { return input_.size(); }

  [[nodiscard]] std::optional<SegmentCounts> read_segment_counts() const override {
    return read_tcp_info(descriptor_);
  }

  [[nodiscard]] ConcurrentSender make_concurrent_sender() override {
    return [stream = stream_](std::string message) {
      stream->enqueue(std::move(message));
      // It also continues a write that waits for the loop's thread, which remains responsible.
      const bool is_new_write = stream->begin_write();
      if (!stream->write_until_blocked() && is_new_write) stream->report_blocked_write();
    };
  }

  [[nodiscard]] std::shared_ptr<SharedConnection> make_shared_connection() override {
    return std::make_shared<SharedStream>(stream_);
  }

  // No read is pending, because process_input is the caller of handle_established.
  [[nodiscard]] std::unique_ptr<SocketTransfer> start_transfer() override {
    auto transfer = std::make_unique<PeerTransfer>();
    stream_->set_blocked_write_handler(nullptr);
    ErrorCode ignored_error;
    transfer->protocol = socket_.local_endpoint(ignored_error).protocol();
    transfer->descriptor = socket_.release();
    transfer->stream = std::move(stream_);
    transfer->input = std::exchange(input_, {});
    transfer->peer = peer_;
    abandon_connection();
    return transfer;
  }

  void finish_transfer(PeerTransfer& transfer) {
    socket_.assign(transfer.protocol, transfer.descriptor);
    descriptor_ = transfer.descriptor;
    stream_ = std::move(transfer.stream);
    input_ = std::move(transfer.input);
    peer_ = transfer.peer;
    receive_blocked_writes();
    asio::post(socket_.get_executor(), make_handler([this] {
                 continue_write();  // No loop has continued a write that blocked in the transfer.
                 report_established(peer_);
                 if (state_ != State::closed) process_input({});
               }));
  }

 private:
  using WriteResult = PeerStream::WriteResult;

  // One part of a write, on a sender thread. Other links get their turn between the parts.
  struct WriteJob {
    void operator()() const {
      const WriteResult result = stream->write_queue();
      if (result == WriteResult::unfinished) asio::post(*threads, *this);
      if (result == WriteResult::blocked) stream->report_blocked_write();
    }

    asio::thread_pool* threads;
    std::shared_ptr<PeerStream> stream;
  };

  void receive_blocked_writes() {
    const std::weak_ptr connection = std::static_pointer_cast<PeerConnection>(shared_from_this());
    stream_->set_blocked_write_handler([executor = socket_.get_executor(), connection] {
      asio::post(executor, [connection] {
        if (const auto self = connection.lock()) self->wait_until_writable();
      });
    });
  }

  void start_handshake(const Address* dialled_address) override {
    descriptor_ = socket_.native_handle();
    // After a pause, the accept queue has hundreds of abandoned dials, whose handshakes can't
    // finish.
    pollfd request{.fd = descriptor_, .events = POLLRDHUP};
    if (dialled_address == nullptr && ::poll(&request, 1, 0) > 0) return fail("end of stream");
    stream_ = std::make_shared<PeerStream>(*tls_context_, dialled_address, descriptor_);
    receive_blocked_writes();
    process_input({});
  }

  void start_closing() override {
    stream_->enqueue_end();
    start_write();
  }

  void release_transport() override {
    if (stream_) stream_->detach_socket();
  }

  // input_ grows with the bytes that arrive, never with a length prefix.
  void process_input(std::string_view records) {
    if (state_ != State::closing) {
      const std::string error = stream_->decrypt(records, input_);
      if (state_ == State::connecting) continue_handshake();
      deliver_messages();
      if (!error.empty()) fail(error, true);
    }
    if (input_.size() == 0 && input_.capacity() > max_idle_buffer_byte_count) {
      input_.shrink_to_fit();
    }
    if (state_ != State::closed) read_input();
  }

  void read_input() {
    socket_.async_read_some(asio::buffer(encrypted_input_.get(), read_byte_count),
                            make_handler([this](const ErrorCode& error, std::size_t byte_count) {
                              if (error) return fail(error.message());
                              process_input({encrypted_input_.get(), byte_count});
                            }));
  }

  void continue_handshake() {
    start_write();  // Also sends the alert of a failed handshake.
    if (!stream_->is_established()) return;
    const auto peer = stream_->read_peer_identity();
    if (!peer) return fail("the peer's certificate names no role", true);
    report_established(peer_ = *peer);
  }

  void deliver_messages() {
    while (state_ == State::established && input_.size() >= peer_prefix_byte_count) {
      const auto* prefix = static_cast<const unsigned char*>(input_.cdata().data());
      const std::size_t byte_count = boost::endian::load_big_u32(prefix);
      if (byte_count > max_peer_message_byte_count) {
        return fail(fmt::format("a message of {} bytes exceeds the limit of {}", byte_count,
                                max_peer_message_byte_count),
                    true);
      }
      if (input_.size() < peer_prefix_byte_count + byte_count) return;
      report_message({reinterpret_cast<const char*>(prefix + peer_prefix_byte_count), byte_count});
      input_.consume(peer_prefix_byte_count + byte_count);
    }
  }

  void start_write() {
    if (stream_->begin_write()) continue_write();
  }

  // The records of a handshake bypass the queue, so a write in progress could miss them.
  void continue_write() {
    if (auto* threads = state_ == State::established ? senders_.find_threads() : nullptr) {
      return asio::post(*threads, WriteJob{threads, stream_});
    }
    if (!stream_->write_until_blocked()) wait_until_writable();
  }

  void wait_until_writable() {
    socket_.async_wait(Socket::wait_write, make_handler([this](const ErrorCode& error) {
                         if (error) return fail(error.message());
                         continue_write();
                       }));
  }

  SenderPool& senders_;
  SSL_CTX* tls_context_;
  PeerIdentity peer_;
  int descriptor_ = -1;
  std::shared_ptr<PeerStream> stream_;  // From the start of the handshake.
  std::unique_ptr<char[]> encrypted_input_ =
      std::make_unique_for_overwrite<char[]>(read_byte_count);
  flat_buffer input_;
};

std::shared_ptr<Connection> PeerTransfer::resume_connection(const ConnectionSetup& setup,
                                                            SenderPool& senders,
                                                            SocketPoller& /*poller*/) {
  auto connection = std::make_shared<PeerConnection>(setup, senders, /*tls_context=*/nullptr);
  connection->finish_transfer(*this);
  return connection;
}

}  // namespace

std::shared_ptr<Connection> make_peer_connection(const ConnectionSetup& setup, SenderPool& senders,
                                                 SSL_CTX& tls_context) {
  return std::make_shared<PeerConnection>(setup, senders, &tls_context);
}

}  // namespace nimbara::net
