#include "gateway/connection/frame_publisher.h"

#include "core/prefetch.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::gateway {
namespace {

// An import may take any time, as when the link between two running shards is cut.
constexpr Duration member_transit_timeout = 1s;
// A first frame waits this long for a late feed to agree with another on a group.
constexpr Duration divided_group_timeout = 300ms;
// The service must be able to act while its target's shard is down.
constexpr Duration spectated_target_timeout = 3s;
// A login waits while the gateway has this many unanswered cells. That bounds the snapshots which
// the leader encodes ahead of any gateway's next update; see journal/mass-login.md.
constexpr std::size_t max_unanswered_cell_count = 64;

bool has_content(const proto::Frame& frame) {
  return !frame.view().empty() || frame.has_welcome() || frame.has_own_pose() ||
         !frame.results().empty() || frame.has_definition() || frame.has_private_change() ||
         frame.has_inspection_change() || !frame.events().empty() || frame.has_event_gap() ||
         frame.has_world_fields() || !frame.postures().empty();
}

}  // namespace

FramePublisher::FramePublisher(GatewayContext& context, PlayerChannel& channel,
                               const CharacterLookup& lookup, FeedPositions& positions,
                               bool can_spectate)
    : context_(context),
      channel_(channel),
      lookup_(lookup),
      positions_(positions),
      can_spectate_(can_spectate),
      subscription_(context.feeds.world, context.definition.get_policy(),
                    context.options.limits.max_topic_count),
      view_(context.feeds.world, context.definition.get_policy(), positions),
      private_view_(context.feeds.world),
      spectator_(context.feeds.world) {}

bool FramePublisher::must_defer_subscription() const {
  if (has_subscribed() || is_resumed_) return false;
  return context_.feeds.world.get_topics().count_unanswered_cells(lookup_.get_shard()) >=
         max_unanswered_cell_count;
}

void FramePublisher::follow_character(const Object& character) {
  if (must_defer_subscription()) return;
  const Object& viewpoint = can_spectate_ ? spectator_.follow_target(character) : character;
  // The first call precedes the login's request, and follows any backlog of the character's feed.
  if (std::exchange(viewpoint_, &viewpoint) == nullptr && !is_resumed_)
    events_.get_delivery().skip_events_before(context_.environment.get_time());
  view_.follow_viewer(viewpoint);
  const GroupTable& groups = context_.feeds.world.get_groups();
  const GroupTable::GroupNumber number =
      groups.find_group_number(context_.feeds.world.get_store().get_index(viewpoint));
  subscription_.follow_character(
      viewpoint, context_.feeds.world.get_topics().get_holder_shard(viewpoint.id),
      number == GroupTable::no_group ? std::span<const ObjectId>() : groups.get_group(number).ids);
  if (subscription_.is_refused()) {
    channel_.close_connection(CloseMessage::REASON_UNAVAILABLE,
                              "the views of this gateway's players cover too many cells");
  } else if (positions_.has_lost_position(subscription_.get_shards())) {
    expire_after_record_loss();
  }
}

void FramePublisher::expire_after_record_loss() {
  channel_.close_connection(CloseMessage::REASON_EXPIRED,
                            "the log has lost records that this session has seen");
}

bool FramePublisher::can_start_view(Instant now) {
  if (spectator_.is_awaiting_target()) {
    target_deadline_ = std::min(target_deadline_, now + spectated_target_timeout);
    if (now < target_deadline_) return false;
    events_.get_delivery().report_gap();
  }
  return is_view_complete();
}

bool FramePublisher::is_view_complete() {
  return subscription_.is_ready() && !positions_.has_lost_position(subscription_.get_shards()) &&
         positions_.can_start_view(subscription_.get_shards());
}

void FramePublisher::set_welcome(const proto::SessionProof& proof,
                                 std::uint64_t pending_action_limit) {
  *welcome_.mutable_session() = proof;
  welcome_.set_max_pending_action_count(pending_action_limit);
}

bool FramePublisher::needs_notice(const Round& round) const {
  if (std::ranges::binary_search(round.party_ids, lookup_.get_id())) return is_established_;
  const Object* character = round.observed_poses.empty() ? nullptr : lookup_.find_character();
  return character != nullptr && is_established_ &&
         std::ranges::any_of(round.observed_poses, [&](const Pose& pose) {
           return pose.instance == character->pose.instance &&
                  get_distance(to_view_units(pose.position),
                               to_view_units(character->pose.position)) <= view_.get_near_radius();
         });
}

bool FramePublisher::may_lack_near_step(const Round& round) const {
  const auto& [shard, id, region] = round.stepped_partition;
  if (!is_established_ || sent_step_count_ >= round.step_number || !is_showing_shard(shard))
    return false;
  const Object* character = lookup_.find_character();
  if (character == nullptr) return false;
  // A spectator's viewpoint is elsewhere, and an action may have moved the group to a distant
  // owner.
  if (can_spectate_ ||
      (shard == lookup_.get_shard() && context_.feeds.world.get_last_partition(*character) == id)) {
    return true;
  }
  const ViewPolicy& policy = context_.definition.get_policy();
  const double radius = std::ldexp(policy.near_radius + policy.near_margin, view_unit_shift);
  return region.contains(character->pose, static_cast<std::int64_t>(radius) + handoff_margin);
}

bool FramePublisher::needs_round(const Round& round) const {
  if (round.type == Round::Type::notice) return needs_notice(round);
  if (is_established_ && std::ranges::count(round.omitted_shards, lookup_.get_shard()) > 0)
    return false;
  if (round.type == Round::Type::partition) return may_lack_near_step(round);
  const bool is_served = early_slot_ == round.slot;
  if (round.type == Round::Type::early) {
    return is_established_ && !is_served &&
           std::ranges::none_of(round.awaited_partitions, [&](const auto& partition) {
             return subscription_.may_show_region(partition.shard, partition.region);
           });
  }
  if (!is_served || round.new_slot_count == 0 || !round.has_only_awaited_steps) return true;
  // An action may have taken the character to the owner of a distant area.
  const Object* character = lookup_.find_character();
  return character == nullptr || private_view_.has_unsent_pose(*character);
}

void FramePublisher::prefetch_frame(PrefetchStage stage, bool has_tile_updates) const {
  if (character_index_ == absent_object_index) return;
  const ObjectTable& store = context_.feeds.world.get_store();
  if (stage == PrefetchStage::tables) {
    store.prefetch_pointer(character_index_);
    __builtin_prefetch(&context_.feeds.world.get_version().placements[character_index_]);
  }
  if (stage == PrefetchStage::headers) store.prefetch_element(character_index_);
  if (stage == PrefetchStage::contents) {
    const proto::ObjectData* data = store.get_element(character_index_).data.get();
    if (data != nullptr) prefetch_range(std::span(data, 1));
  }
  view_.prefetch_tiles(stage, has_tile_updates);
}

void FramePublisher::prepare_round(const Object* character) {
  round_character_ = character;
  if (round_character_ == nullptr || !context_.definition.is_installed()) return;
  character_index_ = ObjectTable::get_index(*character);
  follow_character(*round_character_);
  events_.prepare_round(*round_character_, *viewpoint_, subscription_.get_shards());
  if (private_view_.resolve_inspected_holder(
          subscription_, context_.feeds.links, round_character_->pose.position,
          context_.definition.get_message().interaction_radius_m())) {
    private_view_.follow_inspection(
        *round_character_, context_.definition.get_message().interaction_radius_m(),
        context_.definition.find_terrain(round_character_->pose.instance));
  }
  if (subscription_.is_refused()) return;
  if (must_await_cells()) {
    round_character_ = nullptr;
    return;
  }
  const MemberWait wait = find_member_wait(context_.feeds.world, context_.feeds.links, *viewpoint_);
  if (wait == MemberWait::holder_topic) round_character_ = nullptr;
  if (wait != MemberWait::transit) {
    transit_deadline_ = Instant::max();
    return;
  }
  const Instant now = context_.environment.get_time();
  transit_deadline_ = std::min(transit_deadline_, now + member_transit_timeout);
  if (now < transit_deadline_) round_character_ = nullptr;
}

// The shard still sends the character's steps, but does not answer the cells around it. Frames
// would move the character through an empty area for as long as that lasts.
bool FramePublisher::must_await_cells() {
  const ShardId shard = lookup_.get_shard();
  return std::ranges::count(subscription_.list_awaited_shards(viewpoint_->pose), shard) > 0 &&
         viewpoint_ == round_character_ && context_.feeds.links.get_feed(shard).is_only_receiving;
}

void FramePublisher::publish_round(const std::optional<Round>& round, FrameScratch& scratch,
                                   Instant now) {
  events_.get_delivery().start_round(now, context_.definition.get_policy().slot_duration);
  if (round_character_ == nullptr) return;
  const std::uint64_t gap_count = context_.feeds.progress.gap_count;
  if (std::exchange(feed_gap_count_, gap_count) != gap_count && is_established_)
    postponed_slot_count_ += context_.definition.get_policy().discovery_period;
  if (!is_established_) {
    // Since the join, the character may have teleported, and a stalled feed may have resumed.
    if (!can_send_welcome(*round_character_) || !is_view_complete()) return;
    group_deadline_ = std::min(group_deadline_, now + divided_group_timeout);
    if (now < group_deadline_ && view_.has_withheld_group(scratch.workspace, *viewpoint_)) return;
    is_established_ = true;
    view_phase_ = to_number(round_character_->id);
    send_frame({.is_first_frame = true}, *round_character_, scratch, now);
  } else if (round) {
    if (const auto plan = plan_frame(*round, *round_character_, now)) {
      send_frame(*plan, *round_character_, scratch, now);
    }
  }
}

// The contents of a lent character are unavailable for as long as the borrower's shard is down.
bool FramePublisher::can_send_welcome(const Object& character) const {
  return is_resumed_ || allows_incomplete_inventory_
             ? context_.feeds.world.has_controller_sections(character)
             : context_.feeds.world.has_private_state(character);
}

std::optional<FramePlan> FramePublisher::plan_frame(const Round& round, const Object& character,
                                                    Instant now) {
  const bool is_congested = channel_.is_congested();
  // After a teleport. A frame could otherwise show an object that the next one removes.
  if (!is_congested && subscription_.has_unconfirmed_objects(*viewpoint_)) {
    view_phase_ -= round.new_slot_count;
    // Without a new viewpoint, a former member would be out of range.
    if (view_.has_former_member(context_.feeds.world, *viewpoint_)) return std::nullopt;
    return FramePlan{.is_throttled = true};
  }
  if (!is_congested && channel_.has_bandwidth(now)) {
    if (round.type == Round::Type::early) early_slot_ = round.slot;
    const ViewPolicy& policy = context_.definition.get_policy();
    FramePlan plan = make_frame_plan(policy, round, view_phase_);
    // The rounds that omitted the session may have had its turns.
    if (std::ranges::count(round.resumed_shards, lookup_.get_shard()) > 0) {
      plan.has_tile_updates = true;
      plan.mid_rows = plan.far_rows = RowSelection::all;
    }
    // Entries are overdue, and the client may be congested again before its phase selects them.
    plan.has_tile_updates |=
        (round.new_slot_count > 0 || round.type == Round::Type::early) && are_entries_overdue();
    if (plan.has_tile_updates) postponed_slot_count_ = 0;
    return plan;
  }
  if (round.type != Round::Type::complete) return std::nullopt;
  // The outer tiers are postponed and not skipped, so that no layer starves.
  view_phase_ -= round.new_slot_count;
  postponed_slot_count_ += round.new_slot_count;
  if (is_congested && !private_view_.has_unsent_results(character)) return std::nullopt;
  return FramePlan{.has_near_set = !is_congested, .is_throttled = true};
}

bool FramePublisher::are_entries_overdue() const {
  return postponed_slot_count_ >= context_.definition.get_policy().discovery_period;
}

void FramePublisher::send_frame(FramePlan plan, const Object& character, FrameScratch& scratch,
                                Instant now) {
  proto::Frame& frame = *scratch.message.mutable_frame();
  frame.Clear();
  if (plan.is_first_frame) write_welcome(character, *frame.mutable_welcome());
  if (std::exchange(sent_definition_change_count_, context_.definition.get_change_count()) !=
          context_.definition.get_change_count() &&
      !plan.is_first_frame && context_.definition.is_installed()) {
    *frame.mutable_definition() = context_.definition.get_message();
  }
  const ClientWorldFields& world_fields = context_.definition.get_world_fields();
  if (plan.is_first_frame) sent_world_field_change_count_ = 0;
  // They wait like the outer tiers, unless a result in this frame may be that of their assignment.
  if (sent_world_field_change_count_ != world_fields.get_change_count() &&
      (!plan.is_throttled || private_view_.has_unsent_results(character))) {
    world_fields.write_fields(accepts_partial_world_fields_ ? sent_world_field_change_count_ : 0,
                              frame);
    sent_world_field_change_count_ = world_fields.get_change_count();
  }
  positions_.erase_reached_positions();
  const std::vector<ShardId> awaited_shards = subscription_.list_awaited_shards(viewpoint_->pose);
  // A spectator's former view may be of another instance.
  if (is_resumed_ && !can_spectate_)
    positions_.write_withheld_areas(subscription_.get_shards(), awaited_shards, plan, frame);
  plan.may_lack_objects = are_entries_overdue() || spectator_.is_awaiting_target() ||
                          !awaited_shards.empty() || !frame.withheld_areas().empty() ||
                          positions_.is_any_feed_behind(subscription_.get_shards(), now);
  if (plan.has_near_set) sent_step_count_ = context_.feeds.progress.step_count;
  view_.write_frame(scratch.workspace, plan, character, *viewpoint_, frame);
  if (plan.is_first_frame && !is_resumed_ && !context_.feeds.world.has_private_state(character))
    private_view_.write_lent_character(character, frame);
  private_view_.write_character(character, plan.is_throttled, frame);
  // An item that moves between the two must not show in both.
  if (!plan.is_throttled || frame.has_private_change())
    private_view_.write_inspection(character, context_.feeds.links, plan.is_throttled, frame);
  events_.write_events(character, *viewpoint_, spectator_.is_target_offline(), frame);
  const ShardId shard = lookup_.get_shard();
  const std::uint32_t rate = context_.feeds.progress.get_clock_rate_permille(
      shard, character.pose, context_.feeds.world.get_last_partition(character));
  if (sent_clock_rate_permille_ == rate && is_sent_view_incomplete_ == frame.is_view_incomplete() &&
      sent_withheld_area_count_ == frame.withheld_areas_size() && !has_content(frame) &&
      !events_.get_delivery().are_positions_due(now)) {
    return;
  }
  sent_clock_rate_permille_ = rate;
  is_sent_view_incomplete_ = frame.is_view_incomplete();
  sent_withheld_area_count_ = frame.withheld_areas_size();
  events_.get_delivery().write_positions(frame);
  positions_.write_positions(subscription_.get_shards(), frame);
  frame.set_is_notice(plan.is_notice);
  frame.set_shard(to_number(shard));
  frame.set_slot(to_number(context_.feeds.progress.slot));
  frame.set_clock_rate_permille(rate);
  frame.set_log_silence_ms(context_.feeds.links.get_feed(shard).silence_ms);
  write_delays(context_.load.delays.get_delays(shard), channel_.get_min_round_trip(), frame);
  context_.load.advisor.write_departure(shard, character.id, now, frame);
  frame.set_session_count(context_.load.session_count);
  channel_.send_message(scratch.message);
}

void FramePublisher::write_welcome(const Object& character, proto::Frame::Welcome& welcome) const {
  if (!context_.definition.is_installed()) return;
  welcome = welcome_;
  welcome.set_character(to_number(character.id));
  welcome.set_last_move_sequence(character.last_move_sequence);
  // A client stops waiting for the results up to this sequence, which come with the private state.
  if (!is_resumed_ || context_.feeds.world.has_private_state(character)) {
    welcome.set_last_action_sequence(character.data->input().last_action_sequence());
  }
  *welcome.mutable_definition() = context_.definition.get_message();
}

}  // namespace nimbara::gateway
