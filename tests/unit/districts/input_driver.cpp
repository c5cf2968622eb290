#include "tests/unit/districts/input_driver.h"

#include <algorithm>

#include "protocol/codec/conversions.h"
#include "protocol/codec/packed_moves.h"

namespace nimbara {
namespace {

constexpr Duration send_interval = 10ms;
constexpr std::uint64_t probe_interval_round_count = 20;

}  // namespace

InputDriver::InputDriver(Environment& environment, const proto::WorldDefinition& definition,
                         std::function<Sighting(ObjectId)> find_character)
    : environment_(environment), find_character_(std::move(find_character)) {
  for (const proto::District& district : definition.districts()) {
    const auto& addresses = district.replica_addresses();
    links_.emplace_back(environment, std::vector<std::string>(addresses.begin(), addresses.end()));
  }
}

void InputDriver::forget_results(ObjectId character) {
  const auto [object, shard] = find_character_(character);
  players_.at(character).results.resize(object->data->input().last_action_sequence());
}

void InputDriver::set_velocity(ObjectId character, Vector3 velocity_mm_per_s) {
  proto::Input::Move& move = players_.at(character).move;
  move.set_sequence(move.sequence() + 1);
  *move.mutable_velocity_mm_per_s() = to_proto(velocity_mm_per_s);
}

void InputDriver::queue_action(ObjectId character, const proto::Action& action) {
  players_.at(character).actions.push_back(action);
}

bool InputDriver::is_idle() const {
  return std::ranges::all_of(players_, [](const auto& entry) {
    return entry.second.is_online && entry.second.actions.empty();
  });
}

void InputDriver::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  for (LogLink& link : links_) {
    if (link.owns_connection(connection)) link.handle_connect(connection, peer);
  }
}

void InputDriver::handle_message(ConnectionId connection, std::string_view bytes) {
  for (LogLink& link : links_) {
    if (!link.owns_connection(connection)) continue;
    std::optional<proto::FromReplica> reply = link.handle_message(connection, bytes);
    if (reply && !reply->has_feed_update()) replies.push_back(std::move(*reply));
  }
}

void InputDriver::handle_disconnect(ConnectionId connection) {
  for (LogLink& link : links_) link.handle_disconnect(connection);
}

Instant InputDriver::poll() {
  if (environment_.get_time() < next_send_time_) return next_send_time_;
  next_send_time_ = environment_.get_time() + send_interval;
  ++round_count_;
  std::vector<proto::ToReplica> messages(links_.size());
  for (auto& [id, player] : players_) {
    const auto [character, shard] = find_character_(id);
    if (character != nullptr) add_inputs(*character, player, *messages[shard].mutable_inputs());
  }
  for (std::size_t shard = 0; shard < links_.size(); ++shard) {
    if (messages[shard].has_inputs()) links_[shard].send(messages[shard]);
    // A leader takes the silence of all gateways for its own isolation.
    proto::ToReplica probe;
    probe.mutable_subscribe();
    if (round_count_ % probe_interval_round_count == 0) links_[shard].send(probe);
    std::ignore = links_[shard].poll();
  }
  return next_send_time_;
}

void InputDriver::add_inputs(const Object& character, Player& player, proto::Inputs& inputs) const {
  const proto::InputState& state = character.data->input();
  const auto add_input = [&]() -> proto::Input& {
    proto::Input& input = *inputs.add_inputs();
    input.set_character(to_number(character.id));
    input.set_login_epoch(state.login_epoch());
    return input;
  };
  player.is_online = state.login_nonce() != 0;
  if (!player.is_online) return add_input().mutable_login()->set_nonce(1);
  append_packed_move(character.id, state.login_epoch(), player.move, *inputs.mutable_moves());
  for (const proto::ActionResult& result : state.results()) {
    if (result.sequence() <= player.results.size()) continue;
    player.results.push_back(result.code());
    player.actions.pop_front();
  }
  for (std::size_t index = 0; index < std::min(action_window, player.actions.size()); ++index) {
    proto::Input::Action& action = *add_input().mutable_action();
    action.set_sequence(player.results.size() + index + 1);
    action.set_acknowledged_sequence(player.results.size());
    action.set_action(player.actions[index].SerializeAsString());
    action.set_is_privileged(true);
  }
}

}  // namespace nimbara
