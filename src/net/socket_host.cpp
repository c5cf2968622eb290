#include "net/socket_host.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <future>

#include "core/disk_call_timer.h"
#include "net/stage_thread.h"

namespace nimbara::net {
namespace {

// The first messages to a replica are written at once, so that a commit does not wait for the rest
// of a poll. Others are coalesced until a poll starts or ends (journal/peer-writes.md).
constexpr std::size_t max_immediate_send_count = 4;
// During a long poll, a send writes the messages that are older than this.
constexpr Duration max_coalescing_delay = 1ms;

// Each stage numbers its connections in a range of its own, so that a transfer can keep the id.
ConnectionId allocate_connection_id_range() {
  constexpr unsigned range_bit_count = 40;
  static std::atomic<std::uint64_t> stage_count = 0;
  return ConnectionId{++stage_count << range_bit_count};
}

std::mt19937_64 make_random_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

SocketHost::SocketHost(LoopState& loop, HostOptions options)
    : loop_(loop),
      options_(std::move(options)),
      timer_(loop.context),
      random_generator_(make_random_generator()) {
  if (options_.credentials) tls_context_ = make_tls_context(*options_.credentials);
  if (options_.listen_address.empty()) return;
  const Address address = parse_address(options_.listen_address);
  if (!address.is_websocket && !tls_context_) {
    throw std::runtime_error(
        fmt::format("listening on {} needs credentials", options_.listen_address));
  }
  if (address.is_secure_websocket) server_context_.emplace(options_.server_certificate);
  listener_ = std::make_unique<Listener>(loop.context.get_executor(), address);
}

void SocketHost::reload_server_certificate() {
  if (server_context_) server_context_->reload_certificate();
}

std::optional<std::chrono::sys_seconds> SocketHost::get_certificate_expiry_time() const {
  if (!server_context_) return std::nullopt;
  return server_context_->get_expiry_time();
}

void SocketHost::start(Process& process) {
  process_ = &process;
  loop_.has_started_host = true;
  ++loop_.running_host_count;
  if (listener_) listener_->start([this](Socket socket) { accept_socket(std::move(socket)); });
  request_poll();
}

void SocketHost::stop() {
  if (std::exchange(process_, nullptr) != nullptr) --loop_.running_host_count;
  busy_report_thread_.reset();
  channel_->close_channel();
  for (const auto& entry : std::exchange(stage_loops_, {})) {
    if (const auto stage_loop = entry.lock()) stage_loop->stop();
  }
  if (listener_) listener_->close();
  for (const auto& [id, link] : std::exchange(links_, {})) {
    if (link.connection) link.connection->close();
  }
  timer_.cancel();
  // The destructor waits for the running job and discards the others.
  const auto stop_queues = [this] {
    for (auto& work_queue : work_queues_) work_queue.reset();
  };
  if (!options_.background_stop_timeout) return stop_queues();
  const std::future<void> completion = std::async(std::launch::async, stop_queues);
  if (completion.wait_for(*options_.background_stop_timeout) == std::future_status::ready) return;
  // The job may use any object, so no destructor may run.
  if (DiskCallTimer::get_oldest_call_age() < *options_.background_stop_timeout) {
    spdlog::info("exiting without a background job that needs more than {} s",
                 to_seconds(*options_.background_stop_timeout));
    std::_Exit(EXIT_SUCCESS);
  }
  spdlog::error(
      "exiting without a background job that has not finished within {} s; check the disks",
      to_seconds(*options_.background_stop_timeout));
  std::_Exit(EXIT_FAILURE);
}

std::unique_ptr<Stage> SocketHost::start_stage(const std::string& name,
                                               const ProcessFactory& make_process) {
  HostOptions options = options_;
  options.listen_address.clear();
  const auto loop = std::make_shared<EventLoop>(
      LoopOptions{.player_read_interval = loop_.poller.get_batch_interval()});
  auto& host = static_cast<SocketHost&>(loop->add_host(std::move(options)));
  host.last_connection_id_ = allocate_connection_id_range();
  std::unique_ptr<Process> process = make_process(host);
  host.start(*process);
  stage_loops_.push_back(loop);
  return std::make_unique<StageThread>(name, loop, std::move(process), channel_,
                                       options_.background_stop_timeout);
}

std::function<void()> SocketHost::make_waker() {
  return [channel = channel_] { channel->wake_host(); };
}

std::shared_ptr<SharedConnection> SocketHost::share_connection(ConnectionId id) {
  const Link* link = find_established_link(id);
  NIMBARA_CHECK(link != nullptr && !link->is_player, "connection {} is no established peer link",
                to_number(id));
  return link->connection->make_shared_connection();
}

std::unique_ptr<ConnectionTransfer> SocketHost::release_connection(ConnectionId id) {
  const std::optional<Link> link = remove_link(id);
  NIMBARA_CHECK(link && link->is_established, "connection {} is not established", to_number(id));
  std::unique_ptr<SocketTransfer> transfer = link->connection->start_transfer();
  transfer->id = id;
  transfer->is_player = link->is_player;
  transfer->accept_token = link->accept_token;
  return transfer;
}

void SocketHost::adopt_connection(std::unique_ptr<ConnectionTransfer> transfer) {
  auto& socket = static_cast<SocketTransfer&>(*transfer);
  const ConnectionSetup setup{loop_.context.get_executor(), socket.id, this,
                              options_.handshake_timeout, &loop_.open_connection_count};
  links_[socket.id] = {.connection = socket.resume_connection(setup, loop_.senders, loop_.poller),
                       .accept_token = socket.accept_token,
                       .is_player = socket.is_player};
}

void SocketHost::request_poll() {
  if (!std::exchange(is_poll_requested_, true)) loop_.hosts_to_poll.push_back(this);
}

void SocketHost::request_shutdown() {
  if (process_ == nullptr) return;
  request_poll();
  process_->request_shutdown();
}

std::string SocketHost::get_listen_address() const {
  return listener_ ? format_address(listener_->get_address()) : "";
}

void SocketHost::poll() {
  is_poll_requested_ = false;
  if (process_ == nullptr) return;
  if (is_timer_observed_ && get_time() >= next_poll_time_) {
    options_.observer->observe_timer(get_time() - next_poll_time_);
  }
  const Instant start_time = options_.observer == nullptr ? Instant::max() : get_time();
  flush_messages();
  is_polling_ = true;
  next_poll_time_ = process_->poll();
  is_polling_ = false;
  is_timer_observed_ = next_poll_time_ > start_time;
  flush_messages();
  if (process_ == nullptr || process_->is_finished()) return stop();
  schedule_poll();
}

// A timer that expires too early is left running and set again on expiry, which saves a system call
// for each poll that only postpones a timeout.
void SocketHost::schedule_poll() {
  if (next_poll_time_ <= get_time()) return request_poll();
  if (next_poll_time_ >= timer_expiry_) return;
  timer_expiry_ = next_poll_time_;
  timer_.expires_at(timer_expiry_);
  timer_.async_wait([this](const ErrorCode& error) {
    if (error || process_ == nullptr) return;
    timer_expiry_ = Instant::max();
    schedule_poll();
  });
}

std::shared_ptr<Connection> SocketHost::make_connection(ConnectionId id, const Address& address,
                                                        bool is_accepted) {
  const ConnectionSetup setup{loop_.context.get_executor(),
                              id,
                              this,
                              options_.handshake_timeout,
                              &loop_.open_connection_count,
                              options_.download_server};
  if (!address.is_websocket) {
    if (!tls_context_) throw std::runtime_error("a peer link needs credentials");
    return make_peer_connection(setup, loop_.senders, *tls_context_);
  }
  return make_player_connection(setup, loop_.poller, loop_.handshakes,
                                get_player_context(address, is_accepted));
}

OpenSslPointer<SSL_CTX> SocketHost::get_player_context(const Address& address, bool is_accepted) {
  if (!address.is_secure_websocket) return nullptr;
  if (is_accepted) return server_context_->acquire_context();
  auto& context = loop_.client_contexts[options_.gateway_authority_file];
  if (!context)
    context = make_client_context(options_.gateway_authority_file, loop_.key_exchange_groups);
  return share_context(*context);
}

ConnectionId SocketHost::dial(const std::string& address) {
  const ConnectionId id = last_connection_id_ = get_successor(last_connection_id_);
  const auto override_entry = options_.dial_overrides.find(address);
  Link& link = links_[id];
  try {
    const Address target = parse_address(
        override_entry == options_.dial_overrides.end() ? address : override_entry->second);
    link.connection = make_connection(id, target, /*is_accepted=*/false);
    link.is_player = target.is_websocket;
    link.connection->dial(target);
  } catch (const std::runtime_error& error) {
    asio::post(loop_.context,
               [this, id, cause = std::string(error.what())] { handle_failure(id, cause, true); });
  }
  return id;
}

void SocketHost::accept_socket(Socket socket) {
  if (std::cmp_greater(accept_token_.use_count(), options_.max_accepted_connection_count)) return;
  const ConnectionId id = last_connection_id_ = get_successor(last_connection_id_);
  const bool is_player = listener_->get_address().is_websocket;
  const auto connection = make_connection(id, listener_->get_address(), /*is_accepted=*/true);
  links_[id] = {.connection = connection,
                .is_accepted = true,
                .accept_token = accept_token_,
                .is_player = is_player};
  connection->accept(std::move(socket));
}

SocketHost::Link* SocketHost::find_established_link(ConnectionId id) {
  const auto entry = links_.find(id);
  return entry != links_.end() && entry->second.is_established ? &entry->second : nullptr;
}

std::optional<SocketHost::Link> SocketHost::remove_link(ConnectionId id) {
  const auto entry = links_.find(id);
  if (entry == links_.end()) return std::nullopt;
  Link link = std::move(entry->second);
  links_.erase(entry);
  return link;
}

void SocketHost::send(ConnectionId id, std::string message) {
  Link* link = find_established_link(id);
  if (link == nullptr) return;
  if (options_.observer != nullptr && link->is_player)
    options_.observer->observe_player_send(message);
  link->connection->enqueue(std::move(message));
  if (link->is_player && loop_.poller.is_timing()) return link->connection->flush();
  schedule_write(id, *link);
}

void SocketHost::schedule_write(ConnectionId id, Link& link) {
  const Instant now = get_time();
  if (link.send_count++ == 0) {
    if (connections_to_flush_.empty()) flush_deadline_ = now + max_coalescing_delay;
    connections_to_flush_.push_back(id);
    if (!is_polling_) request_poll();
  }
  if (link.is_player) return;
  if (link.is_replica && link.send_count <= max_immediate_send_count) link.connection->flush();
  if (now >= flush_deadline_) flush_messages();
}

void SocketHost::flush_messages() {
  for (const ConnectionId id : connections_to_flush_) {
    if (Link* link = find_established_link(id)) {
      link->send_count = 0;
      link->connection->flush();
    }
  }
  connections_to_flush_.clear();
}

void SocketHost::close(ConnectionId id) {
  const auto link = remove_link(id);
  if (link && link->connection) link->connection->close();
}

std::size_t SocketHost::get_queued_byte_count(ConnectionId id) {
  const Link* link = find_established_link(id);
  return link == nullptr ? 0 : link->connection->get_queued_byte_count();
}

std::size_t SocketHost::get_partial_byte_count(ConnectionId id) {
  const Link* link = find_established_link(id);
  return link == nullptr ? 0 : link->connection->get_partial_byte_count();
}

std::optional<SegmentCounts> SocketHost::read_segment_counts(ConnectionId id) {
  const Link* link = find_established_link(id);
  return link == nullptr ? std::nullopt : link->connection->read_segment_counts();
}

void SocketHost::prefetch_connection(ConnectionId id) {
  constexpr std::size_t connection_byte_count = 640;  // Covers the fields that a send uses.
  const Link* link = find_established_link(id);
  if (link == nullptr) return;
  const auto* bytes = reinterpret_cast<const char*>(link->connection.get());
  prefetch_range(bytes, bytes + connection_byte_count);
  link->state_hint.prefetch_state();
}

void SocketHost::set_handler_state(ConnectionId id, std::span<const std::byte> bytes) {
  if (const Link* link = find_established_link(id)) link->connection->set_handler_state(bytes);
}

void SocketHost::schedule_busy_report(const std::vector<ConnectionId>& connections,
                                      BusyReport report) {
  std::vector<ConcurrentSender> senders;
  for (const ConnectionId id : connections) {
    const Link* link = find_established_link(id);
    if (link != nullptr && !link->is_player)
      senders.push_back(link->connection->make_concurrent_sender());
  }
  if (!busy_report_thread_) busy_report_thread_.emplace();
  busy_report_thread_->schedule_report(std::move(senders), report);
}

void SocketHost::run_in_background(WorkQueue queue, std::function<void()> work,
                                   std::function<void()> completion) {
  auto& work_queue = work_queues_.at(to_number(queue));
  if (!work_queue) work_queue = std::make_unique<asio::thread_pool>(1);
  asio::post(*work_queue, [this, queue, pool = work_queue.get(), work = std::move(work),
                           completion = std::move(completion)]() mutable {
    try {
      const Instant start_time = Instant::clock::now();
      work();
      if (queue == WorkQueue::log_writes)
        record_stage("disk_write", 0, Instant::clock::now() - start_time);
    } catch (...) {
      pool->stop();  // A later job must not succeed after a failed write or sync.
      completion = [error = std::current_exception()] { std::rethrow_exception(error); };
    }
    asio::post(loop_.context, [this, completion = std::move(completion)] {
      if (process_ == nullptr) return;
      request_poll();
      if (completion) completion();
    });
  });
}

void SocketHost::record_stage(std::string_view name, std::uint64_t slot, Duration duration) {
  if (options_.observer != nullptr) options_.observer->observe_stage(name, slot, duration);
}

Duration SocketHost::get_cpu_time() { return get_thread_cpu_time(); }

void SocketHost::consume_cpu(Duration duration) {
  flush_messages();
  const Duration end_time = get_thread_cpu_time() + duration;
  while (get_thread_cpu_time() < end_time) {
  }
}

void SocketHost::handle_established(ConnectionId id, const PeerIdentity& peer) {
  Link& link = links_.at(id);
  link.is_established = true;
  link.state_hint = link.connection->get_state_hint();
  link.is_replica = peer.role == Role::replica;
  if (process_ == nullptr) return;
  request_poll();
  process_->handle_connect(id, peer);
}

void SocketHost::handle_message(ConnectionId id, Role peer_role, std::string_view message) {
  if (process_ == nullptr) return;
  request_poll();
  if (options_.observer != nullptr && peer_role != Role::player) {
    options_.observer->observe_peer_message(peer_role, message);
  }
  process_->handle_message(id, message);
}

void SocketHost::handle_failure(ConnectionId id, const std::string& cause, bool is_protocol_error) {
  const auto link = remove_link(id);
  if (!link || process_ == nullptr) return;
  // Redialling repeats a configuration error many times per second; warn about it once.
  const bool is_new_error = is_protocol_error && std::exchange(last_warning_, cause) != cause;
  spdlog::log(is_new_error ? spdlog::level::warn : spdlog::level::debug,
              "{} connection {} ended: {}", link->is_accepted ? "accepted" : "dialled",
              to_number(id), cause);
  if (link->is_accepted && !link->is_established) return;
  if (!link->is_established && options_.handle_dial_failure) options_.handle_dial_failure(cause);
  request_poll();
  process_->handle_disconnect(id);
}

}  // namespace nimbara::net
