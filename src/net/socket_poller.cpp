#include "net/socket_poller.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "core/check.h"
#include "core/prefetch.h"

namespace nimbara::net {
namespace {

constexpr std::size_t read_byte_count = std::size_t{64} << 10U;

[[gnu::always_inline]] inline void prefetch_socket(const PolledSocket* socket) {
  constexpr std::size_t byte_count = 256;  // Covers the fields that a read uses.
  const auto* bytes = reinterpret_cast<const char*>(socket);
  if (bytes != nullptr) prefetch_range(bytes, bytes + byte_count);
}

int create_epoll_instance() {
  const int descriptor = ::epoll_create1(EPOLL_CLOEXEC);
  if (descriptor < 0) throw boost::system::system_error(get_errno_code(), "epoll_create1");
  return descriptor;
}

}  // namespace

SocketPoller::SocketPoller(const Executor& executor, Duration batch_interval)
    : epoll_descriptor_(create_epoll_instance()),
      batch_interval_(batch_interval),
      watcher_(executor, create_epoll_instance()),
      batch_timer_(executor),
      events_(1),
      read_buffer_(read_byte_count) {
  control_watcher(EPOLL_CTL_ADD, /*is_enabled=*/false);
  wait_for_events();
}

SocketPoller::~SocketPoller() {
  for (std::size_t descriptor = 0; descriptor < sockets_.size(); ++descriptor) {
    if (sockets_[descriptor]) ::close(static_cast<int>(descriptor));
  }
  ::close(epoll_descriptor_);
}

ErrorCode SocketPoller::add_socket(int descriptor, std::shared_ptr<PolledSocket> socket) {
  if (!watch_socket(EPOLL_CTL_ADD, descriptor)) {
    const ErrorCode error = get_errno_code();
    ::close(descriptor);
    return error;
  }
  // After a failure no read has a timestamp, which get_arrival reports.
  constexpr int enabled = 1;
  if (is_timing_) ::setsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled);
  sockets_.resize(std::max<std::size_t>(sockets_.size(), descriptor + 1));
  sockets_[descriptor] = std::move(socket);
  events_.resize(std::max(events_.size(), ++socket_count_));
  return {};
}

// Closing alone would leave the socket registered while a forked child still has it open.
void SocketPoller::close_socket(int descriptor) {
  remove_socket(descriptor);
  ::close(descriptor);
}

void SocketPoller::remove_socket(int descriptor) {
  ::epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor, nullptr);
  sockets_[descriptor].reset();
  --socket_count_;
}

// Edge-triggered, because the kernel would otherwise poll each socket again at the next epoll_wait.
// Each call reports the socket once more if it is ready.
bool SocketPoller::watch_socket(int operation, int descriptor) const {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                    .data = {.fd = descriptor}};
  return ::epoll_ctl(epoll_descriptor_, operation, descriptor, &event) == 0;
}

ssize_t SocketPoller::read_socket(int descriptor, std::span<char> buffer) {
  const ssize_t byte_count = is_timing_ ? read_with_timestamp(descriptor, buffer)
                                        : ::recv(descriptor, buffer.data(), buffer.size(), 0);
  is_socket_drained_ = byte_count < std::ssize(buffer);
  return byte_count;
}

ssize_t SocketPoller::read_with_timestamp(int descriptor, std::span<char> buffer) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t byte_count = ::recvmsg(descriptor, &message, 0);
  if (byte_count <= 0) return byte_count;
  // In this order, a preemption between the two readings can only make the arrival later.
  const WallTime wall_time = WallTime::clock::now();
  read_arrival_ = {Instant::clock::now()};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS) {
    timespec timestamp{};
    std::memcpy(&timestamp, CMSG_DATA(header), sizeof timestamp);
    const Duration age = wall_time.time_since_epoch() - std::chrono::seconds(timestamp.tv_sec) -
                         Duration(timestamp.tv_nsec);
    if (age >= Duration::zero()) read_arrival_ = {read_arrival_.time - age, /*is_exact=*/true};
  }
  return byte_count;
}

void SocketPoller::control_watcher(int operation, bool is_enabled) {
  if (operation == EPOLL_CTL_MOD && is_watching_ == is_enabled) return;
  is_watching_ = is_enabled;
  epoll_event event{.events = is_enabled ? EPOLLIN : 0U};
  if (::epoll_ctl(watcher_.native_handle(), operation, epoll_descriptor_, &event) != 0)
    throw boost::system::system_error(get_errno_code(), "epoll_ctl");
}

// async_wait registers the descriptor again, so it completes at once if a socket is still ready.
void SocketPoller::wait_for_events() {
  control_watcher(EPOLL_CTL_MOD, /*is_enabled=*/true);
  watcher_.async_wait(asio::posix::descriptor_base::wait_read,
                      [this](const ErrorCode& error) { handle_wakeup(error); });
}

void SocketPoller::handle_wakeup(const ErrorCode& error) {
  if (error) throw boost::system::system_error(error, "cannot wait for player sockets");
  read_time_ = Instant::clock::now();
  if (!deliver_events() || batch_interval_ == Duration::zero()) return wait_for_events();
  // A descriptor that Asio holds wakes the thread even if no operation waits for it.
  control_watcher(EPOLL_CTL_MOD, /*is_enabled=*/false);
  needs_scheduling_ = true;
}

void SocketPoller::schedule_read() {
  if (!std::exchange(needs_scheduling_, false)) return;
  batch_timer_.expires_at(std::max(deferred_read_time_, read_time_ + batch_interval_));
  batch_timer_.async_wait([this](const ErrorCode& timer_error) { handle_wakeup(timer_error); });
}

bool SocketPoller::deliver_events() {
  const int event_count =
      ::epoll_wait(epoll_descriptor_, events_.data(), static_cast<int>(events_.size()), 0);
  for (int index = 0; index < event_count; ++index) {
    const epoll_event event = events_[index];
    if (index + 1 < event_count) prefetch_socket(sockets_[events_[index + 1].data.fd].get());
    // A handler may close its own socket or a later one.
    const std::shared_ptr<PolledSocket>& entry = sockets_[event.data.fd];
    const std::shared_ptr<PolledSocket> socket = entry;
    if (entry && (event.events & EPOLLIN) != 0) socket->prefetch_state();
    if (entry && (event.events & EPOLLOUT) != 0) socket->handle_writable();
    if (!entry || event.events == EPOLLOUT) continue;
    socket->handle_readable(read_buffer_);
    const bool is_ending = (event.events & ~(EPOLLIN | EPOLLOUT)) != 0;
    if (!entry || (is_socket_drained_ && !is_ending)) continue;
    const bool is_watched = watch_socket(EPOLL_CTL_MOD, event.data.fd);
    NIMBARA_CHECK(is_watched, "epoll_ctl failed with errno {}", errno);
  }
  return event_count > 0;
}

}  // namespace nimbara::net
