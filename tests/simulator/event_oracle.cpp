#include "tests/simulator/event_oracle.h"

#include <algorithm>
#include <ranges>

#include "protocol/codec/conversions.h"

namespace nimbara {
namespace {

using SavedTransaction = EventOracle::SavedTransaction;

// A character may enter or leave the area of another shard's event this long from its save, which
// is the resolution of a trail.
constexpr Duration max_area_offset = 50ms;

bool precedes_in_time(const SavedTransaction& first, const SavedTransaction& second) {
  return first.save_time < second.send_time;
}

bool precedes_in_log_or_time(const SavedTransaction& first, const SavedTransaction& second) {
  if (first.shard != second.shard) return precedes_in_time(first, second);
  return std::pair(first.index, first.transaction_index) <
         std::pair(second.index, second.transaction_index);
}

// Returns the versions that may have been current during `transaction`.
auto select_versions(const auto& versions, const SavedTransaction& transaction,
                     const auto& is_ordered) {
  auto first = versions.begin();
  auto last = first;
  for (auto version = first; version != versions.end(); ++version) {
    if (is_ordered(version->transaction, transaction)) first = version;
    if (is_ordered(transaction, version->transaction)) break;
    last = version;
  }
  return std::span(first, last + 1);
}

}  // namespace

EventOracle::EventOracle(const SimulatedCity& city, const proto::CreateWorld& world,
                         const SendTimes& send_times) {
  std::multimap<Instant, std::pair<SavedTransaction, proto::Operation::Update>> updates;
  for (const ShardId shard : city.list_shards()) {
    for (const proto::DumpEntry& entry : city.get_log(shard).get_dump()) {
      if (entry.verdict() != proto::VERDICT_ACCEPTED) continue;
      SavedTransaction saved{shard, LogIndex{entry.index()}};
      std::uint32_t position = 0;
      for (const auto& transaction : entry.record().session_record().batch().transactions()) {
        ++saved.transaction_index;
        saved.save_time = city.get_log(shard).get_save_time(saved.index);
        const auto send_time =
            send_times.find({ObjectId{transaction.actor()}, transaction.action_sequence()});
        saved.send_time = send_time == send_times.end() ? saved.save_time : send_time->second;
        for (const proto::Event& event : transaction.events())
          events_.push_back({saved, position++, event});
        for (const proto::Operation& operation : transaction.operations())
          updates.emplace(saved.save_time, std::pair(saved, operation.update()));
      }
    }
  }
  for (const proto::Object& object : world.objects())
    versions_[ObjectId{object.id()}].push_back({.position = from_proto(object.pose().position())});
  for (const auto& [saved, update] : std::views::values(updates)) {
    if (!update.has_pose() && !update.has_controller_state()) continue;
    std::vector<Version>& versions = versions_.at(ObjectId{update.object()});
    Version version{saved, versions.back().position, versions.back().state};
    if (update.has_pose()) version.position = from_proto(update.pose().position());
    if (update.has_controller_state()) version.state.ParseFromString(update.controller_state());
    versions.push_back(std::move(version));
  }
}

bool EventOracle::Version::is_in_audience(ObjectId character, const proto::Event& event) const {
  if (event.has_area())
    return get_distance(position, from_proto(event.area().center())) <= event.area().radius();
  if (!event.has_channel()) return ObjectId{event.character()} == character;
  return event.channel() == "*" || std::ranges::count(state.channels(), event.channel()) > 0;
}

bool EventOracle::is_permitted(ObjectId character, const SavedEvent& saved) const {
  const auto is_ordered = [&](SavedTransaction first, const SavedTransaction& second) {
    if (!saved.event.has_area()) return precedes_in_log_or_time(first, second);
    if (first.shard != second.shard) first.save_time += max_area_offset;
    return precedes_in_time(first, second);
  };
  return std::ranges::any_of(
      select_versions(versions_.at(character), saved.transaction, is_ordered),
      [&](const Version& version) { return version.is_in_audience(character, saved.event); });
}

// A transaction doesn't order its operations against its events, so each version of it counts.
bool EventOracle::is_required(ObjectId character, const SavedEvent& saved) const {
  bool is_always_in_audience = true;
  for (const Version& version :
       select_versions(versions_.at(character), saved.transaction, precedes_in_log_or_time)) {
    const bool is_in_audience = version.is_in_audience(character, saved.event);
    const bool is_same_transaction =
        version.transaction.shard == saved.transaction.shard &&
        !precedes_in_log_or_time(version.transaction, saved.transaction);
    if (is_in_audience && is_same_transaction) return true;
    is_always_in_audience &= is_in_audience;
  }
  return is_always_in_audience;
}

std::string EventOracle::describe_versions(ObjectId character, const SavedEvent& saved) const {
  const auto is_distant = [](const SavedTransaction& first, const SavedTransaction& second) {
    return first.save_time + 1s < second.save_time;
  };
  std::string text;
  for (const Version& version :
       select_versions(versions_.at(character), saved.transaction, is_distant)) {
    const SavedTransaction& transaction = version.transaction;
    text += fmt::format(
        "\n  {:+.4f} s, shard {}, index {}: x {} m, {}",
        to_seconds(std::max(transaction.save_time, Instant{}) - saved.transaction.save_time),
        to_number(transaction.shard), to_number(transaction.index),
        version.position.x / quanta_per_meter, version.state.ShortDebugString());
  }
  return text;
}

}  // namespace nimbara
