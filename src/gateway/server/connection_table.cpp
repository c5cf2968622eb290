#include "gateway/server/connection_table.h"

#include "core/check.h"

namespace nimbara::gateway {

PlayerConnection& ConnectionTable::add_connection(ConnectionId id) {
  const auto [entry, is_new] = records_.try_emplace(id, std::make_unique<Record>(context_, id));
  NIMBARA_CHECK(is_new, "connection {} was added twice", to_number(id));
  add_entry(*entry->second);
  return entry->second->connection;
}

void ConnectionTable::remove_connection(ConnectionId id) {
  const auto entry = records_.find(id);
  if (entry == records_.end()) return;
  remove_entry(*entry->second);
  records_.erase(entry);
}

bool ConnectionTable::handle_message(ConnectionId id, std::string_view bytes,
                                     bool accepts_only_inputs) {
  const auto entry = records_.find(id);
  if (entry == records_.end()) return true;
  Record& record = *entry->second;
  const Instant now = context_.environment.get_time();
  if (!record.connection.handle_message(bytes, accepts_only_inputs, now)) return false;
  const bool has_session = record.connection.find_session() != nullptr;
  if (has_session == (record.state == ConnectionState::inactive))
    set_state(record, has_session ? ConnectionState::joining : ConnectionState::inactive);
  return true;
}

void ConnectionTable::advance_joining_sessions(Instant now) {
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
  for (const ConnectionState state : session_states)
    visit_records(state, [now](Record& record) { record.connection.check_session(now); });
}

void ConnectionTable::check_limits(Instant now) {
  erase_if(records_, [&](const auto& entry) {
    PlayerConnection& connection = entry.second->connection;
    connection.check_limits(now);
    if (connection.get_channel().is_closed()) remove_entry(*entry.second);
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
    if (session != nullptr) entry.view_size = session->count_visible_objects();
  }
  std::ranges::stable_sort(list.entries, std::greater(), &Entry::view_size);
  compact_list(list);
}

void ConnectionTable::set_state(Record& record, ConnectionState state) {
  NIMBARA_CHECK(
      state == ConnectionState::inactive || to_number(state) == to_number(record.state) + 1,
      "a connection changed from state {} to {}", to_number(record.state), to_number(state));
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
