#include "tests/system/console/recorded_city.h"

#include <google/protobuf/text_format.h>

#include "core/check.h"
#include "game/actions/messages.h"
#include "game/actions/privileged_actions.h"
#include "game/items/stacks.h"
#include "operations/history/database/schema.h"
#include "tests/unit/game/action_builders.h"

namespace nimbara::console {
namespace {

template <typename Message = proto::Record>
Message parse_text(const std::string& text) {
  Message message;
  NIMBARA_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message), "bad text: {}",
                text);
  return message;
}

std::string format_bag(int id, int holder) {
  proto::PublicState state;
  state.set_type_name("bag");
  proto::ObjectData data;
  data.set_kind(proto::KIND_ITEM);
  data.set_quantity(1);
  data.set_balance(9);
  data.set_public_state(state.SerializeAsString());
  return fmt::format("{{ id: {} holder: {} data {{ {} }} }}", id, holder, data.ShortDebugString());
}

std::string format_root(int id, int kind) {
  return fmt::format("{{ id: {} layers: 1 pose {{}} data {{ kind: {} balance: 70 }} }}", id, kind);
}

}  // namespace

void add_goods(const proto::ObjectData& data, GoodsCounts& counts) {
  if (data.balance() != 0) counts["cash"] += data.balance();
  if (data.kind() == proto::KIND_ITEM) {
    counts[game::get_public_state(data).type_name()] += std::max<std::int64_t>(data.quantity(), 1);
  }
}

RecordedCity::RecordedCity(std::uint64_t seed)
    : random_(seed), content_(parse_text<proto::Content>(R"(
          types { name: "coffee" kind: KIND_ITEM max_stack_size: 20 }
          types { name: "gold" kind: KIND_ITEM max_stack_size: 20 }
          types { name: "bag" kind: KIND_ITEM })")) {
  restart_history();
  save_log_record(parse_text(fmt::format(
      "create_world {{ definition {{ tick_hz: 20 new_character {{ kind: {} balance: 500 }} }} "
      "objects {} objects {} objects {} }}",
      int{proto::KIND_PLAYER_CHARACTER}, format_root(1, proto::KIND_CONTAINER),
      format_root(2, proto::KIND_SHOP), format_bag(3, 2))));
  save_record(parse_text(fmt::format("activate_rules {{ version: {} }}", newest_rules_version)));
  save_record(parse_text("open_session { nonce: 2 }"));
  save_record(parse_text(R"(takeover { session: 1 map { version: 1 last_partition_id: 1
    partitions { id: 1 session: 2 area {
      min_x: -2147483648 max_x: 2147483647 min_y: -2147483648 max_y: 2147483647 } } } })"));
  for (int index = 0; index < 3; ++index) register_player();
}

void RecordedCity::register_player() {
  const std::string key = fmt::format("account:player{}", players_.size());
  save_log_record(parse_text(fmt::format("claim_key {{ key: '{}' }}", key)));
  players_.push_back(get_authority().find_key_owner(key));
  save_record(parse_text(fmt::format("wake {{ object: {} }}", to_number(players_.back()))));
}

void RecordedCity::place_container() {
  proto::Record record =
      parse_text(fmt::format("change_definition {{ new_objects {} new_objects {} }}",
                             format_root(1, proto::KIND_CONTAINER), format_bag(2, 1)));
  proto::WorldDefinition& definition = *record.mutable_change_definition()->mutable_definition();
  definition = *get_authority().get_metadata().definition;
  definition.set_version(definition.version() + 1);
  save_log_record(record);
}

proto::ResultCode RecordedCity::run_rule(ObjectId actor,
                                         const std::function<void(game::Transaction&)>& rule) {
  game::Transaction transaction(store_, writer_, *get_authority().get_metadata().definition,
                                content_, 0, actor);
  const proto::ResultCode code = transaction.try_apply_rule([&] { rule(transaction); });
  if (code != proto::RESULT_OK) return code;
  writer_.last_counter = transaction.get_last_counter();
  proto::Record record = parse_text(fmt::format(
      "session_record {{ session: 2 sequence: {} batch {{ header {{ partition: 1 tick: {} }} }} }}",
      get_authority().find_open_session(writer_.session)->last_sequence() + 1, log_.size()));
  proto::Batch& batch = *record.mutable_session_record()->mutable_batch();
  *batch.add_transactions() = transaction.get_record();
  for (const Object& object : get_authority().get_store().get_elements()) {
    if (object.session != writer_.session) continue;
    proto::Fence& fence = *batch.add_fences();
    fence.set_object(to_number(object.id));
    fence.set_epoch(to_number(object.epoch));
  }
  save_record(record);
  return static_cast<proto::ResultCode>(transaction.get_record().result());
}

void RecordedCity::change_random_goods() {
  std::vector<ObjectId> holders{players_[0], players_[1], players_[2], stash, shop};
  const ObjectId root = draw_element(holders);
  std::vector<ObjectId> items;
  for (const Object& object : store_.get_elements()) {
    if (object.id == ObjectId{} || object.is_root()) continue;
    items.push_back(object.id);
    if (game::get_public_state(*object.data).type_name() == "bag")
      holders.insert(holders.end(), 3, object.id);
  }
  const ObjectId holder = draw_element(holders);
  const std::int64_t amount = 1 + draw_integer(9);
  run_rule(root, [&](game::Transaction& transaction) {
    if (items.size() < 12) {
      proto::Action::CreateObject creation;
      creation.set_type_name(draw_element<std::string>({"coffee", "gold", "bag"}));
      creation.set_quantity(creation.type_name() == "bag" ? 1 : amount);
      const ObjectId id = game::create_object(transaction, transaction.get_object(root), creation);
      if (creation.type_name() == "bag") transaction.mint(id, amount, 0);
      return;
    }
    const Object item = transaction.get_object(draw_element(items));
    const std::int64_t quantity = std::min(amount, game::get_unit_count(item));
    const std::int64_t choice = draw_integer(20);
    if (choice < 12) {
      const ObjectId destination = choice < 6 ? root : holder;
      game::transfer_units(transaction, item.id, quantity, item.holder, destination);
    } else if (choice < 15) {
      transaction.transfer_cash(draw_element(holders), holder, amount);
    } else if (choice == 15) {
      game::split_stack(transaction, item.id, quantity, item.holder);
    } else if (choice == 16) {
      game::merge_stacks(transaction, item.id, draw_element(items));
    } else if (choice == 17) {
      game::burn_units(transaction, item.id, quantity, item.holder);
    } else if (choice == 18) {
      transaction.mint(holder, draw_integer(2) == 0 ? amount : -amount, 0);
    } else {
      const ObjectId sender = store_.get_root(store_.get(item.id)).id;
      transaction.send_message(sender, root, amount, {&item.id, 1}, {});
    }
  });
}

proto::ResultCode RecordedCity::deliver_message(MessageId id) {
  return run_rule(ObjectId{store_.get_messages().at(id)->target()},
                  [&](game::Transaction& transaction) { game::receive_message(transaction, id); });
}

void RecordedCity::restart_history() {
  indexer_.reset();
  indexer_.emplace(file_system_, directory_.get_path(), history::Retention(), state_.emplace());
  indexer_->load_checkpoints();
  for (std::size_t index = 0; index < log_.size(); ++index) {
    indexer_->consume_entry({}, {LogIndex{index + 1}}, log_[index]);
  }
}

proto::ShardState RecordedCity::get_saved_state() {
  return get_authority().take_snapshot().to_proto();
}

GoodsCounts RecordedCity::count_held_goods(ObjectId holder) const {
  GoodsCounts counts;
  add_goods(*store_.get(holder).data, counts);
  for (const ObjectId id : store_.collect_contents(holder)) add_goods(*store_.get(id).data, counts);
  return counts;
}

std::optional<history::ObjectState> RecordedCity::find_object(ObjectId id) const {
  const Object* object = store_.find(id);
  if (object == nullptr) return std::nullopt;
  history::ObjectState state{.object = to_proto(*object)};
  while (!object->is_root()) {
    object = &store_.get(object->holder);
    state.holders.push_back(to_proto(*object));
  }
  for (const ObjectId content : store_.collect_contents(id)) {
    state.contents.push_back(to_proto(store_.get(content)));
  }
  return state;
}

history::Database RecordedCity::open_history() {
  if (indexer_->get_writer().has_changes()) indexer_->commit();
  return history::open_for_reading(history::get_database_file(directory_.get_path()));
}

std::vector<history::Entry> RecordedCity::read_transfers(std::uint64_t after_sequence) {
  history::Database database = open_history();
  history::Statement rows =
      database.prepare("SELECT * FROM entries WHERE sequence > ? AND is_transfer ORDER BY 1");
  return history::read_entries(database, rows.bind(after_sequence));
}

ReturnInputs RecordedCity::make_inputs() {
  return {[this](ObjectId id) { return find_object(id); }, [this] { return open_history(); }};
}

void RecordedCity::save_record(proto::Record record) {
  record.set_wall_time_us(1'700'000'000'000'000 + std::ssize(log_) * 50'000);
  log_.push_back(record);
  indexer_->consume_entry({}, {LogIndex{log_.size()}}, record);
  NIMBARA_CHECK(
      !record.has_session_record() || get_authority().find_open_session(writer_.session) != nullptr,
      "the log has rejected {}", record.ShortDebugString());
}

void RecordedCity::save_log_record(const proto::Record& record) {
  const std::uint32_t last_counter = get_authority().get_metadata().last_counter;
  save_record(record);
  NIMBARA_CHECK(get_authority().get_metadata().last_counter > last_counter,
                "the log has rejected {}", record.ShortDebugString());
  for (auto counter = last_counter + 1; counter <= get_authority().get_metadata().last_counter;
       ++counter) {
    Object object = get_authority().get_store().get(make_object_id({}, {}, counter));
    if (object.is_root()) {
      object.session = writer_.session;
      object.partition = writer_.partition;
    }
    store_.put(std::move(object));
  }
}

}  // namespace nimbara::console
