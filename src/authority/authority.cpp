// Record dispatch, sessions, unique keys and snapshots.
#include "authority/authority.h"

#include <algorithm>
#include <stdexcept>

#include "authority/initial_world.h"
#include "core/limits.h"
#include "core/planted_bugs.h"

namespace nimbara {
namespace {

void check_rules_version(std::uint32_t version) {
  if (version > newest_rules_version) {
    throw std::runtime_error(
        fmt::format("the log needs rules version {}, but this release supports up to {}; upgrade",
                    version, newest_rules_version));
  }
}

void move_cursor(const proto::LogCursor& cursor, std::map<std::string, LogIndex>& cursors) {
  constexpr std::size_t max_cursor_count = 16;
  if (cursor.index() == 0) {
    cursors.erase(cursor.reader());
    return;
  }
  if (cursor.reader().size() > max_unique_key_byte_count ||
      (cursors.size() >= max_cursor_count && !cursors.contains(cursor.reader()))) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED,
                    "a reader's name has more than {} bytes, or the log has {} readers already",
                    max_unique_key_byte_count, max_cursor_count);
  }
  cursors[cursor.reader()] = LogIndex{cursor.index()};
}

}  // namespace

proto::ShardState AuthoritySnapshot::to_packed_proto() const {
  proto::ShardState state;
  state.set_index(to_number(metadata.index));
  state.set_rules_version(metadata.rules_version);
  if (metadata.definition) *state.mutable_definition() = *metadata.definition;
  state.set_world_time_us(metadata.world_time_us);
  state.set_last_session(to_number(metadata.last_session));
  state.set_last_counter(metadata.last_counter);
  for (const auto& [id, session] : metadata.sessions) *state.add_sessions() = session;
  *state.mutable_map() = metadata.map;
  for (const std::string& name : metadata.revoked_credentials) state.add_revoked_credentials(name);
  for (const auto& [reader, index] : metadata.cursors) {
    proto::LogCursor& cursor = *state.add_cursors();
    cursor.set_reader(reader);
    cursor.set_index(to_number(index));
  }
  store_transfer_state(metadata.transfers, state);

  std::vector<const Object*> sorted_objects;
  for (const Object& object : objects) {
    if (object.id != ObjectId{}) sorted_objects.push_back(&object);
  }
  std::ranges::sort(sorted_objects, {}, &Object::id);
  for (const Object* object : sorted_objects) *state.add_objects() = nimbara::to_proto(*object);
  for (const auto& message : messages) *state.add_messages() = *message;
  for (const ObjectId id : metadata.recovery_accounts) state.add_recovery_accounts(to_number(id));
  add_dormant_groups(state);
  return state;
}

Authority::Authority(const proto::ShardState& state)
    : metadata_{.index = LogIndex{state.index()},
                .rules_version = state.rules_version(),
                .world_time_us = state.world_time_us(),
                .last_session = SessionId{state.last_session()},
                .last_counter = state.last_counter(),
                .map = state.map()} {
  check_rules_version(state.rules_version());
  metadata_.revoked_credentials = {state.revoked_credentials().begin(),
                                   state.revoked_credentials().end()};
  for (const proto::LogCursor& cursor : state.cursors()) {
    metadata_.cursors[cursor.reader()] = LogIndex{cursor.index()};
  }
  if (state.world_time_us() < -max_world_time_us || state.world_time_us() > max_world_time_us) {
    throw std::runtime_error(
        fmt::format("the shard state has world_time_us {}; expected a magnitude of at most {}",
                    state.world_time_us(), max_world_time_us));
  }
  if (state.last_counter() > max_object_counter) {
    throw std::runtime_error(fmt::format("the shard state has last_counter {}; expected at most {}",
                                         state.last_counter(), max_object_counter));
  }
  if (state.has_definition()) {
    metadata_.definition = std::make_shared<const proto::WorldDefinition>(state.definition());
  }
  for (const proto::Session& session : state.sessions()) {
    if (session.id() == 0) throw std::runtime_error("the shard state has a session with id 0");
    metadata_.sessions[SessionId{session.id()}] = session;
  }
  for (const proto::Object& object : state.objects()) {
    if (object.id() == 0) throw std::runtime_error("the shard state has an object with id 0");
    store_.put(from_proto(object));
    index_key(object.data().unique_key(), ObjectId{object.id()});
  }
  for (const proto::Message& message : state.messages()) insert_message(message);
  for (const std::uint64_t id : state.recovery_accounts()) {
    metadata_.recovery_accounts.push_back(ObjectId{id});
  }
  for (const proto::ClaimKey& claim : state.remote_keys()) {
    index_key(claim.key(), ObjectId{claim.object()});
  }
  try {
    if (state.has_definition()) check_definition(state.definition());
    metadata_.transfers = load_transfer_state(state);
    check_references(store_);
    store_.pack_all_dormant_groups();
    load_packed_groups(state.dormant_groups());
    metadata_.has_packed_origin = !state.dormant_groups().empty();
  } catch (const Rejection& rejection) {
    throw std::runtime_error(fmt::format("the shard state at index {} is inconsistent: {}",
                                         state.index(), rejection.detail));
  }
}

ApplyResult Authority::apply(LogIndex index, const proto::Record& record) {
  metadata_.index = index;
  metadata_.world_time_us =
      std::clamp(record.world_time_us(), metadata_.world_time_us, max_world_time_us);
  ApplyResult result;
  try {
    dispatch(record, result);
  } catch (Rejection& rejection) {
    result = {.verdict = rejection.verdict,
              .rejection_detail = std::move(rejection.detail),
              .rejected_transaction_index = rejection.transaction_index};
    const SessionId session{record.session_record().session()};
    if (find_open_session(session) != nullptr) {
      metadata_.sessions.at(session).set_is_closed(true);
      result.closed_session = session;
    }
  }
  pack_dormant_groups(result);
  if (is_bug_planted("checkpoint_cuts_a_trade")) planted_last_changes_ = result.changes;
  return result;
}

const proto::Session* Authority::find_open_session(SessionId id) const {
  const auto entry = metadata_.sessions.find(id);
  return entry == metadata_.sessions.end() || entry->second.is_closed() ? nullptr : &entry->second;
}

ObjectId Authority::find_key_owner(const std::string& key) const {
  const auto entry = key_owners_.find(key);
  return entry == key_owners_.end() ? ObjectId{} : entry->second;
}

AuthoritySnapshot Authority::take_snapshot() const {
  const std::span<const Object> objects = store_.get_elements();
  AuthoritySnapshot snapshot{.metadata = metadata_,
                             .objects = {objects.begin(), objects.end()},
                             .dormant_groups = store_.get_dormant_table().get_packed_groups()};
  snapshot.messages.reserve(store_.get_messages().size());
  for (const auto& [id, message] : store_.get_messages()) snapshot.messages.push_back(message);
  if (is_bug_planted("checkpoint_cuts_a_trade")) {
    // As a copy that races with the last batch would: the payment is in, the item has not moved.
    for (const ApplyResult::Change& change : planted_last_changes_) {
      const Object* item = store_.find(change.id);
      if (item != nullptr && change.before && !item->is_root() &&
          !store_.get_dormant_table().contains(item->id)) {
        snapshot.objects[store_.get_index(*item)].holder = change.before->holder;
      }
    }
  }
  return snapshot;
}

void Authority::dispatch(const proto::Record& record, ApplyResult& result) {
  if (record.has_create_world() == (metadata_.definition != nullptr)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "create_world must be the first record");
  }
  switch (record.type_case()) {
    case proto::Record::kSessionRecord:
      return apply_session_record(record.session_record(), result);
    case proto::Record::kCreateWorld:
      return create_world(record.create_world());
    case proto::Record::kOpenSession:
      return open_session(record.open_session(), result);
    case proto::Record::kChangeMap:
      return install_map(record.change_map(), SessionId{}, result);
    case proto::Record::kTakeover:
      return apply_takeover(record.takeover(), result);
    case proto::Record::kWake:
      return wake_group(ObjectId{record.wake().object()}, result);
    case proto::Record::kClaimKey:
      return claim_key(record.claim_key(), result);
    case proto::Record::kChangeDefinition:
      return change_definition(record.change_definition(), result);
    case proto::Record::kMoveCursor:
      return move_cursor(record.move_cursor(), metadata_.cursors);
    case proto::Record::kImportEntries:
      return apply_import(record.import_entries(), result);
    case proto::Record::kReleaseEntries:
      return apply_release(record.release_entries());
    case proto::Record::kRecoverMessages:
      return recover_messages(record.recover_messages(), result);
    case proto::Record::kRevokeCredential:
      metadata_.revoked_credentials.insert(record.revoke_credential().name());
      return;
    case proto::Record::kActivateRules:
      check_rules_version(record.activate_rules().version());
      metadata_.rules_version =
          std::max(metadata_.rules_version, record.activate_rules().version());
      return;
    default:
      break;
  }
  throw_rejection(proto::VERDICT_MALFORMED, "the record has no known type");
}

void Authority::create_world(const proto::CreateWorld& world) {
  Authority loaded;  // So that a rejection changes nothing.
  loaded.store_ = load_initial_world(world);
  loaded.store_.pack_all_dormant_groups();
  ObjectId highest_id = make_object_id(ShardId{world.definition().shard()}, {}, 0);
  for (const proto::Object& object : world.objects()) {
    loaded.index_key(object.data().unique_key(), ObjectId{object.id()});
    highest_id = std::max(highest_id, ObjectId{object.id()});
  }
  highest_id = std::max(highest_id, loaded.load_packed_groups(world.dormant_groups()));
  if (highest_id > make_object_id(ShardId{world.definition().shard()}, {}, max_object_counter)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} has an id outside session 0",
                    to_number(highest_id));
  }
  store_ = std::move(loaded.store_);
  key_owners_ = std::move(loaded.key_owners_);
  keys_ = std::move(loaded.keys_);
  metadata_.last_counter = get_object_counter(highest_id);
  metadata_.has_packed_origin = !world.dormant_groups().empty();
  metadata_.definition = std::make_shared<const proto::WorldDefinition>(world.definition());
  metadata_.last_session = genesis_session;
  list_genesis_session();
}

void Authority::open_session(const proto::OpenSession& open, ApplyResult& result) {
  for (const auto& [id, session] : metadata_.sessions) {
    if (!session.is_closed() && session.nonce() == open.nonce()) {
      result = {.verdict = proto::VERDICT_DUPLICATE, .opened_session = id};
      return;
    }
  }
  if (to_number(metadata_.last_session) == max_session_number) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "all {} session ids are used",
                    max_session_number);
  }
  result.opened_session = metadata_.last_session = get_successor(metadata_.last_session);
  proto::Session& session = metadata_.sessions[metadata_.last_session];
  session.set_id(to_number(metadata_.last_session));
  session.set_node_name(open.node_name());
  session.set_credential_name(open.credential_name());
  session.set_nonce(open.nonce());
}

void Authority::claim_key(const proto::ClaimKey& claim, ApplyResult& result) {
  if (claim.key().empty() || claim.key().size() > max_unique_key_byte_count) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "a key has {} bytes; expected 1 to {}",
                    claim.key().size(), max_unique_key_byte_count);
  }
  // An object that got its key in another shard may arrive in the directory's without it.
  const Object* owner = store_.find(find_key_owner(claim.key()));
  const bool is_completion = owner != nullptr && owner->id == ObjectId{claim.object()} &&
                             owner->data->unique_key().empty();
  if (key_owners_.contains(claim.key()) && !is_completion) {
    throw_rejection(proto::VERDICT_KEY_TAKEN, "key '{}' is taken", claim.key());
  }
  Object* object =
      claim.object() == 0 ? &register_character(result) : store_.find(ObjectId{claim.object()});
  if (object == nullptr && has_key_directory()) return claim_remote_key(claim);
  if (object == nullptr || (claim.object() != 0 && keys_.contains(object->id) && !is_completion)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} does not exist or has a key",
                    claim.object());
  }
  auto data = std::make_shared<proto::ObjectData>(*object->data);
  data->set_unique_key(claim.key());
  object->data = std::move(data);
  index_key(claim.key(), object->id);
}

Object& Authority::register_character(ApplyResult& result) {
  if (metadata_.last_counter == max_object_counter) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "all {} character ids are used",
                    max_object_counter);
  }
  Object& character =
      store_.put(make_registered_character(*metadata_.definition, ++metadata_.last_counter));
  result.changes.push_back({.id = character.id});
  return character;
}

void Authority::index_key(const std::string& key, ObjectId id) {
  if (key.empty()) return;
  key_owners_[key] = id;
  keys_[id] = key;
}

void Authority::release_key(ObjectId id) {
  const auto entry = keys_.find(id);
  if (entry == keys_.end()) return;
  key_owners_.erase(entry->second);
  keys_.erase(entry);
  metadata_.transfers.remote_keys.erase(id);
}

void Authority::apply_session_record(const proto::SessionRecord& record, ApplyResult& result) {
  const auto entry = metadata_.sessions.find(SessionId{record.session()});
  const bool is_listed = entry != metadata_.sessions.end();
  // A rejection closes the session, so every sequence up to last_sequence was accepted.
  if (is_listed && record.sequence() <= entry->second.last_sequence()) {
    result.verdict = proto::VERDICT_DUPLICATE;
    return;
  }
  if (!is_listed || entry->second.is_closed()) {
    if (is_bug_planted("no_fencing") && record.has_batch()) {
      proto::Session closed_session;
      closed_session.set_id(record.session());
      return apply_batch(closed_session, record.batch(), result);
    }
    throw_rejection(proto::VERDICT_SESSION_CLOSED, "session {} is not open", record.session());
  }
  proto::Session& session = entry->second;
  if (record.sequence() != session.last_sequence() + 1) {
    throw_rejection(proto::VERDICT_SEQUENCE_GAP, "sequence {} does not follow {}",
                    record.sequence(), session.last_sequence());
  }
  if (record.has_batch()) {
    apply_batch(session, record.batch(), result);
  } else if (record.has_handoff()) {
    apply_handoff(entry->first, record.handoff(), result);
  } else {
    throw_rejection(proto::VERDICT_MALFORMED, "the session record has no known type");
  }
  session.set_last_sequence(record.sequence());
}

}  // namespace nimbara
