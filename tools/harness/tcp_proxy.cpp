#include "tools/harness/tcp_proxy.h"

#include <netinet/tcp.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/write.hpp>
#include <deque>

#include "net/address.h"

namespace nimbara::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using SharedSocket = std::shared_ptr<tcp::socket>;
using SharedRoute = std::shared_ptr<const ProxyRoute>;

constexpr Duration block_poll_interval = 5ms;
constexpr int small_segment_byte_count = 1'460;
constexpr int small_buffer_byte_count = 32 << 10;          // The kernel doubles it.
constexpr std::size_t max_transit_byte_count = 4U << 20U;  // Linux's largest default send buffer.
constexpr auto as_result = asio::as_tuple(asio::use_awaitable);

// The delayed chunks of one direction of a connection.
struct TransitQueue {
  std::deque<std::pair<Instant, std::string>>
      chunks;  // With due times. An empty chunk is the close.
  std::size_t byte_count = 0;
};

// A failed write means that the destination closed, which the other direction reports.
asio::awaitable<void> deliver_chunk(SharedSocket destination, std::string_view chunk) {
  if (chunk.empty()) {
    boost::system::error_code ignored_error;
    destination->close(ignored_error);
  } else {
    co_await asio::async_write(*destination, asio::buffer(chunk), as_result);
  }
}

// Runs while `queue` has chunks.
asio::awaitable<void> deliver_delayed_chunks(SharedSocket destination,
                                             std::shared_ptr<TransitQueue> queue) {
  asio::steady_timer timer(destination->get_executor());
  for (; !queue->chunks.empty(); queue->chunks.pop_front()) {
    timer.expires_at(queue->chunks.front().first);
    co_await timer.async_wait(as_result);
    co_await deliver_chunk(destination, queue->chunks.front().second);
    queue->byte_count -= queue->chunks.front().second.size();
  }
}

asio::awaitable<void> forward_bytes(SharedSocket source, SharedSocket destination,
                                    ProxyDirection direction) {
  boost::system::error_code ignored_error;
  destination->set_option(tcp::no_delay(true), ignored_error);
  std::vector<char> buffer(direction.max_chunk_byte_count);
  asio::steady_timer timer(source->get_executor());
  const auto transit = std::make_shared<TransitQueue>();
  while (true) {
    const auto [error, byte_count] =
        co_await source->async_read_some(asio::buffer(buffer), as_result);
    const Instant time = direction.reserve_time ? direction.reserve_time(byte_count) : Instant{};
    if (time > Instant::clock::now()) {
      timer.expires_at(time);
      co_await timer.async_wait(as_result);
    }
    while ((direction.is_blocked && direction.is_blocked()) ||
           transit->byte_count > max_transit_byte_count) {
      timer.expires_after(block_poll_interval);
      co_await timer.async_wait(as_result);
    }
    const std::string_view chunk(buffer.data(), byte_count);
    const Duration delay = direction.draw_delay ? direction.draw_delay(byte_count) : Duration{};
    if (delay == Duration{} && transit->chunks.empty()) {
      co_await deliver_chunk(destination, chunk);
    } else {
      transit->chunks.emplace_back(Instant::clock::now() + delay, chunk);
      transit->byte_count += byte_count;
      if (transit->chunks.size() == 1) {
        asio::co_spawn(source->get_executor(), deliver_delayed_chunks(destination, transit),
                       asio::detached);
      }
    }
    if (error) break;
  }
}

asio::awaitable<void> connect_target(SharedSocket dialer, tcp::endpoint endpoint,
                                     SharedRoute route) {
  const auto target = std::make_shared<tcp::socket>(dialer->get_executor(), endpoint.protocol());
  if (route->has_small_buffer) {
    target->set_option(tcp::socket::receive_buffer_size(small_buffer_byte_count));
    ::setsockopt(target->native_handle(), IPPROTO_TCP, TCP_MAXSEG, &small_segment_byte_count,
                 sizeof small_segment_byte_count);
  }
  // After a failure the first read fails too, which closes both sockets.
  co_await target->async_connect(endpoint, as_result);
  asio::co_spawn(dialer->get_executor(), forward_bytes(dialer, target, route->to_target),
                 asio::detached);
  co_await forward_bytes(target, dialer, route->from_target);
}

asio::awaitable<void> accept_connections(tcp::acceptor acceptor, tcp::endpoint endpoint,
                                         SharedRoute route) {
  while (true) {
    const auto dialer = std::make_shared<tcp::socket>(acceptor.get_executor());
    co_await acceptor.async_accept(*dialer, as_result);
    asio::co_spawn(acceptor.get_executor(), connect_target(dialer, endpoint, route),
                   asio::detached);
  }
}

}  // namespace

struct TcpProxy::Thread {
  asio::thread_pool pool{1};
};

TcpProxy::TcpProxy() : thread_(std::make_unique<Thread>()) {}

TcpProxy::~TcpProxy() = default;

std::string TcpProxy::add_route(ProxyRoute route) {
  const net::Address target = net::parse_address(route.target_address);
  const tcp::endpoint endpoint =
      *tcp::resolver(thread_->pool).resolve(target.host, std::to_string(target.port)).begin();
  tcp::acceptor acceptor(thread_->pool, {asio::ip::address_v4::loopback(), 0});
  const net::Address address{target.is_websocket, "127.0.0.1", acceptor.local_endpoint().port(),
                             target.is_secure_websocket};
  asio::co_spawn(thread_->pool,
                 accept_connections(std::move(acceptor), endpoint,
                                    std::make_shared<ProxyRoute>(std::move(route))),
                 asio::detached);
  return net::format_address(address);
}

}  // namespace nimbara::bench
