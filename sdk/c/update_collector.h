// Converts what a Client reports into the structures of nimbara.h.
#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "client.h"
#include "nimbara.h"

namespace nimbara::sdk {

[[nodiscard]] nimbara_pose convert_pose(Vector3 position, std::uint16_t heading);

// Converts each revision of an item to JSON once, although large contents arrive in many frames.
class ItemFormatter {
 public:
  // The result is valid until the next call.
  [[nodiscard]] std::vector<std::string_view> format_items(const std::vector<HeldItem>& items);

 private:
  std::unordered_map<std::uint64_t, std::string> texts_;  // By HeldItem::revision.
};

class UpdateCollector final : public ClientObserver {
 public:
  void set_client(const Client& client) { client_ = &client; }
  [[nodiscard]] bool has_session_ended() const { return has_session_ended_; }
  // Invalidates the previous update.
  void begin_update();
  // If the states of a large view need more time than one poll has, it returns the previous update
  // without events, and a later one has them all.
  [[nodiscard]] const nimbara_update& finish_update();

  void handle_frame(const ViewFrame& frame) override;
  void handle_definition(const proto::WorldDefinition& definition) override;
  void handle_world_fields(const proto::Value::Table& fields) override;
  void handle_correction(const Pose& pose) override;
  void handle_result(const proto::ActionResult& result) override;
  void handle_private_state(const PrivateState& state) override;
  void handle_inspection(const Inspection& inspection) override;
  void handle_game_event(const GameEvent& event) override;
  void handle_event_gap() override;
  void handle_queue_position(std::uint32_t position, std::uint32_t length) override;
  void handle_characters(const proto::CharacterList& list) override;
  void handle_connection_event(const ConnectionEvent& event) override;

 private:
  struct UnformattedState {
    std::size_t event_index = 0;
    std::shared_ptr<const ObjectDetails> details;
  };

  void add_state(ObjectId id, std::shared_ptr<const ObjectDetails> details);
  void add_event(nimbara_event event, std::string text = {}, std::string name = {},
                 std::string channel = {});
  // Returns whether every event has its text.
  bool format_states();

  const Client* client_ = nullptr;
  bool has_session_ended_ = false;
  bool is_view_stale_ = false;
  bool is_view_incomplete_ = false;
  std::vector<nimbara_event> events_;
  std::deque<std::string> strings_;  // The storage of events_.
  std::deque<UnformattedState> unformatted_states_;
  // The objects with a state in events_ since their last removal; null once it has its text.
  std::unordered_map<ObjectId, UnformattedState*> listed_states_;
  // Changes of those that have their text. They belong to the next update, so that this one ends.
  std::map<ObjectId, std::shared_ptr<const ObjectDetails>> deferred_states_;
  std::vector<nimbara_object> objects_;
  std::vector<nimbara_velocity> velocities_;
  ItemFormatter inventory_formatter_;
  ItemFormatter inspection_formatter_;
  nimbara_update update_{};
};

}  // namespace nimbara::sdk
