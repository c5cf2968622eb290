// The players' connections, indexed by state.
#pragma once

#include <array>
#include <memory>
#include <set>

#include "core/connection_prefetcher.h"
#include "gateway/connection/player_connection.h"

namespace nimbara::gateway {

// A connection advances through these states, and may return to `inactive` from any.
enum class ConnectionState : std::uint8_t {
  inactive,     // Unauthenticated, standby or redundant.
  joining,      // Its session waits for the login or for the mirror.
  joined,       // Its session waits for admission to a round.
  established,  // Its session takes part in every round.
};

class ConnectionTable {
 public:
  explicit ConnectionTable(GatewayContext& context)
      : context_(context), prefetcher_(dynamic_cast<ConnectionPrefetcher*>(&context.environment)) {}

  // It keeps `token` for as long as the connection.
  PlayerConnection& add_connection(ConnectionId id, std::shared_ptr<const void> token);
  [[nodiscard]] PlayerConnection* find_connection(ConnectionId id);
  // Returns its token. Ignores an unknown `id`.
  std::shared_ptr<const void> remove_connection(ConnectionId id);
  // Starts loading the transport's state of `id`, for a send.
  void prefetch_transport(ConnectionId id) const {
    if (prefetcher_ != nullptr) prefetcher_->prefetch_connection(id);
  }
  // As in PlayerConnection. Ignores an unknown `id`.
  bool handle_message(ConnectionId id, std::string_view bytes, bool accepts_only_inputs);
  // Returns the redundant connections whose offers another worker has made, with their hellos.
  [[nodiscard]] std::map<ConnectionId, std::string> take_foreign_hellos() {
    return std::exchange(foreign_hellos_, {});
  }
  // Returns the other workers' connections that this one's have displaced.
  [[nodiscard]] std::vector<ConnectionId> take_foreign_displacements() {
    return std::exchange(foreign_displacements_, {});
  }
  void handle_account_reply(const proto::AccountReply& reply);
  void expire_account_requests();
  void advance_character_requests(Instant now);
  void advance_joining_sessions(Instant now);
  // Returns whether a session has started since advance_joining_sessions.
  [[nodiscard]] bool has_new_session() const { return has_new_session_; }
  // Makes the `max_count` oldest joined connections established.
  void admit_joined_sessions(std::size_t max_count);
  // Calls PlayerConnection::check_session where it is due. Since that may send as many messages as
  // a round, it stops at the next urgent read of inputs; the next call then continues.
  void check_sessions(Instant now);
  [[nodiscard]] bool has_unchecked_sessions() const { return check_start_time_.has_value(); }
  // Calls PlayerConnection::check_limits, and removes the closed connections.
  void check_limits(Instant now);
  // Orders the established connections by the number of objects near their characters, so that each
  // round begins with the frames that show the most interactions.
  void sort_established_sessions();

  [[nodiscard]] std::uint32_t count_sessions() const {
    return records_.size() - count_connections(ConnectionState::inactive);
  }
  // Returns whether a connection waits for anything that the mirror may get between two rounds.
  [[nodiscard]] bool is_mirror_awaited() const {
    return count_connections(ConnectionState::joining) +
                   count_connections(ConnectionState::joined) >
               0 ||
           !character_requesters_.empty();
  }
  [[nodiscard]] std::size_t count_connections(ConnectionState state) const {
    return lists_[to_number(state)].connection_count;
  }

  // Both skip closed connections.
  template <typename Visitor>
  void visit_connections(ConnectionState state, Visitor visit) {
    visit_records(state, [&](Record& record) {
      if (!record.connection.get_channel().is_closed()) visit(record.connection);
    });
  }
  template <typename Visitor>
  void visit_sessions(ConnectionState state, Visitor visit) {
    visit_records(state, [&](Record& record) {
      PlayerSession* session = record.connection.find_session();
      if (session == nullptr) return;
      visit(*session);
      get_entry(record).check_time = record.connection.get_check_time();
    });
  }

  template <typename Visitor>
  void visit_sessions(Visitor visit) {
    for (const ConnectionState state : session_states) visit_sessions(state, visit);
  }
  // Calls `visit(connection, near_object_count)` for the open established connections, with the
  // counts of the latest sort_established_sessions. With `characters`, which is ascending, it may
  // skip the sessions of other characters.
  template <typename Visitor>
  void visit_views(const std::vector<ObjectId>* characters, Visitor visit) {
    for (const Entry& entry : lists_[to_number(ConnectionState::established)].entries) {
      const bool is_skipped = characters != nullptr && entry.character != ObjectId{} &&
                              !std::ranges::binary_search(*characters, entry.character);
      if (!is_skipped && entry.record != nullptr &&
          !entry.record->connection.get_channel().is_closed())
        visit(entry.record->connection, entry.near_object_count);
    }
  }

 private:
  static constexpr std::array session_states{ConnectionState::established, ConnectionState::joined,
                                             ConnectionState::joining};

  struct Record {
    Record(GatewayContext& context, ConnectionId id) : connection(context, id) {}

    ConnectionState state = ConnectionState::inactive;
    std::size_t entry_index = 0;  // In the list of `state`.
    PlayerConnection connection;
    std::shared_ptr<const void> token;
  };
  struct Entry {
    Record* record = nullptr;  // Null after the connection has left the state.
    // At most PlayerConnection::get_check_time, so that a scan touches no other connection.
    Instant check_time = Instant::min();
    // Both are 0 until sort_established_sessions.
    std::size_t near_object_count = 0;
    ObjectId character{};
  };
  struct StateList {
    std::vector<Entry> entries;
    std::size_t connection_count = 0;
  };

  // `visit` may remove its record from `state`, but may add none.
  template <typename Visitor>
  void visit_records(ConnectionState state, Visitor visit) {
    for (const Entry& entry : lists_[to_number(state)].entries) {
      if (entry.record != nullptr) visit(*entry.record);
    }
  }
  [[nodiscard]] Entry& get_entry(const Record& record) {
    return lists_[to_number(record.state)].entries[record.entry_index];
  }
  void update_state(Record& record);
  void set_state(Record& record, ConnectionState state);
  void add_entry(Record& record);
  void remove_entry(const Record& record);
  static void compact_list(StateList& list);

  GatewayContext& context_;
  ConnectionPrefetcher* prefetcher_;  // Null without real sockets.
  HashMap<ConnectionId, std::unique_ptr<Record>> records_;
  std::set<ConnectionId> character_requesters_;
  std::map<ConnectionId, std::string> foreign_hellos_;
  std::array<StateList, session_states.size() + 1> lists_;  // By ConnectionState.
  std::vector<ConnectionId> foreign_displacements_;
  bool has_new_session_ = false;
  // The start of an interrupted check_sessions.
  std::optional<Instant> check_start_time_;
};

}  // namespace nimbara::gateway
