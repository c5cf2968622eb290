#include "simulation/scripts/reservation_table.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace nimbara::simulation {
namespace {

using Resource = ReservationTable::Resource;
using ResourceType = ReservationTable::ResourceType;

constexpr int cell_shift = fine_cell_shift - 1;
// A waiting writer asks again at least once per step.
constexpr Duration waiting_write_timeout = 250ms;

Resource make_resource(ObjectId id) { return {ResourceType::object, to_number(id)}; }

Resource make_resource(const Cell& cell) {
  return {ResourceType::cell,
          boost::hash_value(std::tuple(to_number(cell.instance), cell.x, cell.y))};
}

Resource make_resource(ResourceType type, const std::string& name) {
  return {type, std::hash<std::string>{}(name)};
}

std::vector<Resource> list_scope_resources(const ReservationTable::Reader& reader) {
  std::vector<Resource> resources;
  for (const script::ReadScope& scope : reader.scopes) {
    const auto* search = std::get_if<script::Search>(&scope);
    if (search == nullptr) {
      resources.push_back(make_resource(ResourceType::world_field, std::get<std::string>(scope)));
      continue;
    }
    const std::int32_t radius = to_quanta(search->radius_m) + 1;
    const Vector3 extent{radius, radius, 0};
    const Pose& center = search->center;
    const Cell first = get_cell({center.instance, center.position - extent}, cell_shift);
    const Cell last = get_cell({center.instance, center.position + extent}, cell_shift);
    for (Cell cell = first; cell.y <= last.y; ++cell.y) {
      for (cell.x = first.x; cell.x <= last.x; ++cell.x) resources.push_back(make_resource(cell));
    }
  }
  return resources;
}

std::vector<Resource> list_resources(const ReservationTable::Reader& reader) {
  std::vector<Resource> resources = list_scope_resources(reader);
  for (const ObjectId party : reader.pin->parties) resources.push_back(make_resource(party));
  for (const std::string& name : reader.type_names)
    resources.push_back(make_resource(ResourceType::created_type, name));
  return resources;
}

std::vector<Resource> list_resources(const WriteSet& writes) {
  std::vector<Resource> resources;
  resources.reserve(writes.ids.size());
  for (const ObjectId id : writes.ids) resources.push_back(make_resource(id));
  for (const Object& state : writes.visible_states)
    resources.push_back(make_resource(get_cell(state.pose, cell_shift)));
  for (const std::string& name : writes.world_field_names)
    resources.push_back(make_resource(ResourceType::world_field, name));
  for (const std::string& name : writes.created_type_names)
    resources.push_back(make_resource(ResourceType::created_type, name));
  std::ranges::sort(resources);
  resources.erase(std::ranges::unique(resources).begin(), resources.end());
  return resources;
}

bool has_search(const ReservationTable::Reader& reader,
                const std::function<bool(const script::Search&)>& predicate) {
  return std::ranges::any_of(reader.scopes, [&](const script::ReadScope& scope) {
    const auto* search = std::get_if<script::Search>(&scope);
    return search != nullptr && predicate(*search);
  });
}

// Both have `resource`, but a cell is larger than a search.
bool has_conflict(const WriteSet& writes, const ReservationTable::Reader& reader,
                  const Resource& resource) {
  return resource.first != ResourceType::cell || has_search(reader, [&](const auto& search) {
           return std::ranges::any_of(writes.visible_states, [&](const Object& state) {
             return search.finds_object(state);
           });
         });
}

}  // namespace

WriteSet WriteSet::collect(game::Transaction& transaction) {
  WriteSet writes;
  for (const TouchedObject& touched : transaction.get_editor().get_touched_objects()) {
    writes.ids.push_back(touched.id);
    const Object* before = touched.before ? &*touched.before : nullptr;
    const Object* after = transaction.get_store().find(touched.id);
    if (before == nullptr && after != nullptr && after->is_root())
      writes.created_type_names.push_back(game::get_type_name(*after));
    // A search result is a copy, and a script decides on the object itself. So only its presence
    // counts.
    if (before != nullptr && after != nullptr && before->layers == after->layers &&
        before->pose.instance == after->pose.instance &&
        before->pose.position == after->pose.position) {
      continue;
    }
    for (const Object* state : {before, after}) {
      if (state != nullptr && state->layers != 0) writes.visible_states.push_back(*state);
    }
  }
  std::ranges::copy(transaction.get_member_ids(), std::back_inserter(writes.ids));
  for (const proto::WorldField& field : transaction.get_record().world_fields())
    writes.world_field_names.push_back(field.name());
  return writes;
}

void ReservationTable::add_reader(Reader& reader, Instant now) {
  for (const Resource& resource : list_scope_resources(reader))
    scope_readers_[{resource, reader.job_number}] = &reader;
  if (now >= reader.reservation_end_time) return;
  for (const Resource& resource : list_resources(reader))
    reservations_[{resource, reader.job_number}] = &reader;
}

void ReservationTable::remove_reader(const Reader& reader) {
  if (is_empty()) return;
  for (const Resource& resource : list_resources(reader)) {
    scope_readers_.erase({resource, reader.job_number});
    reservations_.erase({resource, reader.job_number});
  }
}

bool ReservationTable::blocks_write(const WriteSet& writes, Writer writer, Instant now) {
  if (reservations_.empty() && waiting_writes_.empty()) return false;
  const std::vector<Resource> resources = list_resources(writes);
  const bool is_blocked = std::ranges::any_of(resources, [&](const Resource& resource) {
    return has_reservation(resource, writer.job_number, now, [&](const Reader& reader) {
      return has_conflict(writes, reader, resource) &&
             !(writer.type == WriterType::creation && reader.pin->yield_to_creation());
    });
  });
  if (writer.type != WriterType::player) return is_blocked;
  for (const Resource& resource : resources) {
    const Key key{resource, writer.job_number};
    is_blocked ? void(waiting_writes_[key] = now + waiting_write_timeout)
               : void(waiting_writes_.erase(key));
  }
  if (now >= cleanup_time_) {
    cleanup_time_ = now + waiting_write_timeout;
    std::erase_if(waiting_writes_, [&](const auto& entry) { return now >= entry.second; });
  }
  return is_blocked;
}

void ReservationTable::mark_outdated_scopes(const WriteSet& writes) {
  if (scope_readers_.empty()) return;
  for (const Resource& resource : list_resources(writes)) {
    for (auto entry = scope_readers_.lower_bound({resource, 0});
         entry != scope_readers_.end() && entry->first.first == resource;) {
      Reader& reader = *entry->second;
      reader.has_outdated_scope =
          reader.has_outdated_scope || has_conflict(writes, reader, resource);
      entry = reader.has_outdated_scope ? scope_readers_.erase(entry) : std::next(entry);
    }
  }
}

bool ReservationTable::has_older_reservation(const Reader& reader, Instant now) {
  return std::ranges::any_of(list_resources(reader), [&](const Resource& resource) {
    return has_reservation(resource, reader.job_number, now, [&](const Reader& other) {
      return resource.first != ResourceType::cell || has_search(reader, [&](const auto& search) {
               return has_search(other, std::bind_front(&script::Search::overlaps, search));
             });
    });
  });
}

std::vector<ReservationTable::Key> ReservationTable::collect_waiting_writes(const Reader& reader,
                                                                            Instant now) const {
  std::vector<Key> keys;
  for (const Resource& resource : list_resources(reader)) {
    for (auto entry = waiting_writes_.lower_bound({resource, 0});
         entry != waiting_writes_.end() && entry->first.first == resource; ++entry) {
      if (now < entry->second) keys.push_back(entry->first);
    }
  }
  return keys;
}

bool ReservationTable::is_write_waiting(const Key& key, Instant now) const {
  const auto entry = waiting_writes_.find(key);
  return entry != waiting_writes_.end() && now < entry->second;
}

bool ReservationTable::has_reservation(const Resource& resource, std::uint64_t job_number,
                                       Instant now,
                                       const std::function<bool(const Reader&)>& predicate) {
  for (auto entry = reservations_.lower_bound({resource, 0});
       entry != reservations_.end() && entry->first < Key{resource, job_number};) {
    if (now >= entry->second->reservation_end_time) {
      entry = reservations_.erase(entry);
    } else if (predicate(*(entry++)->second)) {
      return true;
    }
  }
  return false;
}

}  // namespace nimbara::simulation
