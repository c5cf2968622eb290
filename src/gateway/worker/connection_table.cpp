#include "gateway/worker/connection_table.h"

#include "core/check.h"
#include "gateway/connection/account_requests.h"

namespace nimbara::gateway {

PlayerConnection& ConnectionTable::add_connection(ConnectionId id,
                                                  std::shared_ptr<const void> token) {
  const auto [entry, is_new] = records_.try_emplace(id, std::make_unique<Record>(context_, id));
  NIMBARA_CHECK(is_new, "connection {} was added twice", to_number(id));
  entry->second->token = std::move(token);
  add_entry(*entry->second);
  // The members that an input uses precede those of the frames.
  const std::span bytes = std::as_bytes(std::span(entry->second.get(), 1));
  if (prefetcher_ != nullptr) prefetcher_->set_handler_state(id, bytes.first(bytes.size() / 2));
  return entry->second->connection;
}

PlayerConnection* ConnectionTable::find_connection(ConnectionId id) {
  const auto entry = records_.find(id);
  return entry == records_.end() ? nullptr : &entry->second->connection;
}

std::shared_ptr<const void> ConnectionTable::remove_connection(ConnectionId id) {
  const auto entry = records_.find(id);
  if (entry == records_.end()) return nullptr;
  std::shared_ptr<const void> token = std::move(entry->second->token);
  remove_entry(*entry->second);
  records_.erase(entry);
  return token;
}

bool ConnectionTable::handle_message(ConnectionId id, std::string_view bytes,
                                     bool accepts_only_inputs) {
  const auto entry = records_.find(id);
  if (entry == records_.end()) return true;
  Record& record = *entry->second;
  if (const PlayerSession* session = record.connection.find_session())
    session->prefetch_character();
  const Instant now = context_.environment.get_time();
  if (!record.connection.handle_message(bytes, accepts_only_inputs, now)) return false;
  update_state(record);
  get_entry(record).check_time = record.connection.get_check_time();
  if (record.connection.find_offer_worker()) foreign_hellos_.try_emplace(id, bytes);
  if (record.connection.find_character_manager() != nullptr) character_requesters_.insert(id);
  const ConnectionId displaced = record.connection.get_channel().take_displaced_connection();
  if (displaced == ConnectionId{}) return true;
  PlayerConnection* connection = find_connection(displaced);
  connection != nullptr ? connection->close_if_displaced()
                        : foreign_displacements_.push_back(displaced);
  return true;
}

void ConnectionTable::handle_account_reply(const proto::AccountReply& reply) {
  const auto entry = records_.find(get_requester(reply));
  if (entry == records_.end()) return;
  entry->second->connection.handle_account_reply(reply, context_.environment.get_time());
  update_state(*entry->second);
}

void ConnectionTable::expire_account_requests() {
  for (const auto& [id, record] : records_) record->connection.expire_account_request();
}

void ConnectionTable::advance_character_requests(Instant now) {
  std::erase_if(character_requesters_, [&](ConnectionId id) {
    PlayerConnection* connection = find_connection(id);
    CharacterManager* manager =
        connection == nullptr ? nullptr : connection->find_character_manager();
    if (manager != nullptr) manager->advance_request(now);
    return manager == nullptr;
  });
}

void ConnectionTable::advance_joining_sessions(Instant now) {
  has_new_session_ = false;
  visit_records(ConnectionState::joining, [&](Record& record) {
    PlayerSession* session = record.connection.find_session();
    if (session != nullptr && session->try_complete_join(now))
      set_state(record, ConnectionState::joined);
  });
}

void ConnectionTable::admit_joined_sessions(std::size_t max_count) {
  std::size_t count = 0;
  visit_records(ConnectionState::joined, [&](Record& record) {
    if (count++ < max_count) set_state(record, ConnectionState::established);
  });
}

void ConnectionTable::check_sessions(Instant now) {
  const Instant start_time = check_start_time_.emplace(check_start_time_.value_or(now));
  context_.feeds.flush_messages();
  const Instant read_time = context_.feeds.links.get_urgent_read_time(now);
  for (const ConnectionState state : session_states) {
    for (Entry& entry : lists_[to_number(state)].entries) {
      if (entry.check_time > start_time || entry.record == nullptr) continue;
      PlayerConnection& connection = entry.record->connection;
      connection.check_session(now);
      context_.environment.flush_messages();
      entry.check_time = std::max(connection.get_check_time(), now + 1ns);
      if (connection.get_channel().get_send_time() >= read_time) return;
    }
  }
  check_start_time_.reset();
}

void ConnectionTable::check_limits(Instant now) {
  erase_if(records_, [&](const auto& entry) {
    PlayerConnection& connection = entry.second->connection;
    connection.check_limits(now);
    connection.get_channel().is_closed() ? remove_entry(*entry.second)
                                         : update_state(*entry.second);
    return connection.get_channel().is_closed();
  });
  for (StateList& list : lists_) {
    if (list.entries.size() != list.connection_count) compact_list(list);
  }
}

void ConnectionTable::sort_established_sessions() {
  StateList& list = lists_[to_number(ConnectionState::established)];
  for (Entry& entry : list.entries) {
    const PlayerSession* session = entry.record ? entry.record->connection.find_session() : nullptr;
    if (session == nullptr) continue;
    entry.near_object_count = session->count_near_objects();
    entry.character = session->get_character();
  }
  std::ranges::stable_sort(list.entries, std::greater(), &Entry::near_object_count);
  compact_list(list);
}

void ConnectionTable::update_state(Record& record) {
  using enum ConnectionState;
  const ConnectionState state =
      record.connection.find_session() != nullptr ? std::max(record.state, joining) : inactive;
  has_new_session_ |= state == joining && record.state == inactive;
  if (state != record.state) set_state(record, state);
}

void ConnectionTable::set_state(Record& record, ConnectionState state) {
  NIMBARA_CHECK(state == ConnectionState::inactive || state > record.state,
                "a connection changed from state {} to {}", to_number(record.state),
                to_number(state));
  remove_entry(record);
  record.state = state;
  add_entry(record);
}

void ConnectionTable::add_entry(Record& record) {
  StateList& list = lists_[to_number(record.state)];
  record.entry_index = list.entries.size();
  list.entries.push_back({&record});
  ++list.connection_count;
  if (record.state != ConnectionState::inactive) ++context_.load.session_count;
}

void ConnectionTable::remove_entry(const Record& record) {
  StateList& list = lists_[to_number(record.state)];
  list.entries[record.entry_index] = {};
  --list.connection_count;
  if (record.state != ConnectionState::inactive) --context_.load.session_count;
}

void ConnectionTable::compact_list(StateList& list) {
  std::erase_if(list.entries, [](const Entry& entry) { return entry.record == nullptr; });
  std::size_t index = 0;
  for (const Entry& entry : list.entries) entry.record->entry_index = index++;
}

}  // namespace nimbara::gateway
