#include "simulation/scripts/ghost_search.h"

#include <algorithm>
#include <ranges>

#include "simulation/feed/ghost_feed.h"

namespace nimbara::simulation {
namespace {

// Returns whether the ghost of the entry's root may be outdated in a way that `search` shows.
bool is_unreported(const DepartureList::Entry& entry, const script::Search& search,
                   SessionContext& context) {
  const Object* ghost = context.ghost_feed.get_ghosts().find(entry.root.id);
  if (!search.finds_object(entry.root) && (ghost == nullptr || !search.finds_object(*ghost)))
    return false;
  return !entry.save_time ||
         !context.ghost_feed.confirm_own_feed(*entry.save_time, context.environment.get_time());
}

}  // namespace

bool GhostSearch::prepare_feeds(SessionContext& context, PartitionWriter& writer) const {
  const std::int32_t radius = to_quanta(search.radius_m);
  const Vector3 extent{radius, radius, 0};
  const auto& [instance, position] = std::tie(search.center.instance, search.center.position);
  const Cell first = get_cell({instance, position - extent}, fine_cell_shift);
  const Cell last = get_cell({instance, position + extent}, fine_cell_shift);
  const Instant now = context.environment.get_time();
  bool is_ready = true;
  for (Cell cell = first; cell.y <= last.y; ++cell.y) {
    for (cell.x = first.x; cell.x <= last.x; ++cell.x)
      is_ready &= context.ghost_feed.request_ghosts(cell, now, arrival_time);
  }
  DepartureList& departures = writer.get_departures();
  departures.handle_saved(context.outbox.get_saved_sequence(), now);
  // The run can have read nothing that follows a later departure, so that needs no wait.
  const Instant end_time = std::max(arrival_time, job_start_time);
  return is_ready && std::ranges::none_of(departures.get_entries(), [&](const auto& entry) {
           return !entry.is_deleted && entry.time < end_time &&
                  is_unreported(entry, search, context);
         });
}

std::vector<Object> GhostSearch::collect_objects(SessionContext& context,
                                                 PartitionWriter& writer) const {
  const ObjectStore& ghosts = context.ghost_feed.get_ghosts();
  std::vector<Object> objects;
  HashSet<ObjectId> replaced_ids;
  for (const auto& entry : writer.get_departures().get_entries() | std::views::reverse) {
    const Object* ghost = ghosts.find(entry.root.id);
    const bool is_replaced =
        entry.is_deleted || ((ghost == nullptr || ghost->epoch <= entry.root.epoch) &&
                             is_unreported(entry, search, context));
    if (is_replaced && replaced_ids.insert(entry.root.id).second && !entry.is_deleted &&
        search.finds_object(entry.root)) {
      objects.push_back(entry.root);
    }
  }
  std::ranges::copy_if(ghosts.get_elements(), std::back_inserter(objects),
                       [&](const Object& ghost) {
                         return search.finds_object(ghost) && !replaced_ids.contains(ghost.id) &&
                                !context.scripts.is_deleted(ghost.id);
                       });
  return objects;
}

}  // namespace nimbara::simulation
