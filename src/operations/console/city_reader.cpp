#include "operations/console/city_reader.h"

#include <fmt/core.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "game/actions/health.h"
#include "game/actions/users.h"
#include "game/transaction/objects.h"
#include "index/saved_fields.h"
#include "operations/console/api_error.h"
#include "operations/history/database/time_text.h"
#include "operations/history/database/value_json.h"
#include "operations/history/follower/city_state.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"

namespace nimbara::console {
namespace {

using nlohmann::json;
using ShardStatus = history::ServiceStatus::Shard;

constexpr std::uint64_t max_lag_entry_count = 1'000;
constexpr std::size_t max_scanned_record_count = 100'000;  // Applies to each shard.
constexpr Duration reachability_poll_interval = 50ms;
constexpr Duration shard_probe_interval = 1s;
constexpr Duration catch_up_timeout = 2s;  // Covers the reader's switch from a hung replica.

void require_reachable_shard(const history::ServiceStatus& status, std::size_t shard) {
  if (status.shards[shard].is_reachable) return;
  throw ApiError(ErrorStatus::unavailable, fmt::format("shard {} has no reachable leader", shard));
}

void require_caught_up(const ShardStatus& shard, LogIndex index) {
  if (shard.is_before_start(index) ||
      to_number(shard.replica_index) > to_number(index) + max_lag_entry_count) {
    throw ApiError(ErrorStatus::unavailable, "the console has not caught up with the log");
  }
}

// Waits while `get_age` returns the age of an outdated copy.
void await_recent_state(const history::HistoryService& service,
                        const std::function<Duration(const std::vector<ShardStatus>&)>& get_age) {
  for (const Instant deadline = Instant::clock::now() + catch_up_timeout;;
       std::this_thread::sleep_for(reachability_poll_interval)) {
    const Duration age = get_age(service.get_status().shards);
    if (age < history::max_state_age) return;
    if (Instant::clock::now() >= deadline) {
      throw ApiError(
          ErrorStatus::unavailable,
          fmt::format("the console has not caught up with the log for {:.0f} s", to_seconds(age)));
    }
  }
}

json convert_pose(const proto::Pose& pose) {
  const auto round_meters = [](std::int32_t quanta) {
    return std::round(to_meters(quanta) * 100) / 100;
  };
  return {{"instance", pose.instance()},
          {"x", round_meters(pose.position().x())},
          {"y", round_meters(pose.position().y())},
          {"z", round_meters(pose.position().z())},
          {"heading", std::lround(pose.heading() * 360.0 / 65'536)}};
}

void add_fields(const google::protobuf::RepeatedPtrField<proto::Field>& fields, json& table) {
  for (const proto::Field& field : fields) {
    const std::string text = history::convert_value(field.value().SerializeAsString()).text;
    table[field.name()] = text.empty() ? json() : json::parse(text);
  }
}

json describe_character(const proto::Object& character) {
  const proto::PublicState state = game::get_public_state(character.data());
  const proto::ControllerState controller = game::get_controller_state(character.data());
  const proto::Access& access = controller.access();
  json description{{"is_online", character.layers() != 0},
                   {"health", game::get_health(state)},
                   {"is_frozen", state.is_frozen()},
                   {"is_muted", controller.voice().is_muted_by_staff()},
                   {"is_allowlisted", access.is_allowlisted()},
                   {"channels", controller.channels()}};
  if (access.ban_expiry_wall_time_us() > history::to_time_us(WallTime::clock::now())) {
    description["ban"] = {{"until", history::format_time(access.ban_expiry_wall_time_us())},
                          {"reason", access.ban_reason()}};
  }
  return description;
}

void append_objects_of_type(const AuthorityState& state, const proto::TypeDefinition& type,
                            std::size_t limit, std::vector<ObjectId>& ids) {
  for (const auto& [encoding, index] : state.indexes.get_indexes()) {
    if (index.schema.type_name() != type.name() || !index.is_complete) continue;
    return index.keys.visit_keys(current_key_prefix, make_prefix_end(outdated_key_prefix),
                                 /*is_descending=*/false, [&](const std::string& key) {
                                   if (ids.size() < limit) ids.push_back(read_key_id(key));
                                   return ids.size() < limit;
                                 });
  }
  const auto examine_object = [&](const Object& object) {
    if (ids.size() < limit && object.id != ObjectId{} &&
        read_type_name(*object.data) == type.name())
      ids.push_back(object.id);
  };
  std::ranges::for_each(state.store.get_elements(), examine_object);
  if (type.kind() != proto::KIND_RECORD) return;
  std::size_t record_count = 0;
  state.store.get_dormant_table().get_records().visit_records(
      ObjectId{}, [&](const Object& record) {
        examine_object(record);
        return ids.size() < limit && ++record_count < max_scanned_record_count;
      });
}

}  // namespace

ObjectId CityReader::find_key_owner(const std::string& key) const {
  ObjectId owner{};
  service_->read_present_state([&](const history::CityState& state) {
    if (!state.get_shards().empty()) owner = state.get_shards()[0].authority.find_key_owner(key);
  });
  return owner;
}

void CityReader::require_current_state() const {
  require_current_history();
  await_recent_state(*service_, [](const std::vector<ShardStatus>& shards) {
    return std::ranges::max(shards, {}, &ShardStatus::applied_age).applied_age;
  });
}

void CityReader::require_current_history() const {
  const history::ServiceStatus status = service_->get_status();
  require_reachable_city();
  for (const ShardStatus& shard : status.shards) require_caught_up(shard, shard.applied_index);
  if (status.is_stalled) {
    throw ApiError(
        ErrorStatus::unavailable,
        "the history waits for a shard that does not answer, or for an erasure's rewrite");
  }
  await_recent_state(*service_, [](const std::vector<ShardStatus>& shards) {
    Duration age{};
    for (const ShardStatus& shard : shards) {
      if (shard.is_reachable) age = std::max(age, shard.applied_age);
    }
    return age;
  });
}

void CityReader::require_complete_state() const {
  for (const ShardStatus& shard : service_->get_status().shards) {
    require_caught_up(shard, shard.present_index);
  }
}

void CityReader::require_reachable_city() const {
  const history::ServiceStatus status = service_->get_status();
  if (std::ranges::none_of(status.shards, &ShardStatus::is_reachable)) {
    require_reachable_shard(status, 0);
  }
  await_recent_state(*service_, [](const std::vector<ShardStatus>& shards) {
    return std::ranges::min(shards, {}, &ShardStatus::present_age).present_age;
  });
}

std::optional<ShardId> CityReader::find_unreachable_shard(const ShardLocator& locate_shard) const {
  const history::ServiceStatus status = service_->get_status();
  // A console that is cut off from every shard may still reach a gateway.
  const auto reachable_count = std::ranges::count_if(status.shards, &ShardStatus::is_reachable);
  if (reachable_count == 0 || reachable_count == std::ssize(status.shards)) return std::nullopt;
  std::optional<ShardId> located;
  service_->read_present_state(
      [&](const history::CityState& state) { located = locate_shard(state); });
  // A console that has started during the outage lacks that shard's objects.
  const auto unreachable_shard =
      std::ranges::find(status.shards, false, &ShardStatus::is_reachable);
  const std::size_t shard =
      located ? to_number(*located)
              : static_cast<std::size_t>(unreachable_shard - status.shards.begin());
  if (shard >= status.shards.size() || status.shards[shard].is_reachable) return std::nullopt;
  return static_cast<ShardId>(shard);
}

std::optional<ShardId> CityReader::find_shard_without_node(const ShardLocator& locate_shard) const {
  const auto has_node = [](const history::CityState::Shard& shard) {
    return std::ranges::any_of(shard.authority.get_metadata().sessions,
                               [](const auto& session) { return !session.second.is_closed(); });
  };
  std::optional<ShardId> result;
  service_->read_present_state([&](const history::CityState& state) {
    const std::optional<ShardId> shard = locate_shard(state);
    if (shard && to_number(*shard) < state.get_shards().size() &&
        !has_node(state.get_shards()[to_number(*shard)]) &&
        std::ranges::any_of(state.get_shards(), has_node)) {
      result = shard;
    }
  });
  return result;
}

void CityReader::await_object_shard(ObjectId id, Instant deadline,
                                    const std::function<bool(ShardId)>& probe_shard) const {
  await_shard([=](const history::CityState& state) { return state.locate_object(id); }, deadline,
              probe_shard);
}

void CityReader::await_district(Vector3 position, Instant deadline,
                                const std::function<bool(ShardId)>& probe_shard) const {
  const auto locate_shard = [=](const history::CityState& state) -> std::optional<ShardId> {
    const proto::WorldDefinition* definition = state.find_definition();
    if (definition == nullptr) return std::nullopt;
    return find_district(*definition, position);
  };
  await_shard(locate_shard, deadline, probe_shard);
}

void CityReader::await_shard(const ShardLocator& locate_shard, Instant deadline,
                             const std::function<bool(ShardId)>& probe_shard) const {
  outage_barrier_.await_conditions(*service_);
  for (Instant next_probe_time;; std::this_thread::sleep_for(reachability_poll_interval)) {
    const Instant now = Instant::clock::now();
    if (const auto unreachable_shard = find_unreachable_shard(locate_shard)) {
      if (now >= deadline)
        require_reachable_shard(service_->get_status(), to_number(*unreachable_shard));
      if (now < next_probe_time) continue;
      if (probe_shard(*unreachable_shard)) return;
      next_probe_time = now + shard_probe_interval;
      continue;
    }
    const std::optional<ShardId> shard = find_shard_without_node(locate_shard);
    if (!shard) return;
    if (now >= deadline) {
      throw ApiError(ErrorStatus::unavailable,
                     fmt::format("shard {} has no simulation node", to_number(*shard)));
    }
  }
}

bool CityReader::has_applied_action(ObjectId actor, std::uint64_t action_sequence) const {
  bool is_applied = false;
  service_->read_present_state([&](const history::CityState& state) {
    is_applied = state.get_last_action_sequence(actor) >= action_sequence;
  });
  return is_applied;
}

void CityReader::expect_action(ObjectId actor, std::uint64_t action_sequence) const {
  action_barrier_.add_condition([=](const history::CityState& state) {
    return state.get_last_action_sequence(actor) >= action_sequence;
  });
}

void CityReader::expect_node_outage(ShardId shard, LogIndex index) const {
  outage_barrier_.add_condition([=](const history::CityState& state) {
    return to_number(shard) >= state.get_shards().size() ||
           state.get_shards()[to_number(shard)].get_index() >= index;
  });
}

void CityReader::require_current_shard(ShardId shard) const {
  history::ServiceStatus status = service_->get_status();
  const std::size_t index = to_number(shard);
  if (index >= status.shards.size()) status.shards.resize(index + 1);  // It has no link yet.
  require_reachable_shard(status, index);
  require_caught_up(status.shards[index], status.shards[index].present_index);
  await_recent_state(*service_, [&](const std::vector<ShardStatus>& shards) {
    return shards.at(index).present_age;
  });
}

ObjectId CityReader::find_account(const std::string& account,
                                  std::uint32_t character_number) const {
  return find_key_owner(make_account_key(account, character_number));
}

void CityReader::require_recent_users() const {
  require_reachable_city();
  const ShardStatus directory = service_->get_status().shards.at(0);
  directory.is_reachable ? require_current_shard({})
                         : require_caught_up(directory, directory.present_index);
}

// The database has a new key only after its next commit.
ObjectId CityReader::resolve_object(const std::string& text, CharacterChoice choice) const {
  const auto find_owner = [&](const std::string& key) {
    const std::optional<AccountKey> parsed = parse_account_key(key);
    return parsed && key == make_account_key(parsed->account)
               ? choose_character(std::string{parsed->account}, choice)
               : find_key_owner(key);
  };
  const auto find_id = [&] {
    return service_->get_reader().resolve_object(
        text, {.find_key_owner = find_owner,
               .has_object = [&](ObjectId id) { return service_->find_object(id).has_value(); }});
  };
  if (const auto id = find_id()) return *id;
  require_current_shard({});
  if (const auto id = find_id()) return *id;
  throw ApiError(ErrorStatus::not_found,
                 fmt::format("\"{}\" is not an account, a unique key or an id", text));
}

history::ObjectState CityReader::get_object(const std::string& text, CharacterChoice choice) const {
  action_barrier_.await_conditions(*service_);
  // The object is read after the check of its shard, which may have caught up just then.
  if (const auto located = service_->find_object(resolve_object(text, choice))) {
    require_current_shard(located->shard);
    auto state = service_->find_object(resolve_object(text, choice));
    if (state && state->shard == located->shard && state->object.data().borrower() == 0) {
      return std::move(*state);
    }
  }
  const std::size_t shard_count = service_->get_status().shards.size();
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) require_current_shard(ShardId{shard});
  const ObjectId id = resolve_object(text, choice);
  if (auto state = service_->find_object(id)) return std::move(*state);
  require_current_state();  // A PresentState may lack an object that crosses a border.
  throw ApiError(ErrorStatus::not_found,
                 fmt::format("object {} does not exist, or is in a message", to_number(id)));
}

proto::WorldDefinition CityReader::get_definition() const {
  proto::WorldDefinition definition;
  service_->read_present_state([&](const history::CityState& state) {
    if (const auto* current = state.find_definition()) definition = *current;
  });
  if (!definition.has_bounds()) {
    throw ApiError(ErrorStatus::unavailable, "the console has not read the world definition yet");
  }
  return definition;
}

std::vector<std::vector<std::string>> CityReader::list_replica_addresses() const {
  const std::size_t shard_count = std::max(get_definition().districts_size(), 1);
  std::vector<std::vector<std::string>> addresses;
  for (ShardStatus& shard : service_->get_status().shards) {
    addresses.push_back(std::move(shard.replica_addresses));
  }
  if (addresses.size() < shard_count) {
    throw ApiError(ErrorStatus::unavailable, "the console is starting");
  }
  return addresses;
}

std::vector<Object> CityReader::select_objects(
    const std::function<bool(const Object&)>& is_selected) const {
  // A shard that has been down since the console's start has only an outdated state, or none.
  std::set<ShardId> omitted_shards;
  for (ShardId id{}; const ShardStatus& shard : service_->get_status().shards) {
    if (!shard.is_reachable && shard.is_before_start(shard.present_index)) {
      omitted_shards.insert(id);
    } else {
      require_caught_up(shard, shard.present_index);
    }
    id = get_successor(id);
  }
  std::vector<Object> objects;
  const auto consider_object = [&](const Object& object) {
    if (object.layers != 0 && object.id != ObjectId{} && is_selected(object)) {
      objects.push_back(object);
    }
  };
  service_->read_present_state([&](const history::CityState& state) {
    for (ShardId id{}; const history::CityState::Shard& shard : state.get_shards()) {
      const auto first_index = std::ssize(objects);
      std::ranges::for_each(shard.authority.get_store().get_elements(), consider_object);
      // In a PresentState, a stopped shard may still have a root that has left it.
      const auto is_outdated = [&](const Object& object) {
        return omitted_shards.contains(id) || state.locate_object(object.id) != id;
      };
      objects.erase(std::remove_if(objects.begin() + first_index, objects.end(), is_outdated),
                    objects.end());
      id = get_successor(id);
    }
    std::vector<const proto::SealedGroup*> groups = state.list_groups_in_transit();
    for (const proto::SealedGroup* group : state.list_released_groups()) {
      if (!omitted_shards.contains(ShardId{group->destination_shard()})) groups.push_back(group);
    }
    for (const proto::SealedGroup* group : groups) {
      for (const proto::Object& object : group->objects()) {
        if (state.has_later_import(object)) continue;
        // A stopped shard may still have an older copy, which the group replaces.
        if (state.locate_object(ObjectId{object.id()}))
          std::erase_if(objects,
                        [&](const Object& copy) { return to_number(copy.id) == object.id(); });
        consider_object(from_proto(object));
      }
    }
  });
  return objects;
}

std::vector<Object> CityReader::list_online_players() const {
  return select_objects([](const Object& object) {
    return (object.layers & proto::LAYER_COARSE) != 0 &&
           game::get_kind(object) == proto::KIND_PLAYER_CHARACTER;
  });
}

std::vector<Object> CityReader::list_nearby_objects(const Pose& center, double radius_m) const {
  return select_objects([&](const Object& object) {
    return object.pose.instance == center.instance &&
           to_meters(get_distance(object.pose.position, center.position)) <= radius_m;
  });
}

std::vector<ObjectId> CityReader::list_objects_of_type(const std::string& text,
                                                       std::size_t limit) const {
  std::vector<ObjectId> ids;
  service_->read_present_state([&](const history::CityState& state) {
    if (state.find_definition() == nullptr) return;
    const game::Content content(*state.find_definition());
    for (const proto::TypeDefinition& type : content.get_message().types()) {
      if (!boost::iequals(type.name(), text)) continue;
      for (const history::CityState::Shard& shard : state.get_shards())
        append_objects_of_type(shard.authority.get_state(), type, limit, ids);
    }
  });
  return ids;
}

std::string get_kind_name(std::uint32_t kind) {
  if (kind == proto::KIND_PLAYER_CHARACTER) return "player";
  if (kind == proto::KIND_PLAYER_VEHICLE) return "vehicle";
  return boost::to_lower_copy(proto::Kind_Name(game::to_kind(kind)).substr(std::strlen("KIND_")));
}

json summarize_object(const proto::Object& object) {
  const proto::PublicState state = game::get_public_state(object.data());
  json summary{{"id", std::to_string(object.id())}, {"kind", get_kind_name(object.data().kind())}};
  const std::string& key = object.data().unique_key();
  if (const std::optional<AccountKey> parsed = parse_account_key(key)) {
    summary["account"] = parsed->account;
    if (parsed->character_number > 1) summary["character"] = parsed->character_number;
  } else if (!key.empty()) {
    summary["key"] = key;
  }
  if (!state.name().empty()) summary["name"] = state.name();
  if (!state.type_name().empty()) summary["type"] = state.type_name();
  if (object.data().kind() == proto::KIND_PLAYER_CHARACTER &&
      game::is_deleted(game::get_controller_state(object.data()).user())) {
    summary["status"] = "deleted";
  }
  if (object.has_pose()) summary["position"] = convert_pose(object.pose());
  return summary;
}

json describe_object(const proto::Object& object) {
  const proto::ObjectData& data = object.data();
  json description = summarize_object(object);
  description["balance"] = data.balance();
  if (object.holder() != 0) {
    description["holder"] = std::to_string(object.holder());
    description["quantity"] = data.quantity();
  }
  json& fields = description["fields"] = json::object();
  add_fields(game::get_public_state(data).fields(), fields);
  add_fields(game::get_controller_state(data).fields(), fields);
  add_fields(game::get_server_state(data).fields(), fields);
  if (data.kind() == proto::KIND_PLAYER_CHARACTER) description.update(describe_character(object));
  return description;
}

}  // namespace nimbara::console
