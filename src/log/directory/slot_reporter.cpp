#include "log/directory/slot_reporter.h"

#include "protocol/codec/districts.h"
#include "protocol/codec/player_limits.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::shard {
namespace {

constexpr Duration slice_interval = 100ms;
constexpr Duration pass_interval = 2s;

void write_character(const Object& character, proto::PlayerSlot& slot) {
  slot.set_character(to_number(character.id));
  slot.set_ticket(character.data->input().ticket());
}

bool may_have_slot(const Object& character) {
  proto::ControllerState state;
  return character.data->input().ticket() != 0 ||
         (state.ParseFromString(character.data->controller_state()) &&
          requires_ticket(state.user()));
}

}  // namespace

void SlotReporter::handle_query(const proto::SlotQuery& query) {
  for (const proto::PlayerSlot& slot : query.slots()) {
    const ObjectId id{slot.character()};
    if (!query.ends_logins() && authority_.get_live_objects().get_online_players().contains(id))
      continue;
    const Object* character = authority_.get_store().find(id);
    if (character == nullptr) continue;
    const proto::InputState& state = character->data->input();
    if (!is_online_player(*character) && state.ticket() >= slot.ticket()) {
      write_character(*character, *report_.add_offline_characters());
      continue;
    }
    if (is_online_player(*character) && state.ticket() > slot.ticket()) {
      write_character(*character, *report_.add_newer_logins());
      continue;
    }
    proto::Input input;
    input.set_character(slot.character());
    input.mutable_revocation()->set_ticket(slot.ticket());
    input.mutable_revocation()->set_ends_login(query.ends_logins());
    input.mutable_revocation()->set_expiry_world_time_us(query.expiry_world_time_us());
    router_.route_input(std::move(input));
  }
}

void SlotReporter::handle_applied(const proto::Record& record) {
  const bool reports_all =
      needs_slots_for_all(authority_.get_metadata().definition->player_limits());
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    for (const proto::Operation& operation : transaction.operations()) {
      if (!operation.has_change_login()) continue;
      const Object* character =
          authority_.get_store().find(ObjectId{operation.change_login().character()});
      if (character != nullptr && !is_online_player(*character) &&
          (reports_all || may_have_slot(*character))) {
        write_character(*character, *report_.add_offline_characters());
      }
    }
  }
}

Instant SlotReporter::poll(Instant now) {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  const std::vector<proto::SlotQuery> queries = allocator_.take_queries(now);
  for (const proto::SlotQuery& query : queries) {
    handle_query(query);
    proto::ShardMessage message;
    *message.mutable_slot_query() = query;
    for (std::uint32_t shard = 0; shard < get_shard_count(definition); ++shard) {
      if (shard != definition.shard()) links_.send(ShardId{shard}, message);
    }
  }
  const bool reports_all = needs_slots_for_all(definition.player_limits());
  if (!reports_all) {
    unreported_characters_.clear();
    report_time_ = {};
  } else if (now >= report_time_) {
    report_online_characters(now);
  }
  if (!report_.offline_characters().empty() || !report_.newer_logins().empty())
    send_report(std::exchange(report_, {}), now);
  if (!queries.empty()) return now;  // The next poll flushes the revocations.
  return reports_all ? report_time_ : Instant::max();
}

void SlotReporter::report_online_characters(Instant now) {
  const HashSet<ObjectId>& online_ids = authority_.get_live_objects().get_online_players();
  if (unreported_characters_.empty())
    unreported_characters_.assign(online_ids.begin(), online_ids.end());
  proto::SlotReport report;
  while (report.online_characters_size() < online_report_size && !unreported_characters_.empty()) {
    if (const ObjectId id = unreported_characters_.back(); online_ids.contains(id))
      write_character(authority_.get_store().get(id), *report.add_online_characters());
    unreported_characters_.pop_back();
  }
  const bool is_full = report.online_characters_size() == online_report_size;
  send_report(std::move(report), now);
  if (is_full && unreported_characters_.empty()) send_report({}, now);
  report_time_ = now + (unreported_characters_.empty() ? pass_interval : slice_interval);
}

void SlotReporter::send_report(proto::SlotReport report, Instant now) {
  if (ShardId{authority_.get_metadata().definition->shard()} == directory_shard)
    return allocator_.handle_report(directory_shard, report, now);
  proto::ShardMessage message;
  *message.mutable_slot_report() = std::move(report);
  links_.send(directory_shard, std::move(message));
}

}  // namespace nimbara::shard
