#include "log/queries/creation_tracker.h"

#include "index/saved_fields.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_scanned_key_count = 512;  // Per poll.
constexpr std::size_t max_wake_count = 64;
constexpr std::size_t max_arrival_count = 4'096;
constexpr Duration arrival_retention = 5s;
constexpr Duration wake_interval = 20ms;
// No wake is proposed while the log has this many unapplied records.
constexpr std::size_t max_unapplied_record_count = 256;

}  // namespace

// A change of an unscanned object may move its key behind the scan's position.
void CreationTracker::handle_applied(const proto::Record& record, const ApplyResult& result,
                                     Instant now) {
  if (result.verdict != proto::VERDICT_ACCEPTED) return;
  if (result.has_definition_changed) types_.clear();
  for (; !arrival_times_.empty() && now >= arrival_times_.front().first + arrival_retention;
       arrival_times_.pop_front()) {
    arrivals_.remove_object(arrival_times_.front().second);
  }
  arrivals_.apply_record(record, authority_.get_store());
  for (auto& [key, type] : types_) {
    for (const ApplyResult::Change& change : result.changes) {
      if (!change.is_movement_only &&
          (!change.before || type.next_key || type.numbers.contains(change.id))) {
        examine_object(type, change.id);
      }
      if (record.has_import_entries() && type.numbers.contains(change.id))
        record_arrival(change.id, type.names, now);
    }
  }
}

std::optional<std::uint64_t> CreationTracker::find_last_number(const proto::IndexSchema& schema,
                                                               const CreationNames& names) {
  const auto [entry, is_new] = types_.try_emplace(make_key(schema, names));
  if (is_new) {
    entry->second = {schema, names, std::string(current_key_prefix)};
    continue_scan(entry->second);
  }
  return entry->second.next_key ? std::nullopt : std::optional(last_number_);
}

bool CreationTracker::has_initialized(const proto::IndexQuery& query, std::uint64_t number) const {
  const auto entry = types_.find(make_key(query.schema(), query.creation_names()));
  return entry != types_.end() && !entry->second.next_key &&
         (entry->second.ids.empty() || entry->second.ids.begin()->first > number);
}

std::vector<ObjectId> CreationTracker::collect_imports(const proto::IndexQuery& query) const {
  std::vector<ObjectId> ids;
  if (authority_.get_metadata().definition->districts().empty()) return ids;
  for (const auto& [number, id] : types_.at(make_key(query.schema(), query.creation_names())).ids) {
    const Object& object = authority_.get_store().get(id);
    if (object.session == SessionId{} || object.grant_index != LogIndex{}) ids.push_back(id);
  }
  return ids;
}

Instant CreationTracker::poll(Instant now) {
  const bool is_wake_due = now >= next_wake_time_;
  if (is_wake_due) next_wake_time_ = now + wake_interval;
  Instant deadline = next_wake_time_;
  for (auto& [key, type] : types_) {
    if (type.next_key) {
      continue_scan(type);
      deadline = now;
    }
    if (is_wake_due && proposer_.get_unapplied_record_count() < max_unapplied_record_count)
      wake_objects(type);
  }
  return deadline;
}

CreationTracker::TypeKey CreationTracker::make_key(const proto::IndexSchema& schema,
                                                   const CreationNames& names) {
  TypeKey key{schema.type_name()};
  key.insert(key.end(), names.begin(), names.end());
  return key;
}

void CreationTracker::examine_object(TrackedType& type, ObjectId id) {
  const Object* object = authority_.get_store().find(id);
  if (object != nullptr && object->is_root() &&
      read_type_name(*object->data) == type.schema.type_name() &&
      !read_is_initialized(*object->data, type.names)) {
    if (type.numbers.emplace(id, last_number_ + 1).second) type.ids.emplace(++last_number_, id);
  } else if (const auto number = type.numbers.find(id); number != type.numbers.end()) {
    type.ids.erase(number->second);
    type.numbers.erase(number);
  }
}

void CreationTracker::record_arrival(ObjectId id, const CreationNames& names, Instant now) {
  if (arrival_times_.size() >= max_arrival_count) return;
  arrivals_.add_object(to_proto(authority_.get_store().get(id)), names);
  arrival_times_.emplace_back(now, id);
}

// The index was ready at the start of the scan, and stays until the next edit.
void CreationTracker::continue_scan(TrackedType& type) {
  const std::string start_key = *std::exchange(type.next_key, std::nullopt);
  std::size_t count = 0;
  authority_.get_state()
      .indexes.find_index(type.schema)
      ->keys.visit_keys(start_key, make_prefix_end(outdated_key_prefix), /*is_descending=*/false,
                        [&](const std::string& key) {
                          if (++count > max_scanned_key_count) {
                            type.next_key = key;
                            return false;
                          }
                          examine_object(type, read_key_id(key));
                          return true;
                        });
}

void CreationTracker::wake_objects(TrackedType& type) {
  auto entry = type.ids.upper_bound(type.last_woken_number);
  for (std::size_t count = std::min(type.ids.size(), max_wake_count); count > 0; --count, ++entry) {
    if (entry == type.ids.end()) entry = type.ids.begin();
    type.last_woken_number = entry->first;
    if (const Object* object = authority_.get_store().find(entry->second))
      waker_.wake_if_dormant(*object);
  }
}

}  // namespace nimbara::shard
