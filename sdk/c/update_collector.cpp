#include "update_collector.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <boost/algorithm/string/replace.hpp>
#include <numbers>

#include "protocol/content.pb.h"

namespace nimbara::sdk {
namespace {

constexpr Duration max_format_duration = 100ms;

std::string format_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  return google::protobuf::util::MessageToJsonString(message, &json, options).ok() ? json : "{}";
}

// The log treats these bytes as opaque, so ones that do not parse are shown as empty.
template <typename Message>
std::string format_bytes(const std::string& bytes) {
  Message message;
  return message.ParseFromString(bytes) ? format_json(message) : "{}";
}

}  // namespace

nimbara_pose convert_pose(Vector3 position, std::uint16_t heading) {
  return {to_meters(position.x), to_meters(position.y), to_meters(position.z),
          heading * std::numbers::pi / 32'768};
}

std::vector<std::string_view> ItemFormatter::format_items(const std::vector<HeldItem>& items) {
  auto former_texts = std::exchange(texts_, {});
  std::vector<std::string_view> elements;
  elements.reserve(items.size());
  for (const HeldItem& item : items) {
    std::string& text = texts_[item.revision] = std::move(former_texts[item.revision]);
    if (text.empty()) {
      text = fmt::format(R"({{"id":"{}","quantity":"{}","public_state":{},"controller_state":{}}})",
                         to_number(item.id), item.quantity, format_json(item.public_state),
                         format_json(item.controller_state));
    }
    elements.emplace_back(text);
  }
  return elements;
}

void UpdateCollector::begin_update() {
  if (!unformatted_states_.empty()) return;
  events_.clear();
  strings_.clear();
  listed_states_.clear();
  for (auto& [id, details] : std::exchange(deferred_states_, {})) add_state(id, std::move(details));
}

void UpdateCollector::add_state(ObjectId id, std::shared_ptr<const ObjectDetails> details) {
  const auto [listed, is_new] = listed_states_.try_emplace(id);
  if (is_new) {
    listed->second =
        &unformatted_states_.emplace_back(UnformattedState{events_.size(), std::move(details)});
    add_event({.type = NIMBARA_EVENT_OBJECT_STATE, .object = to_number(id)});
  } else if (listed->second != nullptr) {
    listed->second->details = std::move(details);
  } else {
    deferred_states_[id] = std::move(details);
  }
}

bool UpdateCollector::format_states() {
  const Instant deadline = Instant::clock::now() + max_format_duration;
  for (; !unformatted_states_.empty(); unformatted_states_.pop_front()) {
    if (Instant::clock::now() >= deadline) return false;
    const auto& [index, details] = unformatted_states_.front();
    events_[index].text = strings_.emplace_back(format_json(details->public_state)).c_str();
    const auto listed = listed_states_.find(ObjectId{events_[index].object});
    if (listed != listed_states_.end() && listed->second == &unformatted_states_.front())
      listed->second = nullptr;
  }
  return true;
}

const nimbara_update& UpdateCollector::finish_update() {
  if (!format_states()) {
    update_.event_count = 0;
    return update_;
  }
  if (std::exchange(is_view_stale_, false)) {
    objects_.clear();
    velocities_.clear();
    const double tick_hz = client_->get_definition().tick_hz();
    for (const ViewObject& object : client_->get_view()) {
      objects_.push_back({to_number(object.id), to_number(object.tick),
                          convert_pose(object.position, object.heading),
                          static_cast<std::uint32_t>(object.kind)});
      const auto [x, y, z] = object.velocity;
      velocities_.push_back(
          {to_meters(x * tick_hz), to_meters(y * tick_hz), to_meters(z * tick_hz)});
    }
  }
  const PrivateState& state = client_->get_private_state();
  update_ = {events_.data(),
             events_.size(),
             objects_.data(),
             objects_.size(),
             {to_number(client_->get_character()), state.last_move_sequence,
              convert_pose(state.pose.position, state.pose.heading), state.balance,
              client_->get_clock_rate(), to_number(state.pose.instance)},
             velocities_.data(),
             is_view_incomplete_ ? 1 : 0};
  return update_;
}

void UpdateCollector::handle_frame(const ViewFrame& frame) {
  is_view_stale_ = true;
  is_view_incomplete_ = frame.is_view_incomplete;
  for (const ObjectId id : frame.removals) {
    listed_states_.erase(id);
    deferred_states_.erase(id);
    add_event({.type = NIMBARA_EVENT_OBJECT_REMOVED, .object = to_number(id)});
  }
  for (const ObjectUpdate& update : frame.updates) {
    if (update.has_new_details)
      add_state(update.id, client_->get_view()[update.view_index].details);
  }
}

void UpdateCollector::handle_definition(const proto::WorldDefinition& definition) {
  proto::WorldDefinition geometry = definition;
  geometry.clear_content();
  add_event({.type = NIMBARA_EVENT_WORLD},
            fmt::format(R"({{"definition":{},"content":{}}})", format_json(geometry),
                        format_bytes<proto::Content>(definition.content())));
}

void UpdateCollector::handle_world_fields(const proto::Value::Table& fields) {
  add_event({.type = NIMBARA_EVENT_WORLD_FIELDS}, format_json(fields));
}

void UpdateCollector::handle_correction(const Pose& /*pose*/) {
  add_event({.type = NIMBARA_EVENT_CORRECTION});
}

void UpdateCollector::handle_result(const proto::ActionResult& result) {
  add_event({NIMBARA_EVENT_RESULT, result.code(), result.sequence(), result.object()},
            format_bytes<proto::Value>(result.detail()));
}

void UpdateCollector::handle_private_state(const PrivateState& state) {
  add_event({.type = NIMBARA_EVENT_PRIVATE_STATE},
            fmt::format(R"({{"inventory":[{}],"controller_state":{},"is_inventory_complete":{}}})",
                        fmt::join(inventory_formatter_.format_items(state.inventory), ","),
                        format_json(state.controller_state), state.is_inventory_complete));
}

void UpdateCollector::handle_inspection(const Inspection& inspection) {
  add_event({.type = NIMBARA_EVENT_INSPECTION, .object = to_number(inspection.holder)},
            fmt::format(R"({{"is_accessible":{},"contents":[{}],"is_complete":{}}})",
                        inspection.is_accessible,
                        fmt::join(inspection_formatter_.format_items(inspection.contents), ","),
                        inspection.is_complete));
}

void UpdateCollector::handle_game_event(const GameEvent& event) {
  add_event({.type = NIMBARA_EVENT_GAME, .object = to_number(event.actor)},
            format_json(event.payload), event.name, event.channel);
}

void UpdateCollector::handle_event_gap() { add_event({.type = NIMBARA_EVENT_GAME_GAP}); }

void UpdateCollector::handle_queue_position(std::uint32_t position, std::uint32_t length) {
  add_event({.type = NIMBARA_EVENT_QUEUE, .code = position, .sequence = length});
}

void UpdateCollector::handle_characters(const proto::CharacterList& list) {
  std::vector<std::string> elements;
  for (const proto::CharacterList::Character& character : list.characters()) {
    elements.push_back(fmt::format(
        R"({{"id":"{}","number":{},"public_state":{},"balance":"{}","is_online":{},"is_unavailable":{}}})",
        character.id(), character.number(),
        format_bytes<proto::PublicState>(character.public_state()), character.balance(),
        character.is_online(), character.is_unavailable()));
  }
  add_event({.type = NIMBARA_EVENT_CHARACTERS, .object = list.created_character()},
            fmt::format(R"({{"characters":[{}],"max_character_count":{}}})",
                        fmt::join(elements, ","), list.max_character_count()));
}

void UpdateCollector::handle_connection_event(const ConnectionEvent& event) {
  using Type = ConnectionEvent::Type;
  if (event.type == Type::logged_in)
    add_event({.type = NIMBARA_EVENT_LOGGED_IN}, "", event.address);
  if (event.type == Type::switched) add_event({.type = NIMBARA_EVENT_SWITCHED}, "", event.address);
  if (event.type == Type::login_waiting)
    add_event({.type = NIMBARA_EVENT_LOGIN_WAITING}, event.detail);
  if (event.type == Type::session_ended) {
    has_session_ended_ = true;
    add_event({.type = NIMBARA_EVENT_SESSION_ENDED}, event.detail,
              get_reason_name(event.end_reason));
  }
}

void UpdateCollector::add_event(nimbara_event event, std::string text, std::string name,
                                std::string channel) {
  // U+0000 would end a C string, whose first part could be the name of another event.
  const auto store_string = [&](std::string& string) {
    if (string.find('\0') != std::string::npos)
      boost::replace_all(string, std::string(1, '\0'), "\uFFFD");
    return strings_.emplace_back(std::move(string)).c_str();
  };
  event.text = store_string(text);
  event.name = store_string(name);
  event.channel = store_string(channel);
  events_.push_back(event);
}

}  // namespace nimbara::sdk
