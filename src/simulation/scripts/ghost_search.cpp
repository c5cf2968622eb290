#include "simulation/scripts/ghost_search.h"

#include <algorithm>
#include <ranges>

#include "simulation/feed/ghost_feed.h"

namespace nimbara::simulation {
namespace {

// A lent root may move on, by up to this distance before its restore.
constexpr double lent_root_radius_m = 64;

// Returns whether the ghost of the entry's root may be outdated in a way that `search` shows.
bool is_unreported(const DepartureList::Entry& entry, const script::Search& search,
                   SessionContext& context) {
  const Object* ghost = context.ghost_feed.get_ghosts().find(entry.root.id);
  if (!search.finds_object(entry.root) && (ghost == nullptr || !search.finds_object(*ghost)))
    return false;
  return !entry.save_time ||
         !context.ghost_feed.confirm_own_feed(*entry.save_time, context.environment.get_time());
}

bool request_cells(SessionContext& context, const Pose& center, double radius_m, Instant min_time) {
  const std::int32_t radius = to_quanta(radius_m);
  const Vector3 extent{radius, radius, 0};
  const Cell first = get_cell({center.instance, center.position - extent}, fine_cell_shift);
  const Cell last = get_cell({center.instance, center.position + extent}, fine_cell_shift);
  const Instant now = context.environment.get_time();
  bool is_ready = true;
  for (Cell cell = first; cell.y <= last.y; ++cell.y) {
    for (cell.x = first.x; cell.x <= last.x; ++cell.x)
      is_ready &= context.ghost_feed.request_ghosts(cell, now, min_time);
  }
  return is_ready;
}

bool affects_search(const LoanChange& change, const script::Search& search,
                    const ObjectStore& ghosts) {
  const Object* ghost = ghosts.find(change.lent.id);
  return search.finds_object(change.changed) || (ghost != nullptr && search.finds_object(*ghost));
}

// Requires the ghosts around change.lent, as of the loan's arrival or, if that is later and the
// root has not come since, as of `start_time`. Returns nothing if they follow its restore.
std::optional<Object> find_unreported_state(const LoanChange& change, const ObjectStore& ghosts,
                                            const LoanTable& loans, Instant start_time) {
  const Object* ghost = ghosts.find(change.lent.id);
  const bool is_lent = ghost != nullptr && ObjectId{ghost->data->borrower()} == change.borrower &&
                       ghost->data->public_state() == change.lent.data->public_state();
  const bool may_precede_loan = change.arrival_time > start_time;
  if (change.is_restored ||
      (!is_lent && !may_precede_loan && loans.find_loan(change.lent.id) != change.loan))
    return std::nullopt;
  Object root = change.changed;
  if (ghost != nullptr && !change.is_repositioned) root.pose.position = ghost->pose.position;
  return root;
}

// Returns whether the search would show `root`, as changed in `loan`, in an outdated state.
bool needs_restore(const GhostSearch& request, MessageId loan, const Object& root,
                   SessionContext& context, PartitionWriter& writer) {
  if (context.scripts.is_deleted(root.id) || std::ranges::count(request.open_loans, loan) > 0)
    return false;
  const Object* lent = writer.get_store().find(root.id);
  if (lent == nullptr) {
    const auto& own_changes = writer.get_loan_changes().get_changes();
    const auto own = own_changes.find(root.id);
    if (own != own_changes.end() && own->second.loan == loan) return false;
    lent = context.ghost_feed.get_ghosts().find(root.id);
  }
  return request.search.finds_object(root) ||
         (lent != nullptr && request.search.finds_object(*lent));
}

}  // namespace

bool GhostSearch::prepare_feeds(SessionContext& context, PartitionWriter& writer) {
  const Instant now = context.environment.get_time();
  Instant min_time = arrival_time;
  bool is_ready = true;
  awaited_root = {};
  if (arrival_time != Instant::min() && !context.definition.districts().empty()) {
    const std::optional<Instant> restore_time =
        context.ghost_feed.get_changed_loans().request_restore_time(
            arrival_time,
            [&](MessageId loan, const Object& root) {
              if (!needs_restore(*this, loan, root, context, writer)) return false;
              awaited_root = root.id;
              return true;
            },
            now);
    is_ready = restore_time.has_value();
    if (is_ready) awaited_root = {};
    min_time = restore_time.value_or(Instant::min());
  }
  for (const auto& [id, change] : writer.get_loan_changes().get_changes()) {
    if (!affects_search(change, search, context.ghost_feed.get_ghosts())) continue;
    // The change in a later loan is recent enough to replace any ghost, so that needs no wait.
    const Instant time =
        change.is_restored ? change.arrival_time
                           : std::min(change.arrival_time, std::max(arrival_time, job_start_time));
    min_time = std::max(min_time, time);
    is_ready &= request_cells(context, change.lent.pose, lent_root_radius_m, time);
  }
  is_ready &= request_cells(context, search.center, search.radius_m, min_time);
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
  std::erase_if(writer.get_loan_changes().get_changes(), [&](const auto& entry) {
    const auto& [id, change] = entry;
    if (!affects_search(change, search, ghosts)) return false;
    const std::optional<Object> root = find_unreported_state(
        change, ghosts, writer.get_loans(), std::max(arrival_time, job_start_time));
    if (!root) return change.arrival_time <= std::max(arrival_time, job_start_time);
    replaced_ids.insert(id);
    if (search.finds_object(*root) && !context.scripts.is_deleted(id)) objects.push_back(*root);
    return false;
  });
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
