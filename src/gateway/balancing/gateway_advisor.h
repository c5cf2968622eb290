// Turns the directives of the placement controllers into advice for each client.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/time.h"
#include "objects/object.h"
#include "protocol/client.pb.h"
#include "protocol/placement.pb.h"

namespace nimbara::gateway {

// The latest directives of the shards' leaders. The workers share it.
struct Placement {
  struct Directive {
    proto::PlacementDirective message;  // Without its table.
    Instant receive_time;
    Instant evacuation_time;  // When is_evacuating was first set.
  };

  // `bytes` is a serialized PlacementDirective. Returns whether it has a table.
  bool install_directive(ShardId shard, const std::string& bytes, Instant now);

  std::shared_ptr<const proto::PlacementTable> table;  // Null before the first one.
  std::map<ShardId, Directive> directives;
};

// What one session has been told.
struct AdviceState {
  std::optional<std::uint64_t> cell;  // The area cell in which the character counts as being.
  bool has_arrived_outside = false;   // It has resumed here in a cell of another gateway.
  std::uint64_t table_version = 0;
  std::vector<std::string> addresses;
};

class GatewayAdvisor {
 public:
  // With an empty `address` the gateway gets no table, and names no other gateway.
  explicit GatewayAdvisor(std::string address) : address_(std::move(address)) {}

  // `layout` has the districts. Call it before update_advice.
  void set_layout(std::shared_ptr<const proto::WorldDefinition> layout) {
    layout_ = std::move(layout);
  }
  void set_placement(std::shared_ptr<const Placement> placement) {
    placement_ = std::move(placement);
  }
  // The first division of a populated city moves most clients, so it takes several seconds. Call it
  // before each pass over the sessions.
  void allow_moves(std::size_t session_count);

  // Returns whether a login should wait, because the first table would move it.
  [[nodiscard]] bool is_table_pending() const;
  // Returns the advice for `character` if it differs from `state`, which it updates.
  [[nodiscard]] std::optional<proto::FromGateway::Advice> update_advice(const Object& character,
                                                                        bool is_login,
                                                                        AdviceState& state);
  // For a Frame or a Heartbeat of an active connection. `shard` is that of `character`.
  template <typename Message>
  void write_departure(ShardId shard, ObjectId character, Instant now, Message& message) const {
    message.set_is_slow(is_evacuated(shard, character, now));
    message.set_is_move_advised(is_move_advised(character, now));
  }
  // For a connection without a session.
  void write_arrival(ShardId shard, proto::FromGateway::Heartbeat& heartbeat) const;

 private:
  [[nodiscard]] const Placement::Directive& get_directive(ShardId shard) const;
  [[nodiscard]] bool is_evacuated(ShardId shard, ObjectId character, Instant now) const;
  [[nodiscard]] bool is_move_advised(ObjectId character, Instant now) const;
  [[nodiscard]] std::uint64_t find_cell(const Object& character, Vector3 offset = {}) const;
  [[nodiscard]] bool owns_cell(std::uint64_t cell, ObjectId character) const;
  [[nodiscard]] std::uint64_t choose_cell(const Object& character,
                                          std::optional<std::uint64_t> current) const;
  [[nodiscard]] int find_range(std::uint64_t cell, ObjectId character) const;
  [[nodiscard]] std::vector<std::string> rank_gateways(std::uint64_t cell,
                                                       ObjectId character) const;

  std::string address_;
  std::shared_ptr<const proto::WorldDefinition> layout_;
  std::shared_ptr<const Placement> placement_ = std::make_shared<Placement>();
  std::size_t allowed_move_count_ = 0;
};

}  // namespace nimbara::gateway
