#include "gateway/server/worker_pool.h"

#include <fmt/core.h>

namespace nimbara::gateway {

WorkerPool::WorkerPool(MirrorContext& context, std::function<void()> handle_batches)
    : context_(context) {
  WorkerExchange& exchange = context.exchange;
  if (channels_.size() == 1) {
    exchange.upstream.set_waker(std::move(handle_batches));
    channels_.front().connections.set_waker([] {});  // Each poll of the main thread polls it.
    local_worker_ = std::make_unique<Worker>(context.environment, context.options, exchange, 0);
    return;
  }
  StageHost& host = get_stage_host(context.environment);
  exchange.upstream.set_waker(host.make_waker());
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    stages_.push_back(
        host.start_stage(fmt::format("clients{}", index), [&](Environment& environment) {
          channels_[index].connections.set_waker(get_stage_host(environment).make_waker());
          return std::make_unique<Worker>(environment, context.options, exchange, index);
        }));
  }
}

void WorkerPool::handle_connect(ConnectionId connection) {
  const GatewayLimits& limits = context_.options.limits;
  const char* refusal = find_refusal();
  if (refusal != nullptr || context_.exchange.count_connections() >= limits.max_connection_count) {
    return PlayerChannel(context_.environment, connection, limits.max_queued_byte_count)
        .close_connection(CloseMessage::REASON_UNAVAILABLE,
                          refusal != nullptr
                              ? refusal
                              : fmt::format("the gateway has reached its limit of {} connections",
                                            limits.max_connection_count));
  }
  const std::size_t index = choose_worker();
  ArrivingConnection arrival{connection, channels_[index].connection_token};
  if (local_worker_) return local_worker_->add_connection(std::move(arrival));
  accepted_connections_[connection] = {index, std::move(arrival)};
}

void WorkerPool::handle_message(ConnectionId connection, std::string_view bytes) {
  if (local_worker_) return local_worker_->handle_message(connection, bytes);
  if (const auto entry = accepted_connections_.find(connection);
      entry != accepted_connections_.end())
    entry->second.connection.messages.emplace_back(bytes);
}

void WorkerPool::handle_disconnect(ConnectionId connection) {
  if (local_worker_) return local_worker_->handle_disconnect(connection);
  accepted_connections_.erase(connection);
}

Instant WorkerPool::poll() {
  if (local_worker_) return local_worker_->poll();
  for (auto& [id, accepted] : std::exchange(accepted_connections_, {})) {
    accepted.connection.transport = get_stage_host(context_.environment).release_connection(id);
    Mailbox<ArrivingConnection>& mailbox = channels_[accepted.worker_index].connections;
    mailbox.push_message(std::move(accepted.connection));
    mailbox.wake_receiver();
  }
  return Instant::max();
}

void WorkerPool::request_shutdown() {
  is_shutting_down_ = true;
  if (local_worker_) local_worker_->request_shutdown();
  for (const std::unique_ptr<Stage>& stage : stages_) stage->request_shutdown();
}

bool WorkerPool::is_finished() const {
  return local_worker_ ? local_worker_->is_finished()
                       : is_shutting_down_ && std::ranges::all_of(stages_, &Stage::is_finished);
}

const char* WorkerPool::find_refusal() const {
  return gateway::find_refusal(is_shutting_down_, context_.is_revoked);
}

std::optional<std::size_t> WorkerPool::find_silent_worker(Duration duration) const {
  const Instant now = context_.environment.get_time();
  for (std::size_t index = 0; index < stages_.size(); ++index) {
    if (now - channels_[index].poll_time.load() > duration) return index;
  }
  return std::nullopt;
}

std::size_t WorkerPool::count_established_sessions() const {
  if (local_worker_) return local_worker_->count_established_sessions();
  std::size_t count = 0;
  for (const WorkerChannel& channel : channels_) count += channel.established_session_count;
  return count;
}

// The worker with the fewest connections, among as many running ones as the connections need.
std::size_t WorkerPool::choose_worker() const {
  const Instant now = context_.environment.get_time();
  std::size_t candidate_count =
      context_.exchange.count_connections() / context_.options.min_worker_connection_count + 1;
  std::optional<std::size_t> best;
  for (std::size_t index = 0; index < channels_.size() && candidate_count > 0; ++index) {
    const WorkerChannel& channel = channels_[index];
    if (now - channel.poll_time.load() > GatewayTiming::max_accepting_worker_silence) continue;
    --candidate_count;
    if (!best || channel.count_connections() < channels_[*best].count_connections()) best = index;
  }
  // After a pause of the whole process, no worker has polled yet.
  return best.value_or(std::ranges::min_element(channels_, {}, &WorkerChannel::count_connections) -
                       channels_.begin());
}

}  // namespace nimbara::gateway
