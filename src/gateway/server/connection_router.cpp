#include "gateway/server/connection_router.h"

namespace nimbara::gateway {
namespace {

// Each session costs its destination a first frame. After a round, this many move, plus the share.
constexpr std::size_t min_session_move_count = 4;
constexpr std::size_t session_move_divisor = 16;
constexpr std::size_t max_standby_move_count = 256;  // Per review_connections.

}  // namespace

void ConnectionRouter::receive_messages() {
  for (auto& message : mailbox_.take_messages()) {
    if (auto* connection = std::get_if<MigratingConnection>(&message)) {
      if (connection->token_secret != context_.options.token_secret) continue;  // It is closed.
      const ConnectionId id = connection->state->channel.get_connection();
      arrivals_[id] = std::move(connection->state);
      get_stage_host(context_.environment).adopt_connection(std::move(connection->transport));
    } else {
      install_plan(std::get<std::shared_ptr<const ThreadPlan>>(std::move(message)));
    }
  }
}

std::unique_ptr<ConnectionMigration> ConnectionRouter::take_arrival(ConnectionId id) {
  const auto entry = arrivals_.find(id);
  if (entry == arrivals_.end()) return nullptr;
  std::unique_ptr<ConnectionMigration> migration = std::move(entry->second);
  arrivals_.erase(entry);
  return migration;
}

void ConnectionRouter::route_new_connections(Instant now) {
  connections_.visit_connections(ConnectionState::routing, [&](PlayerConnection& connection) {
    if (const std::optional<std::size_t> thread_index = connection.find_offer_thread()) {
      if (!try_move_connection(connection, *thread_index)) connection.accept_offer();
      return;
    }
    PlayerSession& session = *connection.find_session();
    session.advance_session(now);
    if (session.update_area_key() && !try_move_session(connection)) {
      session.confirm_thread();
      connections_.update_state(connection);
    }
  });
}

// The character of a standby is unknown. Standbys are spread evenly, so that all threads share the
// lookups after the failure of another gateway.
std::vector<std::uint64_t> ConnectionRouter::review_connections() {
  const ThreadAreas& areas = plan_->areas;
  std::vector<std::uint64_t> keys;
  misplaced_sessions_.clear();
  if (plan_->threads.size() <= 1) return keys;
  std::size_t move_count = 0;
  connections_.visit_connections(ConnectionState::inactive, [&](PlayerConnection& connection) {
    if (move_count == max_standby_move_count || !connection.is_standby()) return;
    const std::uint64_t hash =
        to_number(connection.get_channel().get_connection()) * 0x9E3779B97F4A7C15U >> 32U;
    if (try_move_connection(connection, hash % areas.get_thread_count())) ++move_count;
  });
  for (const ConnectionState state : ConnectionTable::session_states) {
    connections_.visit_connections(state, [&](PlayerConnection& connection) {
      PlayerSession* session = connection.find_session();
      const auto key = session == nullptr ? std::nullopt : session->update_area_key();
      if (!key) return;
      keys.push_back(*key);
      if (areas.find_thread(*key) != context_.thread_index)
        misplaced_sessions_.push_back(connection.get_channel().get_connection());
    });
  }
  return keys;
}

void ConnectionRouter::move_misplaced_sessions() {
  std::size_t move_count =
      min_session_move_count + misplaced_sessions_.size() / session_move_divisor;
  for (; move_count > 0 && !misplaced_sessions_.empty(); misplaced_sessions_.pop_back()) {
    PlayerConnection* connection = connections_.find_connection(misplaced_sessions_.back());
    if (connection != nullptr && try_move_session(*connection)) --move_count;
  }
}

void ConnectionRouter::install_plan(std::shared_ptr<const ThreadPlan> plan) {
  plan_ = std::move(plan);
  LoadState& load = context_.load;
  load.session_count -= std::exchange(other_session_count_, 0);
  for (std::size_t index = 0; index < plan_->threads.size(); ++index) {
    if (index != context_.thread_index) other_session_count_ += plan_->threads[index].session_count;
  }
  load.session_count += other_session_count_;
  load.delays.set_spare_thread(plan_->areas.get_thread_count() < context_.options.max_thread_count);
  if (context_.thread_index == 0) return;
  context_.definition.set_levels(plan_->levels);
  if (plan_->directory != load.advisor.get_directory())
    load.advisor.install_directory(plan_->directory);
}

bool ConnectionRouter::try_move_session(PlayerConnection& connection) {
  PlayerSession* session = connection.find_session();
  if (session == nullptr || !session->can_migrate()) return false;
  const std::optional<std::uint64_t> key = session->update_area_key();
  return key && try_move_connection(connection, plan_->areas.find_thread(*key));
}

bool ConnectionRouter::try_move_connection(PlayerConnection& connection, std::size_t thread_index) {
  if (thread_index == context_.thread_index || thread_index >= plan_->threads.size()) return false;
  const ThreadPlan::Thread& thread = plan_->threads[thread_index];
  const PlayerSession* session = connection.find_session();
  const bool is_login = session != nullptr && !session->get_proof();
  if (!(is_login ? thread.accepts_logins : thread.accepts_connections)) return false;
  const std::shared_ptr<ThreadMailbox> mailbox = thread.mailbox.lock();
  if (!mailbox) return false;
  const ConnectionId id = connection.get_channel().get_connection();
  auto state = std::make_unique<ConnectionMigration>(connection.start_migration());
  connections_.remove_connection(id);
  mailbox->push_message(
      MigratingConnection{get_stage_host(context_.environment).release_connection(id),
                          std::move(state), context_.options.token_secret});
  mailbox->wake_receiver();
  return true;
}

}  // namespace nimbara::gateway
