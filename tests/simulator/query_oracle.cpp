#include "tests/simulator/query_oracle.h"

#include <fmt/format.h>

#include "game/transaction/objects.h"

namespace nimbara {
namespace {

// An object does not save a default value, so the test's scripts assign none.
FieldValues read_values(const google::protobuf::RepeatedPtrField<proto::Field>& fields) {
  FieldValues values;
  for (const proto::Field& field : fields) {
    const proto::Value& value = field.value();
    values[field.name()] = value.has_text() ? FieldValue(value.text()) : value.integer();
  }
  return values;
}

bool matches_query(const SentQuery& query, const FieldValues& values) {
  const FieldValue& value = values.at(query.ordered_field_name);
  return (!query.owner || values.at("owner") == FieldValue(*query.owner)) &&
         (!query.min || value >= *query.min) && (!query.max || value <= *query.max) &&
         (!query.prefix || std::get<std::string>(value).starts_with(*query.prefix));
}

using SortKey = std::pair<FieldValue, ObjectId>;

bool precedes(const SentQuery& query, const SortKey& first, const SortKey& second) {
  return query.is_descending ? second < first : first < second;
}

}  // namespace

QueryOracle::QueryOracle(const SimulatedCity& city) {
  for (const ShardId shard : city.list_shards()) {
    const LogObserver& log = city.get_log(shard);
    for (const proto::DumpEntry& entry : log.get_dump()) {
      if (entry.verdict() != proto::VERDICT_ACCEPTED) continue;
      for (const auto& transaction : entry.record().session_record().batch().transactions())
        add_transaction(transaction, log.get_save_time(LogIndex{entry.index()}));
    }
  }
}

void QueryOracle::add_transaction(const proto::Transaction& transaction, Instant save_time) {
  const ActionKey action{ObjectId{transaction.actor()}, transaction.action_sequence()};
  std::map<ObjectId, State> states;
  for (const proto::Operation& operation : transaction.operations()) {
    if (operation.has_create()) {
      const proto::Object& object = operation.create().object();
      type_names_[ObjectId{object.id()}] = game::get_public_state(object.data()).type_name();
      states[ObjectId{object.id()}] = read_values(game::get_server_state(object.data()).fields());
    } else if (operation.update().has_server_state()) {
      proto::ServerState state;
      state.ParseFromString(operation.update().server_state());
      states[ObjectId{operation.update().object()}] = read_values(state.fields());
    } else if (operation.has_delete_object()) {
      states[ObjectId{operation.delete_object().object()}] = std::nullopt;
    } else if (operation.has_record_result() && transaction.result() == proto::RESULT_OK) {
      results_[action].save_time = save_time;
      results_[action].value.ParseFromString(operation.record_result().result().detail());
    }
  }
  for (const auto& [id, state] : states) {
    if (state && !state->contains("revision")) continue;
    // The restore of a loan may write a revision again.
    const Revision revision{save_time, action, state};
    const std::int64_t number = state ? std::get<std::int64_t>(state->at("revision")) : INT64_MAX;
    Revision& first = revisions_[id].try_emplace(number, revision).first->second;
    if (save_time < first.save_time) first = revision;
  }
}

std::vector<QueryOracle::State> QueryOracle::list_allowed_states(ObjectId id,
                                                                 const ActionKey& action,
                                                                 const SentQuery& query) const {
  std::vector<State> states{std::nullopt};
  for (const auto& [number, revision] : revisions_.at(id)) {
    const auto& [actor, sequence] = revision.action;
    const bool is_earlier_action =
        actor == action.first && sequence != 0 && sequence < action.second;
    if (revision.save_time < query.send_time || is_earlier_action) states.clear();
    if (revision.save_time <= results_.at(action).save_time) states.push_back(revision.state);
  }
  return states;
}

std::optional<std::string> QueryOracle::check_query(const ActionKey& action,
                                                    const SentQuery& query) const {
  if (!results_.contains(action)) return std::nullopt;
  const auto& elements = results_.at(action).value.list().elements();
  const bool has_cursor = elements.at(0).boolean();
  std::map<ObjectId, FieldValues> entries;
  std::optional<SortKey> last_key;
  for (const proto::Value& element : elements.at(1).list().elements()) {
    const ObjectId id{element.list().elements(0).object()};
    const FieldValues values = read_values(element.list().elements(1).table().fields());
    const SortKey key{values.at(query.ordered_field_name), id};
    if (!entries.emplace(id, values).second || (last_key && !precedes(query, *last_key, key)))
      return fmt::format("object {} is repeated or out of order", to_number(id));
    if (!matches_query(query, values) || type_names_.at(id) != query.type_name)
      return fmt::format("object {} does not match", to_number(id));
    if (std::ranges::count(list_allowed_states(id, action, query), State(values)) == 0)
      return fmt::format("object {} is outdated or unsaved", to_number(id));
    last_key = key;
  }
  if (has_cursor ? entries.size() != query.limit : entries.size() > query.limit)
    return fmt::format("the page has {} entries; limit is {}", entries.size(), query.limit);

  for (const auto& [id, type_name] : type_names_) {
    if (type_name != query.type_name || entries.contains(id)) continue;
    const auto belongs_to_page = [&, id = id](const State& state) {
      return state && matches_query(query, *state) &&
             (!has_cursor || precedes(query, {state->at(query.ordered_field_name), id}, *last_key));
    };
    if (std::ranges::all_of(list_allowed_states(id, action, query), belongs_to_page))
      return fmt::format("object {} is missing", to_number(id));
  }
  return "";
}

}  // namespace nimbara
