// The shard that has the target decides a TargetRequest, by the rules that apply between
// partitions. Its OUT_OF_RANGE counts only if the actor was out of range during the whole wait;
// otherwise the two are brought together, and the rule decides.
//
// A shard drops the inputs of a character that it no longer has; the gateway follows the character
// and resends them. So that a contended character still acts, no request takes it out of its new
// shard before its gateway has reached it there, or 1 s has passed. An action that has waited
// across a move then precedes those that have not. Only the first action after each move has that
// priority.
#include "log/districts/target_resolver.h"

#include <limits>

#include "objects/group_extent.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/partition_map.h"
#include "protocol/game.pb.h"

namespace nimbara::shard {
namespace {

// Saved positions lag the owners' by a step or two, and the owner checks the range exactly.
constexpr double range_slack = 2.0 * quanta_per_meter;
constexpr double range_slack_step_count = 2;
constexpr Duration max_hold = 1s;
constexpr std::size_t max_deferred_query_count = 4'096;  // The dropped ones time out.
// Each server on a loan's route copies it in one call. A single root never has more objects.
constexpr std::size_t max_script_loan_object_count = 65'536;

std::size_t count_group_objects(const ObjectStore& store, const Object& root) {
  std::size_t object_count = 0;
  for (const ObjectId id : store.collect_group(root))
    object_count += 1 + store.collect_contents(id).size();
  return object_count;
}

bool is_in_range(const proto::TargetParty& actor, const Object& target,
                 std::uint32_t max_distance) {
  if (max_distance == 0) return true;
  const Pose pose = from_proto(actor.pose());
  if (!actor.has_pose() || !target.has_pose || pose.instance != target.pose.instance) return false;
  const double relative_speed = get_distance(pose.velocity, target.pose.velocity);
  return get_distance(pose.position, target.pose.position) <=
         max_distance + range_slack + range_slack_step_count * relative_speed;
}

// As is_preferred_anchor, except that a partition that has left its map never receives a group.
bool should_stay(const proto::TargetParty& first, const proto::TargetParty& second) {
  return std::tuple{first.is_mapped(), first.anchor_rank(), second.anchor()} >
         std::tuple{second.is_mapped(), second.anchor_rank(), first.anchor()};
}

bool can_visit(const proto::WorldDefinition& definition, const proto::TargetParty& visitor,
               const proto::TargetParty& host) {
  return visitor.shard() == host.shard() || !visitor.has_extent() ||
         is_within_margin(from_proto(visitor.extent()),
                          get_district_area(definition, ShardId{host.shard()}), visit_margin);
}

// An actor changes its shard only for a nearby target.
bool must_actor_stay(const proto::WorldDefinition& definition, const proto::TargetRequest& request,
                     const proto::TargetParty& actor, const proto::TargetParty& target) {
  return request.pulls_target() || request.keeps_actor() ||
         (request.borrower() != 0 && actor.shard() != target.shard() &&
          (request.max_distance() == 0 || !can_visit(definition, actor, target)));
}

std::optional<proto::TargetResolution> order_colocation(const proto::WorldDefinition& definition,
                                                        const proto::TargetRequest& request,
                                                        const proto::TargetParty& actor,
                                                        const proto::TargetParty& target) {
  if (actor.shard() == target.shard() && actor.partition() == target.partition()) {
    return std::nullopt;
  }
  const bool is_pull = must_actor_stay(definition, request, actor, target);
  const proto::TargetParty& staying = is_pull || should_stay(actor, target) ? actor : target;
  const proto::TargetParty& moving = &staying == &actor ? target : actor;
  const bool is_loan = !can_visit(definition, moving, staying);
  if (is_pull && !actor.is_mapped()) return std::nullopt;  // The actor leaves first.
  if (is_loan && request.borrower() == 0) return std::nullopt;
  // If neither partition is in the map, the next attempt moves the other group after this one.
  const std::uint32_t destination =
      staying.is_mapped() ? staying.partition() : staying.home_partition();
  if (destination == 0) return std::nullopt;

  proto::TargetResolution resolution;
  resolution.set_shard(moving.shard());
  resolution.set_session(moving.session());
  proto::HandoffOrder& order = *resolution.mutable_message()->mutable_handoff_order();
  order.set_object(moving.anchor());
  order.set_epoch(moving.anchor_epoch());
  order.set_destination(destination);
  if (moving.shard() != staying.shard()) order.set_destination_shard(staying.shard());
  if (is_loan) order.set_borrower(request.borrower());
  order.set_needs_stopped_loan(is_loan && request.needs_stopped_loan());
  if (request.has_creation_wait()) *order.mutable_creation_wait() = request.creation_wait();
  order.set_priority(request.priority());
  order.set_actor(request.actor());
  order.set_hold_ms(request.hold_ms());
  return resolution;
}

// A staff command needs only the target's kind, and no rule deletes an account's character, so the
// key directory can answer for a shard that is down. A hidden actor has no other one-sided action,
// so its prefetches count too. A player's payment or attack still times out instead of
// staying pending for the whole outage.
bool can_answer_from_directory(const KeyIndex& keys, const proto::TargetQuery& query) {
  const ObjectId target{query.request().target()};
  return !query.request().needs_colocation() &&
         (query.request().is_staff_command() || !query.actor().has_extent()) &&
         keys.has_key(target) && keys.get_key(target).starts_with(account_key_prefix);
}

}  // namespace

void TargetResolver::handle_request(SessionId requester, const proto::TargetRequest& request) {
  const ObjectStore& store = authority_.get_store();
  const Object* actor = store.find(ObjectId{request.actor()});
  proto::TargetQuery query;
  *query.mutable_request() = request;
  if (actor == nullptr || actor->session != requester) {
    query.mutable_actor()->set_shard(to_number(get_own_shard()));
    query.mutable_actor()->set_session(to_number(requester));
    return hold_query(query, ObjectId{request.actor()});
  }
  *query.mutable_actor() = describe_party(*actor);

  const ObjectId target{request.target()};
  const ObjectLocation location = locations_.locate_object(target);
  if (!location.shard || location.shard == get_own_shard()) return handle_query(std::move(query));
  std::vector<ShardId> shards = request.probes_city() ? list_all_shards() : find_neighbours(*actor);
  std::erase(shards, *location.shard);
  send_probes(query, shards);
  const bool is_cached = location.shard != authority_.locate_object(target).shard;
  is_cached && !can_answer_from_directory(authority_.get_state().keys, query)
      ? send_query(*location.shard, query)
      : handle_query(std::move(query));
}

// A node sends the batch that creates and seals an object before its request for that object.
void TargetResolver::handle_query(proto::TargetQuery query) {
  if (!may_be_created(ObjectId{query.request().target()})) return route_query(std::move(query));
  if (deferred_queries_.size() == max_deferred_query_count) return;
  deferred_queries_.push_back({get_proposed_record_count(), std::move(query)});
}

void TargetResolver::handle_applied(const ApplyResult& result) {
  ++applied_record_count_;
  update_nodeless_start_time();
  for (; !deferred_queries_.empty() &&
         deferred_queries_.front().due_record_count <= applied_record_count_;
       deferred_queries_.pop_front()) {
    route_query(std::move(deferred_queries_.front().query));
  }
  deliver_due_resolutions(unconfirmed_refusals_);
  deliver_due_resolutions(deferred_retries_);
  request_confirmation();
  if (held_queries_.is_empty()) return;
  for (const ObjectId id : result.granted_roots) handle_object_change(id);
  for (const ApplyResult::Change& change : result.changes) {
    if (!change.is_movement_only) handle_object_change(change.id);
  }
}

void TargetResolver::handle_contact(ShardId shard) {
  if (held_queries_.is_empty() || !links_.check_responsiveness(shard)) return;
  for (const HeldQuery& held : held_queries_.take_blocked_queries(shard))
    deliver_resolution(make_retry(held));
}

void TargetResolver::report_leader_change() {
  proto::FromReplica message;
  message.mutable_target_reply()->set_status(proto::TargetReply::STATUS_RETRY);
  for (const auto& [id, session] : authority_.get_metadata().sessions) sessions_.send(id, message);
}

Instant TargetResolver::poll(Instant now) {
  for (const HeldQuery& held : held_queries_.take_expired_queries(now)) {
    proto::TargetResolution retry = make_retry(held);
    retry.mutable_message()->mutable_target_reply()->set_is_blocked(
        held.blocking_shard.has_value());
    if (deferred_retries_.size() < max_deferred_query_count)
      deferred_retries_.push_back({get_proposed_record_count(), std::move(retry)});
    deliver_due_resolutions(deferred_retries_);
  }
  return held_queries_.get_expiry_time();
}

void TargetResolver::deliver_due_resolutions(std::deque<DeferredResolution>& resolutions) {
  for (; !resolutions.empty() && resolutions.front().due_record_count <= applied_record_count_;
       resolutions.pop_front()) {
    deliver_resolution(resolutions.front().resolution);
  }
}

// The lender's leader holds the attempt of a recall.
void TargetResolver::hold_query(const proto::TargetQuery& query, ObjectId watched_object,
                                std::optional<ShardId> blocking_shard) {
  if (query.recalled_root() != 0) return;
  const Duration hold = std::min<Duration>(1ms * query.request().hold_ms(), max_hold);
  held_queries_.add_query({query, watched_object, blocking_shard, environment_.get_time() + hold});
}

// An order needs the actor's present partition and a requester that still waits, so only a
// one-sided action's query is decided here.
void TargetResolver::handle_object_change(ObjectId id) {
  const auto needs_reply = [&](const HeldQuery& held) {
    return ObjectId{held.query.request().target()} != id || !is_target_arriving(held.query);
  };
  for (const HeldQuery& held : held_queries_.take_watching_queries(id, needs_reply)) {
    const proto::TargetRequest& request = held.query.request();
    const Object* target =
        ObjectId{request.target()} == id ? authority_.get_store().find(id) : nullptr;
    target != nullptr && !request.needs_colocation() && !target->is_lent()
        ? resolve_query(held.query, *target)
        : deliver_resolution(make_retry(held));
  }
}

bool TargetResolver::is_target_arriving(const proto::TargetQuery& query) const {
  if (!query.request().needs_colocation()) return false;
  const ObjectId id{query.request().target()};
  const ShardId actor_shard{query.actor().shard()};
  const Object* target = authority_.get_store().find(id);
  if (target == nullptr) return authority_.locate_object(id).shard == actor_shard;
  if (target->is_lent()) return target->data->borrower() == query.request().borrower();
  return actor_shard == get_own_shard() && target->is_root() &&
         target->partition == PartitionId{query.actor().partition()};
}

proto::TargetResolution TargetResolver::make_retry(const HeldQuery& held) const {
  proto::TargetResolution resolution = make_reply(held.query, proto::TargetReply::STATUS_RETRY);
  resolution.mutable_message()->mutable_target_reply()->set_shard(
      to_number(held.blocking_shard.value_or(get_own_shard())));
  return resolution;
}

void TargetResolver::update_nodeless_start_time() {
  if (!authority_.get_metadata().map.partitions().empty()) return nodeless_start_time_us_.reset();
  if (!nodeless_start_time_us_) nodeless_start_time_us_ = proposer_.get_world_time_us();
}

void TargetResolver::request_confirmation() {
  if (unconfirmed_refusals_.empty() ||
      unconfirmed_refusals_.front().due_record_count <= get_proposed_record_count()) {
    return;
  }
  proto::Record record;
  record.mutable_read_barrier();
  proposer_.propose(std::move(record));
}

bool TargetResolver::may_be_created(ObjectId id) const {
  const SessionId creator{static_cast<std::uint32_t>(to_number(id) >> object_counter_bit_count) &
                          max_session_number};
  const proto::Session* session = authority_.find_open_session(creator);
  return proposer_.get_unapplied_record_count() > 0 && session != nullptr &&
         get_object_shard(id) == ShardId{authority_.get_metadata().definition->shard()} &&
         get_object_counter(id) > session->last_counter();
}

void TargetResolver::route_query(proto::TargetQuery query) {
  const ObjectId id{query.request().target()};
  if (const Object* target = authority_.get_store().find(id)) return resolve_query(query, *target);
  const ObjectLocation location = authority_.locate_object(id);
  if (location.shard && can_answer_from_directory(authority_.get_state().keys, query))
    return send_reply(query, proto::TargetReply::STATUS_FOUND, nullptr);
  if (query.is_probe()) return;
  const bool is_deleted = !location.shard && location.epoch != Epoch{};
  // The tombstone that led here is newer than what this shard knows: the target is in transit.
  if (query.tombstone_epoch() != 0 && location.epoch <= Epoch{query.tombstone_epoch()} &&
      !is_deleted) {
    return hold_query(query, id);
  }
  if (!location.shard) return send_reply(query, proto::TargetReply::STATUS_MISSING, nullptr);
  query.set_tombstone_epoch(to_number(location.epoch));
  // A recall has no reply that would cause another attempt, so it waits for the link instead.
  links_.check_responsiveness(*location.shard) ||
          (query.recalled_root() != 0 && !links_.is_unreachable(*location.shard))
      ? send_query(*location.shard, query)
      : hold_query(query, id, location.shard);
  // The target may have left that shard. A handler fetches its objects serially, so the node's
  // delay before its first probe of the city would recur for each of them.
  if (query.request().attempt() == 1 && query.recalled_root() == 0 &&
      links_.is_unreachable(*location.shard)) {
    send_probes(query, list_all_shards());
  }
  if (links_.is_stopped(*location.shard)) report_stopped_shard(query, *location.shard);
}

void TargetResolver::report_lack_of_nodes(const proto::TargetQuery& query) {
  if (nodeless_start_time_us_ &&
      1us * (proposer_.get_world_time_us() - *nodeless_start_time_us_) >= max_failover_duration) {
    report_stopped_shard(query, ShardId{authority_.get_metadata().definition->shard()});
  }
}

void TargetResolver::report_stopped_shard(const proto::TargetQuery& query, ShardId shard) {
  proto::TargetResolution resolution;
  resolution.set_shard(query.actor().shard());
  resolution.set_session(query.actor().session());
  proto::LocateReply& reply = *resolution.mutable_message()->mutable_locate_reply();
  reply.set_object(query.recalled_root() != 0 ? query.recalled_root() : query.request().target());
  reply.set_shard(to_number(shard));
  deliver_resolution(resolution);
}

void TargetResolver::handle_resolution(ShardId source, const proto::TargetResolution& resolution) {
  if (const proto::Fence& target = resolution.found_target(); target.object() != 0)
    locations_.record_location(ObjectId{target.object()}, source, Epoch{target.epoch()});
  deliver_resolution(resolution);
}

void TargetResolver::deliver_resolution(const proto::TargetResolution& resolution) {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  if (resolution.shard() == definition.shard()) {
    const proto::HandoffOrder& order = resolution.message().handoff_order();
    const bool is_seal = order.has_destination_shard() && order.borrower() == 0;
    if (is_seal && router_.is_awaiting_inputs(ObjectId{order.object()})) return;
    sessions_.send(SessionId{resolution.session()}, resolution.message());
  } else if (resolution.shard() < get_shard_count(definition)) {
    proto::ShardMessage message;
    *message.mutable_target_resolution() = resolution;
    dial_queue_.send_message(ShardId{resolution.shard()}, std::move(message));
  }
}

proto::TargetParty TargetResolver::describe_party(const Object& root) const {
  const ShardMetadata& metadata = authority_.get_metadata();
  const ObjectStore& store = authority_.get_store();
  const Object& anchor = store.get_anchor(root);
  proto::TargetParty party;
  party.set_shard(metadata.definition->shard());
  party.set_session(to_number(root.session));
  party.set_partition(to_number(root.partition));
  party.set_is_mapped(find_partition(metadata.map, root.partition) != nullptr);
  if (const auto* home = find_partition(metadata.map, anchor.pose)) {
    party.set_home_partition(home->id());
  }
  if (root.has_pose) *party.mutable_pose() = to_proto(root.pose);
  party.set_anchor(to_number(anchor.id));
  party.set_anchor_rank(anchor.data->anchor_rank());
  party.set_anchor_epoch(to_number(anchor.epoch));
  const std::vector<ObjectId> members = store.collect_group(root);
  if (find_obstacle(store, members) != nullptr) {
    // A door visits no other shard: the other party moves to it, or borrows it.
    party.set_anchor_rank(std::numeric_limits<std::uint32_t>::max());
    *party.mutable_extent() = to_proto(whole_area);
  } else if (const auto extent = find_visible_extent(store, members)) {
    *party.mutable_extent() = to_proto(*extent);
  }
  return party;
}

// An action across a border then needs no third shard, such as the one that created the target.
std::vector<ShardId> TargetResolver::find_neighbours(const Object& actor) const {
  if (!actor.has_pose) return {};
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  const Vector3 position = actor.pose.position;
  std::vector<ShardId> shards = find_nearby_districts(
      definition, {position.x, position.y, position.x, position.y}, district_margin);
  std::erase(shards, ShardId{definition.shard()});
  return shards;
}

std::vector<ShardId> TargetResolver::list_all_shards() const {
  return find_nearby_districts(*authority_.get_metadata().definition, whole_area, 0);
}

void TargetResolver::send_probes(proto::TargetQuery query, std::span<const ShardId> shards) {
  query.set_is_probe(true);
  for (const ShardId shard : shards) {
    if (shard != get_own_shard() && !links_.is_unreachable(shard)) send_query(shard, query);
  }
}

void TargetResolver::resolve_query(const proto::TargetQuery& query, const Object& target) {
  if (query.recalled_root() != 0) return order_return(query, target);
  const proto::TargetRequest& request = query.request();
  const bool is_hidden =
      request.needs_colocation() && target.layers == 0 && !request.pulls_target();
  if (!target.is_root() || is_hidden) {
    return send_reply(query, proto::TargetReply::STATUS_MISSING, nullptr);
  }
  // A loan may hold a saved teleport, so only the rule can tell the distance to a lent target.
  if (!target.is_lent() && !is_in_range(query.actor(), target, request.max_distance())) {
    return send_reply(query, proto::TargetReply::STATUS_OUT_OF_RANGE, &target);
  }
  if (!request.needs_colocation()) {
    // The loan may hold the saved deletion of any root but a character.
    const bool may_be_deleted =
        target.is_lent() && target.data->kind() != proto::KIND_PLAYER_CHARACTER;
    return may_be_deleted && !request.is_prefetch()
               ? hold_query(query, target.id)
               : send_reply(query, proto::TargetReply::STATUS_FOUND, &target);
  }
  hold_query(query, target.id);
  if (target.is_lent()) {
    if (target.data->borrower() == request.borrower() || request.is_prefetch()) return;
    recall_loan(query, target);
  }
  waker_.wake_if_dormant(target);
  if (authority_.find_open_session(target.session) == nullptr) return report_lack_of_nodes(query);
  sessions_.prioritize_grant(target);
  if (const auto order = order_colocation(*authority_.get_metadata().definition, request,
                                          query.actor(), describe_party(target))) {
    if (request.pulls_target() && order->message().handoff_order().borrower() != 0 &&
        count_group_objects(authority_.get_store(), target) > max_script_loan_object_count) {
      return send_reply(query, proto::TargetReply::STATUS_FOUND, &target);
    }
    deliver_resolution(*order);
  }
}

void TargetResolver::recall_loan(proto::TargetQuery query, const Object& target) {
  query.set_recalled_root(to_number(target.id));
  query.mutable_request()->set_target(target.data->borrower());
  query.clear_is_probe();
  query.clear_tombstone_epoch();
  handle_query(std::move(query));
}

void TargetResolver::order_return(const proto::TargetQuery& query, const Object& borrower) {
  proto::FromReplica message;
  proto::HandoffOrder& order = *message.mutable_handoff_order();
  order.set_object(to_number(borrower.id));
  order.set_recalled_root(query.recalled_root());
  order.set_priority(query.request().priority());
  order.set_actor(query.request().actor());
  if (query.request().has_creation_wait()) order.mutable_creation_wait();
  sessions_.send(borrower.session, message);
  report_lack_of_nodes(query);
}

proto::TargetResolution TargetResolver::make_reply(const proto::TargetQuery& query,
                                                   proto::TargetReply::Status status) const {
  proto::TargetResolution resolution;
  resolution.set_shard(query.actor().shard());
  resolution.set_session(query.actor().session());
  proto::TargetReply& reply = *resolution.mutable_message()->mutable_target_reply();
  // The waiting root is `borrower`. The request's `actor` may be another party of the action.
  const proto::TargetRequest& request = query.request();
  reply.set_actor(request.borrower() != 0 ? request.borrower() : request.actor());
  reply.set_request_number(request.request_number());
  reply.set_attempt(request.attempt());
  reply.set_status(status);
  if (const Object* target = authority_.get_store().find(ObjectId{request.target()})) {
    resolution.mutable_found_target()->set_object(request.target());
    resolution.mutable_found_target()->set_epoch(to_number(target->epoch));
  }
  return resolution;
}

void TargetResolver::send_reply(const proto::TargetQuery& query, proto::TargetReply::Status status,
                                const Object* target) {
  if (query.recalled_root() != 0) return;
  proto::TargetResolution resolution = make_reply(query, status);
  proto::TargetReply& reply = *resolution.mutable_message()->mutable_target_reply();
  if (target != nullptr) {
    reply.set_kind(target->data->kind());
    reply.set_is_lent(target->is_lent());
    reply.set_is_hidden(target->layers == 0);
    if (status == proto::TargetReply::STATUS_OUT_OF_RANGE &&
        query.actor().shard() != authority_.get_metadata().definition->shard()) {
      *reply.mutable_target_pose() = to_proto(target->pose);
    }
  } else if (status == proto::TargetReply::STATUS_FOUND) {  // In the key directory.
    reply.set_kind(proto::KIND_PLAYER_CHARACTER);
  }
  if (status == proto::TargetReply::STATUS_FOUND ||
      resolution.shard() == authority_.get_metadata().definition->shard()) {
    return deliver_resolution(resolution);
  }
  if (unconfirmed_refusals_.size() == max_deferred_query_count) return;
  unconfirmed_refusals_.push_back({get_proposed_record_count() + 1, std::move(resolution)});
  request_confirmation();
}

void TargetResolver::send_query(ShardId shard, const proto::TargetQuery& query) {
  proto::ShardMessage message;
  *message.mutable_target_query() = query;
  dial_queue_.send_message(shard, std::move(message));
}

}  // namespace nimbara::shard
