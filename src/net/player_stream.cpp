#include "net/player_stream.h"

#include <sys/socket.h>

#include <utility>

#include "core/thread_scratch.h"

namespace nimbara::net {

PlayerStateHint PlayerStream::get_state_hint() const {
  PlayerStateHint hint = tls_ ? tls_->get_state_hint() : PlayerStateHint{};
  hint.stream = this;
  return hint;
}

std::string PlayerStream::decrypt(std::string_view records, boost::beast::flat_buffer& plaintext) {
  return tls_->decrypt(records, plaintext);
}

void PlayerStream::enqueue_frame(Frame frame) {
  payload_byte_count_ += frame.payload.size();
  frames_.push_back(std::move(frame));
}

void PlayerStream::enqueue_end() { has_end_ = true; }

std::size_t PlayerStream::get_queued_byte_count() const {
  return payload_byte_count_ + output_.size() - written_byte_count_;
}

bool PlayerStream::is_blocked() const { return !output_.empty(); }

void PlayerStream::write_queue() {
  if (descriptor_ < 0) return;
  const std::string_view bytes = take_wire_bytes();
  if (!output_.empty()) {
    output_ += bytes;
  } else if (!bytes.empty()) {
    output_ = bytes.substr(write_socket(bytes));
  }
  shut_down_if_drained();
}

bool PlayerStream::resume_write() {
  if (output_.empty()) return false;
  written_byte_count_ += write_socket(std::string_view(output_).substr(written_byte_count_));
  if (2 * written_byte_count_ >= output_.size()) {  // Keeps the copying linear.
    output_.erase(0, std::exchange(written_byte_count_, 0));
    output_.shrink_to_fit();
  }
  shut_down_if_drained();
  return true;
}

void PlayerStream::detach_socket() { descriptor_ = -1; }

std::string_view PlayerStream::take_wire_bytes() {
  auto& frames = get_thread_scratch<std::string, PlayerStream>();
  auto& records = get_thread_scratch<boost::beast::flat_buffer, PlayerStream>();
  frames.clear();
  for (auto& [opcode, masking_key, payload] : frames_) {
    std::string frame = encode_frame(opcode, std::move(payload), masking_key);
    frames_.size() == 1 ? frames = std::move(frame) : frames += frame;
  }
  frames_.clear();
  payload_byte_count_ = 0;
  if (!tls_ || frames.empty()) return frames;
  records.clear();
  if (!tls_->encrypt_into(frames, records))
    ::shutdown(descriptor_, SHUT_RDWR);  // The next read fails.
  return {static_cast<const char*>(records.cdata().data()), records.size()};
}

std::size_t PlayerStream::write_socket(std::string_view bytes) const {
  const ssize_t byte_count = ::send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (byte_count >= 0) return byte_count;
  if (errno == EAGAIN) return 0;
  // A read reports the error, after the messages that arrived before it.
  ::shutdown(descriptor_, SHUT_RDWR);
  return bytes.size();
}

void PlayerStream::shut_down_if_drained() const {
  if (has_end_ && frames_.empty() && output_.empty()) ::shutdown(descriptor_, SHUT_WR);
}

}  // namespace nimbara::net
