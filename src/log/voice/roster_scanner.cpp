#include "log/voice/roster_scanner.h"

#include "core/check.h"
#include "protocol/codec/voice_limits.h"
#include "voice/format/roster_format.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t slice_character_count = 128;
// A character stays audible at its last position while it crosses into another district. A logout
// there is unknown meanwhile, so this is part of the stated lag.
constexpr Duration departure_retention = 300ms;

std::string serialize_member(const Object& character) {
  proto::ControllerState state;
  state.ParseFromString(character.data->controller_state());
  proto::RosterMember member;
  member.set_character(to_number(character.id));
  member.set_epoch(to_number(character.epoch));
  member.set_login_digest(
      voice::compute_login_digest(character.id, character.data->input().login_nonce()));
  if (state.has_voice()) *member.mutable_settings() = state.voice();
  for (const std::string& channel : state.channels()) {
    if (is_radio_channel(channel) || is_call_channel(channel)) member.add_channels(channel);
  }
  return member.SerializeAsString();
}

}  // namespace

void RosterScanner::start_scan() {
  NIMBARA_CHECK(!is_scanning_, "roster scan {} has not ended", version_);
  is_scanning_ = true;
  ++version_;
  const HashSet<ObjectId>& ids = authority_.get_live_objects().get_online_players();
  unread_ids_.assign(ids.begin(), ids.end());
  read_count_ = 0;
  changed_ids_.clear();
  positions_.clear();
}

void RosterScanner::advance_scan(Instant now) {
  const ObjectStore& store = authority_.get_store();
  const std::size_t count = std::min(unread_ids_.size(), slice_character_count);
  for (const ObjectIndex index : store.prefetch_objects(std::span(unread_ids_).last(count))) {
    if (index != absent_object_index) read_character(store.get_element(index));
  }
  unread_ids_.resize(unread_ids_.size() - count);
  if (unread_ids_.empty()) finish_scan(now);
}

void RosterScanner::read_character(const Object& character) {
  Entry& entry = entries_[character.id];
  if (entry.data != character.data || entry.epoch != character.epoch) {
    if (!is_online_player(character)) return;  // It has logged out since the start of the scan.
    entry.data = character.data;
    entry.epoch = character.epoch;
    if (std::string member = serialize_member(character); member != entry.member) {
      entry.member = std::move(member);
      entry.change_version = version_;
      changed_ids_.push_back(character.id);
    }
  }
  entry.scan_version = version_;
  ++read_count_;
  voice::append_roster_position({character.id, character.pose.instance, character.pose.position},
                                positions_);
}

void RosterScanner::finish_scan(Instant now) {
  is_scanning_ = false;
  std::erase_if(departures_, [&](const Departure& entry) { return now >= entry.expiry_time; });
  if (read_count_ == entries_.size()) return;
  boost::unordered::erase_if(entries_, [&](const auto& element) {
    if (element.second.scan_version == version_) return false;
    if (!authority_.get_store().contains(element.first))
      departures_.push_back({element.first, now + departure_retention});
    return true;
  });
}

void RosterScanner::write_reply(std::uint64_t known_version, proto::RosterReply& reply) const {
  NIMBARA_CHECK(!is_scanning_, "roster scan {} has not ended", version_);
  reply.set_version(version_);
  reply.set_positions(positions_);
  if (known_version + 1 == version_) {
    for (const ObjectId id : changed_ids_) reply.add_members(entries_.at(id).member);
  } else {
    for (const auto& [id, entry] : entries_) {
      if (entry.change_version > known_version) reply.add_members(entry.member);
    }
  }
  for (const Departure& departure : departures_)
    reply.add_departed_characters(to_number(departure.character));
}

}  // namespace nimbara::shard
