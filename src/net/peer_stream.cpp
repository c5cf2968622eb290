#include "net/peer_stream.h"

#include <sys/socket.h>

#include <boost/endian/conversion.hpp>
#include <utility>

namespace nimbara::net {
namespace {

// Smaller messages are copied into shared chunks, and so share TLS records.
constexpr std::size_t chunk_byte_count = std::size_t{16} << 10U;
constexpr std::size_t write_byte_count = std::size_t{128} << 10U;
constexpr std::size_t max_byte_count_per_key = std::size_t{1} << 30U;

}  // namespace

PeerStream::PeerStream(SSL_CTX& tls_context, const Address* dialled_address, int descriptor)
    : tls_(tls_context, dialled_address, max_byte_count_per_key), descriptor_(descriptor) {}

std::string PeerStream::decrypt(std::string_view records, boost::beast::flat_buffer& plaintext) {
  const std::scoped_lock lock(tls_mutex_);
  return tls_.decrypt(records, plaintext);
}

std::optional<PeerIdentity> PeerStream::read_peer_identity() {
  const std::scoped_lock lock(tls_mutex_);
  return read_identity(tls_.get_peer_certificate());
}

void PeerStream::enqueue(std::string message) {
  const auto prefix = boost::endian::native_to_big(static_cast<std::uint32_t>(message.size()));
  const std::scoped_lock lock(queue_mutex_);
  if (has_end_) return;
  queued_byte_count_ += peer_prefix_byte_count + message.size();
  if (chunks_.empty() || chunks_.back().size() >= chunk_byte_count) chunks_.emplace_back();
  chunks_.back().append(reinterpret_cast<const char*>(&prefix), peer_prefix_byte_count);
  if (message.size() < chunk_byte_count) {
    chunks_.back() += message;
  } else {
    chunks_.push_back(std::move(message));
  }
}

void PeerStream::enqueue_end() {
  const std::scoped_lock lock(queue_mutex_);
  has_end_ = true;
}

bool PeerStream::begin_write() {
  const std::scoped_lock lock(queue_mutex_);
  return !std::exchange(is_writing_, true);
}

PeerStream::WriteResult PeerStream::write_queue() {
  const std::scoped_lock write_lock(write_mutex_);
  if (records_.size() > 0) return send_records() ? WriteResult::unfinished : WriteResult::blocked;
  encrypt_chunks();
  if (!send_records()) return WriteResult::blocked;
  const std::scoped_lock lock(queue_mutex_);
  if (!chunk_.empty() || !chunks_.empty()) return WriteResult::unfinished;
  if (has_end_) shut_down_socket(SHUT_WR);
  is_writing_ = false;
  return WriteResult::finished;
}

bool PeerStream::write_until_blocked() {
  WriteResult result = WriteResult::unfinished;
  while (result == WriteResult::unfinished) result = write_queue();
  return result == WriteResult::finished;
}

void PeerStream::set_blocked_write_handler(std::function<void()> handler) {
  const std::scoped_lock lock(descriptor_mutex_);
  blocked_write_handler_ = std::move(handler);
}

void PeerStream::report_blocked_write() {
  const std::scoped_lock lock(descriptor_mutex_);
  if (blocked_write_handler_) blocked_write_handler_();
}

void PeerStream::detach_socket() {
  const std::scoped_lock lock(descriptor_mutex_);
  descriptor_ = -1;
  blocked_write_handler_ = nullptr;
}

bool PeerStream::take_chunk() {
  const std::scoped_lock lock(queue_mutex_);
  if (chunks_.empty()) return false;
  chunk_ = std::move(chunks_.front());
  chunks_.pop_front();
  return true;
}

void PeerStream::encrypt_chunks() {
  const std::scoped_lock lock(tls_mutex_);
  std::size_t byte_count = 0;
  while (byte_count < write_byte_count && (!chunk_.empty() || take_chunk())) {
    const auto part = std::string_view(chunk_).substr(chunk_offset_, write_byte_count - byte_count);
    if (!tls_.encrypt(part)) shut_down_socket(SHUT_RDWR);  // Fails the pending read.
    byte_count += part.size();
    chunk_offset_ += part.size();
    if (chunk_offset_ < chunk_.size()) continue;
    std::string().swap(chunk_);
    chunk_offset_ = 0;
  }
  swap(records_, tls_.get_output());
  queued_byte_count_ += records_.size() - byte_count;
}

bool PeerStream::send_records() {
  if (records_.size() == 0) return true;
  const std::scoped_lock lock(descriptor_mutex_);
  ssize_t byte_count = ::send(descriptor_, records_.cdata().data(), records_.size(), MSG_NOSIGNAL);
  if (byte_count < 0 && errno == EAGAIN) return false;
  if (byte_count < 0) {
    // The pending read reports the error, after the messages that arrived before it.
    ::shutdown(descriptor_, SHUT_RDWR);
    byte_count = static_cast<ssize_t>(records_.size());
  }
  records_.consume(byte_count);
  queued_byte_count_ -= byte_count;
  return records_.size() == 0;
}

void PeerStream::shut_down_socket(int direction) {
  const std::scoped_lock lock(descriptor_mutex_);
  ::shutdown(descriptor_, direction);
}

}  // namespace nimbara::net
