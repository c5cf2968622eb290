#include "log/directory/character_reporter.h"

#include "log/districts/stored_commands.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

// Returns whether this shard has yet to pass a command for `character` on to shard 0.
bool has_unforwarded_command(const Authority& authority, ObjectId character) {
  const ObjectStore& store = authority.get_store();
  const auto has_command = [&](ObjectId target) {
    return std::ranges::any_of(store.get_message_table().collect_queue(target), [&](auto queued) {
      return get_command_target(*store.get_messages().at(queued.id)) == character;
    });
  };
  const ShardMetadata& metadata = authority.get_metadata();
  if (has_command(character)) return true;
  if (ShardId{metadata.definition->shard()} == directory_shard) return false;
  for (const auto& [key, forwarded] : metadata.transfers.forwarded_messages) {
    if (key.destination != directory_shard) break;
    if (ObjectId{forwarded->message().target()} == user_directory_id &&
        get_command_target(forwarded->message()) == character)
      return true;
  }
  return has_command(user_directory_id);
}

// A shard would report a character for a new row before it has imported that character's commands.
void remove_premature_entries(const Authority& authority, proto::CharacterQuery& query) {
  std::set<ObjectId> characters;
  for (const proto::CharacterQuery::Entry& entry : query.entries()) {
    if (!entry.has_copy()) characters.insert(ObjectId{entry.character()});
  }
  const std::set<ObjectId> targets = select_stored_command_targets(authority, characters);
  auto& entries = *query.mutable_entries();
  const auto is_premature = [&](const proto::CharacterQuery::Entry& entry) {
    return targets.contains(ObjectId{entry.character()});
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_premature), entries.end());
}

}  // namespace

void CharacterReporter::handle_query(const proto::CharacterQuery& query) {
  for (const proto::CharacterQuery::Entry& entry : query.entries()) {
    unanswered_entries_.erase(ObjectId{entry.character()});
    examine_character(entry);
  }
}

void CharacterReporter::handle_applied(const ApplyResult& result) {
  if (unanswered_entries_.empty()) return;
  for (const ApplyResult::Change& change : result.changes) {
    if (change.is_movement_only) continue;
    if (const auto entry = unanswered_entries_.extract(change.id))
      examine_character(entry.mapped());
  }
}

Instant CharacterReporter::poll(Instant now) {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  proto::CharacterQuery query = users_.advance_users(now);
  remove_premature_entries(authority_, query);
  if (!query.entries().empty()) {
    handle_query(query);
    proto::ShardMessage message;
    message.set_character_query(query.SerializeAsString());
    for (std::uint32_t shard = 0; shard < get_shard_count(definition); ++shard) {
      if (shard != definition.shard()) links_.send(ShardId{shard}, message);
    }
  }
  if (now >= command_report_time_) report_stored_commands(now);
  if (ShardId{definition.shard()} == directory_shard) {
    users_.handle_report(report_);
  } else if (!report_.entries().empty()) {
    proto::ShardMessage message;
    message.set_character_report(report_.SerializeAsString());
    links_.send(directory_shard, std::move(message));
  }
  report_.Clear();
  // The next poll flushes the inputs.
  return query.entries().empty()
             ? std::max(now, std::min(users_.get_due_time(), command_report_time_))
             : now;
}

// Shard 0 knows its own commands. No shard creates new ones, so the reports end for good.
void CharacterReporter::report_stored_commands(Instant now) {
  command_report_time_ = Instant::max();
  if (ShardId{authority_.get_metadata().definition->shard()} == directory_shard) return;
  for (const ObjectId target : list_remote_command_targets(authority_)) {
    report_.add_entries()->set_character(to_number(target));
    command_report_time_ = now + stored_command_report_interval;
  }
}

void CharacterReporter::examine_character(const proto::CharacterQuery::Entry& entry) {
  const Object* character = authority_.get_store().find(ObjectId{entry.character()});
  proto::ControllerState state;
  if (character == nullptr || !state.ParseFromString(character->data->controller_state())) return;
  // Shard 0 applies no command before the row is complete, so the stored ones keep their order.
  if (!entry.has_copy() && has_unforwarded_command(authority_, character->id)) return;
  const proto::InputState& login = character->data->input();
  const std::uint64_t deletion_nonce = entry.copy().deletion_nonce();
  proto::Input input;
  if (state.user().row_version() < entry.copy().version()) {
    // An erased character saves no copy, and leaves its row when shard 0 learns of that.
    if (character->data->unique_key().empty()) return;
    input.set_user_copy(entry.copy().SerializeAsString());
  } else if (deletion_nonce != 0 && state.user().deletion_nonce() == deletion_nonce) {
    input.set_login_epoch(login.login_epoch());
    input.mutable_login()->set_nonce(deletion_nonce);
    input.mutable_login()->set_claims(entry.deletion_claims());
    input.mutable_login()->set_is_deletion(true);
  } else {
    proto::CharacterReport::Entry& report = *report_.add_entries();
    report.set_character(entry.character());
    *report.mutable_access() = state.access();
    *report.mutable_user() = state.user();
    report.set_has_logged_in(login.login_epoch() != 0);
    if (is_online_player(*character)) report.set_online_ticket(login.ticket());
    return;
  }
  input.set_character(entry.character());
  unanswered_entries_[character->id] = entry;
  router_.route_input(std::move(input));
}

}  // namespace nimbara::shard
