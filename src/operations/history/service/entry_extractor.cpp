#include "operations/history/service/entry_extractor.h"

#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "objects/dormant_group.h"
#include "operations/history/database/container_search.h"
#include "operations/history/database/stash_ledger.h"
#include "operations/history/database/value_json.h"
#include "protocol/codec/conversions.h"
#include "protocol/game.pb.h"

namespace nimbara::history {
namespace {

using Operation = proto::Operation;

// A player chooses the arguments, and every entry of the transaction has a copy. Transfers are
// never dropped, so they get less.
constexpr std::size_t max_transfer_argument_byte_count = 256;
constexpr std::size_t max_event_argument_byte_count = 1'024;

Location make_location(InstanceId instance, Vector3 position) {
  return {instance, to_meters(position.x), to_meters(position.y), to_meters(position.z)};
}

const Object* find_root(const ObjectStore& store, ObjectId id) {
  const Object* object = store.find(id);
  return object == nullptr ? nullptr : &store.get_root(*object);
}

// Returns that of the object's root.
std::optional<Location> find_location(const ObjectStore& store, ObjectId id) {
  const Object* root = find_root(store, id);
  if (root == nullptr || !root->has_pose) return std::nullopt;
  return make_location(root->pose.instance, root->pose.position);
}

void locate_entry(const ObjectStore& store, ObjectId id, Entry& entry) {
  if (!entry.location) entry.location = find_location(store, id);
}

// A party in another shard is a message's sender or target, and so a root.
ObjectId get_root_id(const ObjectStore& store, ObjectId id) {
  const Object* root = find_root(store, id);
  return root == nullptr ? id : root->id;
}

std::uint32_t get_kind(const ObjectStore& store, ObjectId id) {
  const Object* object = store.find(id);
  return object == nullptr ? 0 : object->data->kind();
}

bool is_player(const ObjectStore& store, ObjectId id) {
  proto::ControllerState state;
  return get_kind(store, id) == proto::KIND_PLAYER_CHARACTER &&
         state.ParseFromString(store.get(id).data->controller_state()) &&
         !state.access().is_service();
}

bool is_stash(const ObjectStore& store, ObjectId root) {
  return is_stash_kind(get_kind(store, root));
}

// Returns nothing unless the message is a staff return, and "" if that names no transfer.
std::optional<std::string> make_return_mark(const ObjectStore& store, MessageId id) {
  const auto pending = store.get_messages().find(id);
  proto::MessagePayload payload;
  if (pending == store.get_messages().end() ||
      !payload.ParseFromString(pending->second->payload()) ||
      !payload.staff().command().has_restore()) {
    return std::nullopt;
  }
  const proto::StaffCommand::Restore& restore = payload.staff().command().restore();
  if (restore.transfer_id().empty()) return "";
  return format_return_mark(
      {restore.transfer_id(), restore.transfer_sequence(), ObjectId{restore.recipient()}});
}

Entry make_transfer(const ObjectStore& store, const std::string& type, std::uint64_t source,
                    std::uint64_t destination) {
  Entry entry{.is_transfer = true, .name = "transfer." + type};
  entry.source.id = ObjectId{source};
  entry.source_root.id = get_root_id(store, entry.source.id);
  entry.destination.id = ObjectId{destination};
  entry.destination_root.id = get_root_id(store, entry.destination.id);
  entry.is_source_stash = is_stash(store, entry.source_root.id);
  entry.is_destination_stash = is_stash(store, entry.destination_root.id);
  locate_entry(store, entry.source.id, entry);
  locate_entry(store, entry.destination.id, entry);
  return entry;
}

void describe_item(ObjectId id, const proto::ObjectData& data, Entry& entry) {
  entry.item.id = id;
  entry.balance = data.balance();
  entry.quantity = data.quantity();
  ItemGoods goods = make_item_goods(id, data);
  entry.item_name = std::move(goods.name);
  entry.item_type = std::move(goods.type);
}

// The contents of an item move with it, so their histories list the entry too.
void describe_stored_item(const ObjectStore& store, std::uint64_t id, Entry& entry) {
  const Object* item = store.find(ObjectId{id});
  if (item == nullptr) return;
  describe_item(item->id, *item->data, entry);
  entry.related_ids = store.collect_contents(ObjectId{id});
}

// `get_data` returns the data of an element of entry.related_ids.
template <typename Lookup>
void record_contents(Entry& entry, const Lookup& get_data) {
  if (entry.related_ids.size() > max_listed_content_count || !has_unrecorded_contents(entry))
    return;
  entry.contents.emplace();
  for (const ObjectId id : entry.related_ids) {
    entry.contents->push_back(make_item_goods(id, *get_data(id)));
  }
}

Entry describe_creation(const ObjectStore& store, const proto::Object& object) {
  Entry entry = make_transfer(store, "create", 0, object.holder());
  describe_item(ObjectId{object.id()}, object.data(), entry);
  if (object.has_pose()) {
    const Pose pose = from_proto(object.pose());
    entry.location = make_location(pose.instance, pose.position);
  }
  return entry;
}

Entry describe_deletion(const ObjectStore& store, std::uint64_t id) {
  const Object* object = store.find(ObjectId{id});
  Entry entry =
      make_transfer(store, "delete", object == nullptr ? 0 : to_number(object->holder), 0);
  describe_stored_item(store, id, entry);
  locate_entry(store, ObjectId{id}, entry);
  return entry;
}

// `stack` is the object whose units the entry counts, if `quantity` is not 0.
Entry add_amounts(const ObjectStore& store, std::uint64_t stack, std::int64_t balance,
                  std::int64_t quantity, Entry entry) {
  if (quantity != 0) describe_stored_item(store, stack, entry);
  entry.related_ids.clear();
  entry.balance = balance;
  entry.quantity = quantity;
  return entry;
}

Entry describe_transfer(const ObjectStore& store, const Operation::Transfer& transfer) {
  Entry entry = add_amounts(store, transfer.source(), transfer.balance(), transfer.quantity(),
                            make_transfer(store, transfer.quantity() == 0 ? "cash" : "units",
                                          transfer.source(), transfer.destination()));
  const Object* stack = transfer.quantity() == 0 ? nullptr : store.find(entry.destination.id);
  if (stack != nullptr) entry.stack_offset = stack->data->quantity();
  return entry;
}

// Returns one entry for the message's cash, if any, and one for each item.
std::vector<Entry> describe_sending(const ObjectStore& store, const Operation::SendMessage& send) {
  Entry entry = make_transfer(store, "send", send.sender(), send.target());
  entry.message = MessageId{send.id()};
  entry.location.reset();
  locate_entry(store, entry.source.id, entry);
  std::vector<Entry> entries;
  if (send.amount() != 0) entries.emplace_back(entry).balance = send.amount();
  for (const std::uint64_t item : send.items()) {
    describe_stored_item(store, item, entries.emplace_back(entry));
    if (const Object* object = store.find(ObjectId{item}))
      entries.back().source.id = object->holder;
  }
  return entries;
}

std::vector<Entry> describe_consumption(const ObjectStore& store,
                                        const Operation::ConsumeMessage& consume) {
  const auto pending = store.get_messages().find(MessageId{consume.id()});
  if (pending == store.get_messages().end() || pending->second->has_loan()) return {};
  const proto::Message& message = *pending->second;
  const char* delivery_type = message.is_returned() ? "return" : "deliver";
  Entry entry = make_transfer(store, consume.is_refused() ? "refuse" : delivery_type,
                              message.sender(), message.target());
  entry.message = pending->first;
  entry.location.reset();
  locate_entry(store, entry.destination.id, entry);
  std::vector<Entry> entries;
  if (message.amount() != 0) entries.emplace_back(entry).balance = message.amount();
  HashMap<std::uint64_t, std::size_t> entry_indexes;  // By item, nested ones included.
  HashMap<ObjectId, const proto::ObjectData*> item_data;
  for (const proto::Object& item : message.items()) {
    item_data[ObjectId{item.id()}] = &item.data();
    if (item.holder() == 0) {
      entry_indexes[item.id()] = entries.size();
      describe_item(ObjectId{item.id()}, item.data(), entries.emplace_back(entry));
    } else {
      const std::size_t index = entry_indexes.at(item.holder());
      entry_indexes[item.id()] = index;
      entries[index].related_ids.push_back(ObjectId{item.id()});
    }
  }
  for (Entry& delivery : entries) {
    record_contents(delivery, [&](ObjectId id) { return item_data.at(id); });
  }
  return entries;
}

// Returns whether it only fences an offline character, for a ticket or for the rules of users. The
// entries of earlier releases' records must keep their ordinals, so a ban's fence stays a logout.
bool is_fence(const ObjectStore& store, const Operation::ChangeLogin& change) {
  const Object* character = store.find(ObjectId{change.character()});
  if (change.nonce() != 0 || character == nullptr || character->data->input().login_nonce() != 0)
    return false;
  proto::ControllerState state;
  return change.ticket() != 0 ||
         (state.ParseFromString(character->data->controller_state()) && state.has_user());
}

std::vector<Entry> describe_operation(const ObjectStore& store, const Operation& operation) {
  switch (operation.type_case()) {
    case Operation::kCreate:
      return {describe_creation(store, operation.create().object())};
    case Operation::kDeleteObject:
      return {describe_deletion(store, operation.delete_object().object())};
    case Operation::kTransfer: {
      const Operation::Transfer& transfer = operation.transfer();
      if (transfer.balance() == 0 && transfer.quantity() == 0) return {};
      return {describe_transfer(store, transfer)};
    }
    case Operation::kMint: {
      const Operation::Mint& mint = operation.mint();
      Entry entry = add_amounts(store, mint.object(), mint.balance(), mint.quantity(),
                                make_transfer(store, "mint", 0, mint.object()));
      const Object* stack = mint.quantity() > 0 ? store.find(entry.destination.id) : nullptr;
      if (stack != nullptr) entry.stack_offset = stack->data->quantity();
      return {entry};
    }
    case Operation::kMoveItem: {
      const Operation::MoveItem& move = operation.move_item();
      Entry entry = make_transfer(store, "move", move.source(), move.destination());
      describe_stored_item(store, move.item(), entry);
      record_contents(entry, [&](ObjectId id) { return store.get(id).data; });
      return {entry};
    }
    case Operation::kSendMessage:
      return describe_sending(store, operation.send_message());
    case Operation::kConsumeMessage:
      return describe_consumption(store, operation.consume_message());
    case Operation::kChangeLogin: {
      if (is_fence(store, operation.change_login())) return {};
      Entry entry{.name = operation.change_login().nonce() == 0 ? "logout" : "login"};
      entry.related_ids = {ObjectId{operation.change_login().character()}};
      return {entry};
    }
    default:
      return {};
  }
}

Entry describe_event(const proto::Event& event) {
  JsonText payload = convert_value(event.payload());
  Entry entry{.name = event.name(),
              .payload = std::move(payload.text),
              .related_ids = std::move(payload.object_ids)};
  if (event.has_area()) {
    entry.location =
        make_location(InstanceId{event.area().instance()}, from_proto(event.area().center()));
    entry.audience = format_json({{"radius_m", to_meters(event.area().radius())}});
  } else if (event.has_channel()) {
    entry.audience = format_json({{"channel", event.channel()}});
  } else if (event.has_character()) {
    entry.audience = format_json({{"character", std::to_string(event.character())}});
    entry.related_ids.push_back(ObjectId{event.character()});
  }
  return entry;
}

// The log splits a stack by creating an empty one for the units, and ends a merge by deleting the
// emptied one. Neither changes a total. Both entries are of one transaction.
void name_split_or_merge(Entry& previous, Entry& next) {
  const auto is_empty = [](const Entry& entry) {
    return entry.quantity == 0 && entry.balance == 0;
  };
  if (previous.name == "transfer.create" && is_empty(previous) && next.name == "transfer.units" &&
      next.destination.id == previous.item.id) {
    previous.name = "transfer.split";
  } else if (next.name == "transfer.delete" && is_empty(next) &&
             previous.name == "transfer.units" && previous.source.id == next.item.id) {
    next.name = "transfer.merge";
  }
}

// An erasure finds a transaction by the objects in its arguments. A complete list in every entry
// would grow with the square of the action's size, so only the last event of each name has one. The
// event budget drops that one last.
void add_arguments(const proto::Transaction& transaction, std::span<Entry> entries) {
  std::optional<std::string> transfer_text;
  std::optional<std::string> event_text;
  std::optional<std::string> last_event_text;
  std::set<std::string_view> event_names;
  for (Entry& entry : entries | std::views::reverse) {
    const bool is_last_event = !entry.is_transfer && event_names.insert(entry.name).second;
    auto& earlier_text = entry.is_transfer ? transfer_text : event_text;
    std::optional<std::string>& text = is_last_event ? last_event_text : earlier_text;
    if (!text) {
      text = convert_action(
          transaction.arguments(),
          entry.is_transfer ? max_transfer_argument_byte_count : max_event_argument_byte_count,
          /*lists_all_objects=*/is_last_event);
    }
    entry.arguments = *text;
  }
}

const char* name_creation_cause(const proto::Record& record) {
  if (record.has_create_rows()) return "import";
  return record.has_claim_key() ? "registration" : "placement";
}

}  // namespace

void visit_log_creations(const proto::Record& record, const ApplyResult& result,
                         const ObjectStore& store, const std::function<void(Entry)>& visit) {
  std::int64_t ordinal = 0;
  const auto visit_object = [&](const ObjectStore& holders, const proto::Object& object) {
    if (object.holder() == 0 && object.data().balance() == 0) return;
    Entry entry = describe_creation(holders, object);
    entry.ordinal = --ordinal;
    entry.action = name_creation_cause(record);
    entry.is_created_by_log = true;
    visit(std::move(entry));
  };
  for (const proto::Object& object : record.create_world().objects()) visit_object(store, object);
  for (const std::string& group : record.create_world().dormant_groups()) {
    ObjectStore members;  // Lookups in `store` would cache every group at once.
    const std::vector<Object> objects = unpack_group(group);
    for (const Object& object : objects) members.put(object);
    for (const Object& object : objects) visit_object(members, to_proto(object));
  }
  // The store lacks the rows that were sealed for another district. The changes have their ids.
  for (auto change = result.changes.begin(); const auto& row : record.create_rows().rows()) {
    const auto root_change = change;
    ObjectStore members;
    for (proto::Object object : row.objects()) {
      object.set_id(to_number((change++)->id));
      if (object.holder() != 0)
        object.set_holder(to_number(root_change[static_cast<int>(object.holder()) - 1].id));
      members.put(from_proto(object));
      visit_object(members, object);
    }
  }
  // The same holds for an edit's placements, whose numbers become consecutive ids.
  ObjectStore placements;
  for (auto change = result.changes.begin();
       proto::Object object : record.change_definition().new_objects()) {
    if (change == result.changes.end()) break;  // The record was rejected.
    const std::uint64_t id_offset = to_number((change++)->id) - object.id();
    object.set_id(object.id() + id_offset);
    if (object.holder() != 0) object.set_holder(object.holder() + id_offset);
    placements.put(from_proto(object));
  }
  for (const Object& object : placements.get_elements()) visit_object(placements, to_proto(object));
  if (!record.has_claim_key()) return;
  for (const ApplyResult::Change& change : result.changes) {
    if (!change.before) visit_object(store, to_proto(store.get(change.id)));
  }
}

OperationObserver EntryExtractor::make_observer(const proto::Batch& batch) {
  return std::bind_front(&EntryExtractor::observe_operation, this, std::cref(batch));
}

std::optional<EntryExtractor::Actor> EntryExtractor::find_actor(
    const proto::Transaction& transaction, const ObjectStore& store) {
  const ObjectId id{transaction.actor()};
  if (store.find(id) == nullptr) return std::nullopt;
  return Actor{find_location(store, id), is_player(store, id)};
}

void EntryExtractor::observe_operation(const proto::Batch& batch,
                                       const proto::Transaction& transaction,
                                       const proto::Operation& operation,
                                       const ObjectStore& store) {
  // The transactions without an operation have changed nothing since their start.
  while (actors_.empty() ||
         &batch.transactions(static_cast<int>(actors_.size()) - 1) != &transaction) {
    actors_.push_back(find_actor(batch.transactions(static_cast<int>(actors_.size())), store));
  }
  if (operation.has_consume_message()) {
    if (auto mark = make_return_mark(store, MessageId{operation.consume_message().id()}))
      return_marks_[&transaction] = std::move(*mark);
  }
  append_timer_changes(transaction, operation, store, timer_changes_);
  const auto mark = return_marks_.find(&transaction);
  for (Entry& entry : describe_operation(store, operation)) {
    entry.is_staff_return = entry.is_transfer && mark != return_marks_.end();
    if (entry.is_staff_return) entry.payload = mark->second;
    locate_entry(store, ObjectId{transaction.actor()}, entry);
    if (!entries_.empty() && entries_.back().transaction == &transaction) {
      name_split_or_merge(entries_.back().entry, entry);
    }
    entries_.push_back({&transaction, std::move(entry)});
  }
}

std::vector<Entry> EntryExtractor::take_entries(const proto::Batch& batch, const ObjectStore& store,
                                                CauseTracker* causes) {
  std::vector<Entry> entries;
  auto next_timer = timer_changes_.cbegin();
  std::int64_t derived_count = 0;
  std::int64_t event_count = 0;
  for (int index = 0; index < batch.transactions_size(); ++index) {
    const proto::Transaction& transaction = batch.transactions(index);
    const std::size_t first_index = entries.size();
    while (derived_count < std::ssize(entries_) &&
           entries_[derived_count].transaction == &transaction) {
      entries.push_back(std::move(entries_[derived_count].entry));
      entries.back().ordinal = -++derived_count;
    }
    std::optional<Actor> actor = index < std::ssize(actors_) ? actors_[index] : std::nullopt;
    if (!actor) actor = find_actor(transaction, store).value_or(Actor());
    for (const proto::Event& event : transaction.events()) {
      Entry& entry = entries.emplace_back(describe_event(event));
      entry.ordinal = event_count++;
      if (!entry.location) entry.location = actor->location;
      locate_entry(store, ObjectId{transaction.actor()}, entry);
    }
    const bool is_actor_player = actor->is_player;
    ObjectId causing_player{is_actor_player ? transaction.actor() : 0};
    const auto first_timer = next_timer;
    while (next_timer != timer_changes_.cend() && next_timer->transaction == &transaction)
      ++next_timer;
    if (causes != nullptr)
      causing_player =
          causes->track_transaction(transaction, causing_player, {first_timer, next_timer});
    if (entries.size() == first_index) continue;
    add_arguments(transaction, std::span(entries).subspan(first_index));
    for (Entry& entry : std::span(entries).subspan(first_index)) {
      entry.transaction_index = index;
      entry.actor.id = ObjectId{transaction.actor()};
      entry.action = transaction.action();
      entry.causing_player = causing_player;
      entry.is_actor_player = is_actor_player;
    }
  }
  drop_entries();
  return entries;
}

void EntryExtractor::drop_entries() {
  actors_.clear();
  entries_.clear();
  timer_changes_.clear();
  return_marks_.clear();
}

}  // namespace nimbara::history
