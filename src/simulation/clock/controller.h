// The unsaved input state of a character.
#pragma once

#include <map>
#include <optional>

#include "core/containers.h"
#include "core/time.h"
#include "protocol/peer.pb.h"
#include "simulation/clock/step_scheduler.h"

namespace nimbara::simulation {

struct Controller {
  std::optional<proto::Input> unapplied_move;  // New or repeated; the next step saves its effect.
  bool has_new_input = false;                  // Since the latest step.

  // Copies of saved state.
  std::uint32_t momentum_mm_per_s = 0;
  std::uint32_t reposition_count = 0;
  bool is_restrained = false;                          // Frozen or incapacitated.
  Duration offer_expiry_world_time = Duration::max();  // The earliest.

  std::map<std::uint64_t, proto::Input> actions;  // By sequence; none has been applied.
  // By sequence, with several shards: the first request for barriers after the action's arrival.
  std::map<std::uint64_t, std::uint64_t> barrier_request_numbers;
  std::optional<proto::Input> deferred_login;  // Or a logout, while the character is locked.
  std::optional<proto::Input> deferred_user_copy;
  std::optional<proto::Input> deferred_revocation;  // Or a cancellation.
  bool is_expiry_deferred = false;                  // The input timeout has passed.
  Instant login_deferral_time;                      // Since when deferred_login is a login.
  bool has_applied_action = false;                  // In this partition.
  // While it is positive, the leader may not know the character's position after a teleport.
  std::uint32_t reposition_step_count = 0;
  // The steps with a new move for which a refused report is no violation, because the servers have
  // not taken the character's moves for a while.
  std::uint32_t excused_move_count = 0;
  Instant last_input_time;  // Delays dormancy, and the input timeout of a suspended group.

  void mark_input(Instant now) {
    has_new_input = true;
    is_expiry_deferred = false;
    last_input_time = now;
  }
  void mark_repositioned() { reposition_step_count = max_unsaved_step_count + 1; }
};

// The part of std::map's interface that the node uses. Every input needs a lookup, and a search of
// the tree would miss the cache at each level.
class ControllerTable {
 public:
  using Iterator = std::map<ObjectId, Controller>::iterator;

  ControllerTable() = default;
  ControllerTable(const ControllerTable&) = delete;
  ControllerTable& operator=(const ControllerTable&) = delete;

  // Iteration is by ascending id.
  [[nodiscard]] auto begin() { return controllers_.begin(); }
  [[nodiscard]] auto end() { return controllers_.end(); }
  [[nodiscard]] auto begin() const { return controllers_.begin(); }
  [[nodiscard]] auto end() const { return controllers_.end(); }
  [[nodiscard]] std::size_t size() const { return controllers_.size(); }
  [[nodiscard]] bool empty() const { return controllers_.empty(); }
  [[nodiscard]] bool contains(ObjectId id) const { return entries_.contains(id); }
  [[nodiscard]] Controller& at(ObjectId id) { return entries_.at(id)->second; }
  [[nodiscard]] const Controller& at(ObjectId id) const { return entries_.at(id)->second; }
  [[nodiscard]] Iterator find(ObjectId id) {
    const auto entry = entries_.find(id);
    return entry == entries_.end() ? end() : entry->second;
  }
  [[nodiscard]] auto find(ObjectId id) const {
    const auto entry = entries_.find(id);
    return entry == entries_.end() ? end() : entry->second;
  }

  Controller& operator[](ObjectId id) {
    return (entries_[id] = controllers_.try_emplace(id).first)->second;
  }
  void erase(Iterator entry) {
    entries_.erase(entry->first);
    controllers_.erase(entry);
  }

 private:
  std::map<ObjectId, Controller> controllers_;
  HashMap<ObjectId, Iterator> entries_;
};

}  // namespace nimbara::simulation
