#include "view_table.h"

#include <bitset>
#include <tuple>

namespace nimbara::sdk {
namespace {

constexpr auto entry_radius = &Viewpoint::Tier::entry_radius;
constexpr auto exit_radius = &Viewpoint::Tier::exit_radius;

bool has_same_details(const ViewObject& left, const ViewObject& right) {
  return left.kind == right.kind &&
         (left.details == right.details ||
          (left.details->serialized_public_state == right.details->serialized_public_state &&
           left.details->links == right.details->links));
}

bool has_same_state(const ObjectState& left, const ObjectState& right) {
  const auto list_fields = [](const ObjectState& state) {
    return std::tie(state.tick, state.position, state.heading, state.last_move_sequence,
                    state.last_action_sequence, state.velocity);
  };
  return list_fields(left) == list_fields(right);
}

// By field, because a copy of the whole state would go through memory and stall the CPU.
[[gnu::always_inline]] inline void store_state(const ObjectState& state, ObjectState& target) {
  target.id = state.id;
  target.tick = state.tick;
  target.position.x = state.position.x;
  target.position.y = state.position.y;
  target.position.z = state.position.z;
  target.heading = state.heading;
  target.last_move_sequence = state.last_move_sequence;
  target.last_action_sequence = state.last_action_sequence;
  target.velocity.x = state.velocity.x;
  target.velocity.y = state.velocity.y;
  target.velocity.z = state.velocity.z;
}

[[gnu::always_inline]] inline void prefetch_object(const ViewObject& object) {
  __builtin_prefetch(&object.id, 1);
  __builtin_prefetch(&object.last_move_sequence, 1);
  __builtin_prefetch(&object.details, 1);
}

}  // namespace

[[gnu::always_inline]] inline bool ViewTable::is_in_range(const ObjectState& state,
                                                          bool has_far_tier,
                                                          float Viewpoint::Tier::*radius) const {
  const auto square_offset = [](std::int32_t quanta, std::int64_t center) {
    const auto offset = static_cast<double>((quanta >> view_unit_shift) - center);
    return offset * offset;
  };
  const auto [x, y, z] = viewpoint_.position;
  const double squared_distance = square_offset(state.position.x, x) +
                                  square_offset(state.position.y, y) +
                                  square_offset(state.position.z, z);
  const double limit = (has_far_tier ? viewpoint_.far : viewpoint_.mid).*radius;
  return squared_distance <= limit * limit ||
         std::ranges::binary_search(own_ids_, ObjectId{state.id});
}

[[gnu::always_inline]] inline bool ViewTable::try_show_step(std::uint32_t index,
                                                            const ObjectState& state,
                                                            bool has_far_tier,
                                                            ViewChanges& changes) {
  ObjectState& object = objects_[index];
  if (state.tick == object.tick || !is_in_range(state, has_far_tier, exit_radius)) return false;
  ObjectUpdate& update = changes.updates.emplace_back();
  update.view_index = index;
  update.previous_tick = object.tick;
  store_state(state, update);
  store_state(state, object);
  return true;
}

const ViewObject* ViewTable::find_object(ObjectId id) const {
  const std::uint32_t index = find_index(id);
  return index == no_index ? nullptr : &objects_[index];
}

std::vector<ViewObject> ViewTable::clear_table() {
  std::vector<ViewObject> previous_objects = std::exchange(*this, {}).objects_;
  objects_.reserve(previous_objects.capacity());
  indexes_by_id_.reserve(previous_objects.size());
  return previous_objects;
}

void ViewTable::set_viewpoint(const Viewpoint& viewpoint) {
  viewpoint_ = viewpoint;
  has_new_viewpoint_ = true;
}

void ViewTable::set_own_ids(std::vector<ObjectId> ids) {
  own_ids_ = std::move(ids);
  std::ranges::sort(own_ids_);
}

bool ViewTable::resize_tile(std::uint32_t tile_number, std::uint64_t element_count) {
  if (tile_number >= tiles_.size()) tiles_.resize(tile_number + 1);
  std::vector<Element>& elements = tiles_[tile_number];
  if (element_count == elements.size()) return true;
  if (element_count > max_view_element_count - (element_count_ - elements.size())) return false;
  for (std::uint32_t element = element_count; element < elements.size(); ++element) {
    clear_element({tile_number, element});
  }
  element_count_ += element_count - elements.size();
  elements.resize(element_count);
  // So that the limit of the elements also bounds the memory.
  if (element_count < elements.capacity() / 4) elements.shrink_to_fit();
  return true;
}

void ViewTable::clear_element(ElementAddress address) {
  if (const std::uint32_t index = detach_element(address); index != no_index) mark_leaving(index);
}

std::uint32_t ViewTable::detach_element(ElementAddress address) {
  const Element element = std::exchange(get_element(address), {});
  if (element.storage == Storage::unused) return no_index;
  std::uint32_t index = element.index;
  if (element.storage == Storage::separate_base) {
    index = separate_bases_[element.index].object_index;
    free_separate_base(element.index);
  }
  if (index != no_index) statuses_[index].address = {no_index};
  return index;
}

void ViewTable::set_element(ElementAddress address, ViewRecord record, ViewChanges& changes) {
  clear_element(address);
  show_record(record, changes);
  get_element(address).has_far_tier = record.has_far_tier;
  const std::uint32_t index = find_index(record.id);
  static_cast<ViewObject&>(add_separate_base(address)) = std::move(record);
  if (index == no_index || statuses_[index].is_leaving) return;
  detach_object(index);
  merge_base(address, index);
}

// With many clients in one process no view stays in the cache, so rows start their loads early.
template <typename Visitor>
void ViewTable::visit_rows(std::uint32_t tile_number, std::span<const std::uint32_t> elements,
                           Visitor visit) {
  constexpr std::size_t distance = 12;  // In rows, for each of the two dependent loads.
  const std::span<const Element> tile = tiles_[tile_number];
  for (std::size_t ahead = 0; ahead < elements.size() + 2 * distance; ++ahead) {
    if (ahead < elements.size()) {
      const auto [index, storage, has_far_tier] = tile[elements[ahead]];
      prefetch_object(storage == Storage::object ? objects_[index] : separate_bases_[index]);
    }
    if (const std::size_t row = ahead - distance;
        row < elements.size() && tile[elements[row]].storage != Storage::object) {
      const std::uint32_t index = separate_bases_[tile[elements[row]].index].object_index;
      if (index != no_index) prefetch_object(objects_[index]);
    }
    if (ahead >= 2 * distance) visit(ahead - 2 * distance);
  }
}

[[gnu::flatten]] void ViewTable::apply_packed_rows(std::uint32_t tile_number,
                                                   std::span<const std::uint32_t> elements,
                                                   std::span<const RowFields> rows,
                                                   ViewChanges& changes) {
  visit_rows(tile_number, elements, [&](std::size_t row) {
    apply_packed_row({tile_number, elements[row]}, rows[row], changes);
  });
}

bool ViewTable::apply_near_rows(std::uint32_t tile_number, std::span<const std::uint32_t> elements,
                                std::span<const Row> rows, ViewChanges& changes) {
  const std::span unused_indexes(unused_base_indexes_);
  for (const std::uint32_t index :
       unused_indexes.last(std::min(unused_indexes.size(), rows.size()))) {
    prefetch_object(separate_bases_[index]);
  }
  bool is_valid = true;
  visit_rows(tile_number, elements, [&](std::size_t row) {
    is_valid &= apply_row({tile_number, elements[row]}, rows[row], /*is_near_row=*/true, changes);
  });
  return is_valid;
}

// The frequent cases of apply_row.
void ViewTable::apply_packed_row(ElementAddress address, const RowFields& change,
                                 ViewChanges& changes) {
  const auto [index, storage, has_far_tier] = get_element(address);
  if (storage == Storage::object) {
    if (try_show_step(index, apply_change(objects_[index], change), has_far_tier, changes)) return;
  } else if (SeparateBase& base = separate_bases_[index]; base.object_index == no_index) {
    if (const ObjectState state = apply_change(base, change);
        !is_in_range(state, has_far_tier, exit_radius)) {
      store_state(state, base);
      return;
    }
  } else if (const ObjectState state = apply_change(base, change);
             !base.details && (try_show_step(base.object_index, state, has_far_tier, changes) ||
                               has_same_state(state, objects_[base.object_index]))) {
    get_element(address) = {base.object_index, Storage::object, has_far_tier};
    free_separate_base(index);
    return;
  }
  std::ignore = apply_row(address, {change}, /*is_near_row=*/false, changes);
}

[[gnu::noinline]] bool ViewTable::apply_row(ElementAddress address, const Row& row,
                                            bool is_near_row, ViewChanges& changes) {
  const bool has_far_tier = get_element(address).has_far_tier;
  const SeparateBase& current = separate_base(address);
  if (is_near_row && !row.has_details && !current.details &&
      try_show_step(current.object_index, apply_change(current, row.change), has_far_tier,
                    changes)) {
    return true;
  }
  std::uint32_t index =
      current.object_index != no_index ? current.object_index : find_index(current.id);
  // It invalidates `current` if a malformed frame has given the object a second element.
  if (index != no_index) detach_object(index);
  SeparateBase& base = separate_base(address);
  ViewObject object{apply_change(base, row.change), base.kind, base.details};
  if (row.has_details) {
    object.details = apply_details(base.details->serialized_public_state, row,
                                   index == no_index ? nullptr : objects_[index].details);
    if (!object.details) return false;
  }
  index = show_object(index, object, has_far_tier, changes);
  if (!is_near_row) static_cast<ViewObject&>(base) = std::move(object);
  if (index == no_index || statuses_[index].is_leaving) return true;
  if (is_near_row) {
    base.object_index = index;
    statuses_[index].address = address;
  } else {
    merge_base(address, index);
  }
  return true;
}

void ViewTable::show_record(const ViewRecord& record, ViewChanges& changes) {
  const std::uint32_t index = find_index(record.id);
  // Two gateways may report different velocities for one tick.
  if (!retained_ids_.empty() && retained_ids_.erase(record.id) > 0 &&
      objects_[index].tick == record.tick) {
    store_state(record, objects_[index]);
  }
  if (index != no_index && statuses_[index].address.tile_number != no_index) {
    SeparateBase& base = separate_base(statuses_[index].address);
    if (!base.details && record.details != objects_[index].details) {
      base.details = objects_[index].details;
    }
  }
  if (index == no_index || !has_same_state(objects_[index], record) ||
      has_same_details(objects_[index], record) ||
      !is_in_range(record, record.has_far_tier, exit_radius)) {
    show_object(index, record, record.has_far_tier, changes);
    return;
  }
  // The world's definition has changed which fields are public. Only an entry may repeat a tick.
  statuses_[index].is_leaving = false;
  changes.removals.push_back(record.id);
  changes.discarded_objects.push_back(std::exchange(objects_[index], record));
  changes.updates.push_back({record, /*is_entry=*/true, /*has_new_details=*/true, index});
}

void ViewTable::remove_object(ObjectId id) {
  if (const std::uint32_t index = find_index(id); index != no_index) mark_leaving(index);
}

void ViewTable::retain_object(const ViewObject& object, ViewChanges& changes) {
  const bool has_far_tier =
      object.kind == proto::KIND_PLAYER_CHARACTER || object.kind == proto::KIND_PLAYER_VEHICLE;
  if (find_index(object.id) == no_index &&
      show_object(no_index, object, has_far_tier, changes) != no_index) {
    retained_ids_.insert(object.id);
  }
}

bool ViewTable::finish_frame(ViewChanges& changes) {
  if (std::exchange(has_new_viewpoint_, false)) check_distances(changes);
  if (leaving_ids_.empty()) return true;
  std::bitset<1'024> erased_indexes;  // Modulo its size.
  for (const ObjectId id : leaving_ids_) {
    const std::uint32_t index = find_index(id);
    if (index == no_index || !statuses_[index].is_leaving) continue;
    erase_object(index, changes);
    erased_indexes.set(index % erased_indexes.size());
  }
  leaving_ids_.clear();
  for (ObjectUpdate& update : changes.updates) {
    std::uint32_t& index = update.view_index;
    if (index >= objects_.size() || erased_indexes[index % erased_indexes.size()]) {
      index = find_index(update.id);
    }
    if (index == no_index) return false;
  }
  return true;
}

std::uint32_t ViewTable::find_index(ObjectId id) const {
  const auto entry = indexes_by_id_.find(id);
  return entry == indexes_by_id_.end() ? no_index : entry->second;
}

std::uint32_t ViewTable::show_object(std::uint32_t index, const ViewObject& object,
                                     bool has_far_tier, ViewChanges& changes) {
  if (index == no_index) {
    if (!is_in_range(object, has_far_tier, entry_radius)) return no_index;
    index = objects_.size();
    objects_.push_back(object);
    statuses_.push_back({.has_far_tier = has_far_tier});
    indexes_by_id_.emplace(object.id, index);
    changes.updates.push_back({object, /*is_entry=*/true, /*has_new_details=*/true, index});
    return index;
  }
  if (!is_in_range(object, has_far_tier, exit_radius)) {
    mark_leaving(index);
    return index;
  }
  statuses_[index].has_far_tier = has_far_tier;
  statuses_[index].is_leaving = false;
  ViewObject& shown = objects_[index];
  // Only an exact repetition is dropped, so that an observer sees any tick that fails to rise.
  if (const bool has_new_details = !has_same_details(shown, object);
      has_new_details || !has_same_state(shown, object)) {
    changes.updates.push_back({object, /*is_entry=*/false, has_new_details, index, shown.tick});
  }
  shown = object;
  return index;
}

ViewTable::SeparateBase& ViewTable::add_separate_base(ElementAddress address) {
  if (unused_base_indexes_.empty()) {
    unused_base_indexes_.push_back(separate_bases_.size());
    separate_bases_.emplace_back();
  }
  Element& element = get_element(address);
  element.storage = Storage::separate_base;
  element.index = unused_base_indexes_.back();
  unused_base_indexes_.pop_back();
  separate_bases_[element.index].address = address;
  return separate_bases_[element.index];
}

ViewTable::SeparateBase& ViewTable::separate_base(ElementAddress address) {
  const Element element = get_element(address);
  if (element.storage == Storage::separate_base) return separate_bases_[element.index];
  SeparateBase& base = add_separate_base(address);
  static_cast<ObjectState&>(base) = objects_[element.index];
  base.kind = objects_[element.index].kind;
  base.object_index = element.index;
  return base;
}

void ViewTable::merge_base(ElementAddress address, std::uint32_t index) {
  Element& element = get_element(address);
  free_separate_base(std::exchange(element.index, index));
  element.storage = Storage::object;
  statuses_[index].address = address;
}

void ViewTable::free_separate_base(std::uint32_t index) {
  SeparateBase& base = separate_bases_[index];
  base.details = nullptr;
  base.object_index = no_index;
  unused_base_indexes_.push_back(index);
}

void ViewTable::detach_object(std::uint32_t index) {
  const ElementAddress address = std::exchange(statuses_[index].address, {no_index});
  if (address.tile_number == no_index) return;
  SeparateBase& base = separate_base(address);
  base.object_index = no_index;
  if (!base.details) base.details = objects_[index].details;
}

void ViewTable::mark_leaving(std::uint32_t index) {
  const ObjectId id = objects_[index].id;
  if (!std::ranges::binary_search(own_ids_, id) &&
      !std::exchange(statuses_[index].is_leaving, true))
    leaving_ids_.push_back(id);
}

void ViewTable::check_distances(ViewChanges& changes) {
  for (std::uint32_t index = 0; index < objects_.size(); ++index) {
    if (!is_in_range(objects_[index], statuses_[index].has_far_tier, exit_radius)) {
      mark_leaving(index);
    }
  }
  // No call in this loop adds a separate base.
  for (SeparateBase& base : separate_bases_) {
    if (base.object_index != no_index || !base.details) continue;
    const bool has_far_tier = get_element(base.address).has_far_tier;
    if (!is_in_range(base, has_far_tier, exit_radius)) continue;
    if (const std::uint32_t index = find_index(base.id); index == no_index) {
      const std::uint32_t new_index = show_object(no_index, base, has_far_tier, changes);
      if (new_index != no_index) merge_base(base.address, new_index);
    } else if (statuses_[index].address.tile_number == no_index) {
      // It has entered as a member of the own group.
      base.object_index = index;
      statuses_[index].address = base.address;
    }
  }
}

void ViewTable::erase_object(std::uint32_t index, ViewChanges& changes) {
  detach_object(index);
  if (const ElementAddress address = statuses_.back().address; address.tile_number != no_index) {
    Element& element = get_element(address);
    (element.storage == Storage::object ? element.index
                                        : separate_bases_[element.index].object_index) = index;
  }
  if (!retained_ids_.empty()) retained_ids_.erase(objects_[index].id);
  indexes_by_id_[objects_.back().id] = index;
  indexes_by_id_.erase(changes.removals.emplace_back(objects_[index].id));
  std::swap(objects_[index], objects_.back());
  statuses_[index] = statuses_.back();
  changes.discarded_objects.push_back(std::move(objects_.back()));
  objects_.pop_back();
  statuses_.pop_back();
}

}  // namespace nimbara::sdk
