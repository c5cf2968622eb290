#include "tools/checker/replay/replay.h"

#include <algorithm>

#include "objects/dormant_group.h"
#include "tools/history/history.h"

namespace nimbara::bench {

using enum Promise;

void decode_state_sections(SavedDetails& details) {
  details.public_state.ParseFromString(details.data.public_state());
  details.public_state_hash = hash_public_state(details.data.public_state());
  details.route_speed_mm_per_s = details.parse_server_state().route().speed_mm_per_s();
}

Replay::Replay(const proto::CreateWorld& expected_world, std::span<const proto::Status> final_reads,
               bool uses_scripted_trades, bool has_common_clock, Findings& findings)
    : expected_world_(expected_world),
      has_common_clock_(has_common_clock),
      findings_(findings),
      shards_(std::max(expected_world.definition().districts_size(), 1)) {
  timeline_.definition = expected_world.definition();
  if (uses_scripted_trades) timeline_.scripted_trades.emplace();
  timeline_.details.emplace_back();
  timeline_.batches.emplace_back();
  timeline_.rounds.emplace_back();
  timeline_.shard_maps.resize(shards_.size());
  for (std::uint32_t number = 0; number < shards_.size(); ++number) {
    ReplayedShard& shard = shards_[number];
    shard.id = ShardId{number};
    shard.last_forwarded_sequences.resize(shards_.size());
    shard.last_imported_sequences.resize(shards_.size());
    if (number < final_reads.size() && final_reads[number].has_objects()) {
      shard.final_read = &final_reads[number];
    }
  }
  declare_initial_objects();
}

// Numbers them in the order of their cells, so that a slice or a view reads adjacent memory.
void Replay::declare_initial_objects() {
  constexpr std::size_t max_count = 1U << 24U;
  std::vector<std::tuple<std::int32_t, std::int32_t, ObjectId>> cells;
  for (const proto::Object& object : expected_world_.objects()) {
    const ObjectId id{object.id()};
    const ShardId shard{static_cast<std::uint8_t>(get_allocating_shard(id))};
    if (cells.size() == max_count || id != make_object_id(shard, {}, cells.size() + 1)) break;
    const Cell cell =
        get_cell({.position = read_vector(object.pose().position())}, fine_cell_shift);
    cells.emplace_back(cell.x, cell.y, id);
  }
  std::ranges::sort(cells);
  timeline_.object_numbers.reserve(cells.size());
  std::vector<InitialObject> initial_objects(cells.size());
  for (const auto& [x, y, id] : cells) {
    initial_objects[get_object_counter(id) - 1] = {declare_object(id),
                                                   to_number(get_allocating_shard(id))};
  }
  timeline_.initial_objects = std::move(initial_objects);
}

void Replay::apply_entry(ShardId shard, const proto::DumpEntry& entry,
                         const DecodedRecord& decoded_record, Instant time) {
  decoded_record_ = &decoded_record;
  shard_ = &shards_[to_number(shard)];
  index_ = entry.index();
  if (shard_->final_read != nullptr && index_ > shard_->final_read->applied_index()) {
    check_final_read(*std::exchange(shard_->final_read, nullptr));
  }
  if (entry.has_checkpoint()) return check_checkpoint(entry.checkpoint());
  if (!entry.has_record()) return;
  time_ = std::max(time_, time);
  world_time_us_ = entry.record().world_time_us();
  const auto [term, is_new_term] = shard_->term_ends.try_emplace(entry.term());
  if (is_new_term && term != shard_->term_ends.begin()) std::prev(term)->second.next_index = index_;
  term->second.world_time_us = world_time_us_;
  sealed_roots_.clear();
  if (!shard_->is_fenced && !entry.record().has_fence_lost_records())
    shard_->last_record_index = index_;
  check_fenced_record(entry.record());
  if (entry.verdict() == proto::VERDICT_ACCEPTED) {
    apply_record(entry);
  } else {
    apply_rejection(entry);
  }
  check_departures(entry);
  check_margins();
  timeline_.batches.back().byte_count += decoded_record.byte_count;
}

Timeline Replay::take_timeline() && {
  for (ReplayedShard& shard : shards_) {
    shard_ = &shard;
    if (shard.final_read != nullptr) check_final_read(*shard.final_read);
  }
  for (ObjectNumber number = 0; number < objects_.size(); ++number) close_run(number);
  return std::move(timeline_);
}

std::string Replay::describe_position() const {
  return shards_.size() == 1 ? fmt::format("index {}", index_)
                             : fmt::format("shard {} index {}", shard_->id, index_);
}

void Replay::apply_record(const proto::DumpEntry& entry) {
  const proto::Record& record = entry.record();
  switch (record.type_case()) {
    case proto::Record::kSessionRecord:
      return apply_session_record(entry);
    case proto::Record::kTakeover:
      return apply_takeover(entry);
    case proto::Record::kWake:
      return apply_wake(entry);
    case proto::Record::kImportEntries:
      return apply_import(entry);
    case proto::Record::kReleaseEntries:
      apply_release(record.release_entries());
      break;
    case proto::Record::kChangeDefinition:
      return change_definition(entry);
    case proto::Record::kCreateWorld:
      create_world(record.create_world());
      break;
    case proto::Record::kOpenSession:
      open_session(record.open_session());
      break;
    case proto::Record::kChangeMap:
      install_map(record.change_map());
      break;
    case proto::Record::kActivateRules:
      shard_->rules_version = std::max(shard_->rules_version, record.activate_rules().version());
      break;
    case proto::Record::kRecoverMessages:
      recover_messages(record.recover_messages());
      break;
    case proto::Record::kDecideKeyClaims:
      decide_key_claims(record.decide_key_claims());
      break;
    case proto::Record::kFenceLostRecords:
      fence_lost_records(record.fence_lost_records());
      break;
    case proto::Record::kFenceShard:
      fence_shard(record.fence_shard());
      break;
    case proto::Record::kObserveShard:
      observe_shard(record.observe_shard());
      break;
    case proto::Record::kFinishReconciliation:
      shard_->is_fenced = false;
      shard_->last_record_index = index_;
      break;
    case proto::Record::kClaimKey:
      claim_key(record.claim_key());
      break;
    default:
      break;
  }
  apply_grants(entry, {});
}

void Replay::apply_rejection(const proto::DumpEntry& entry) {
  if (!entry.grants().empty()) report({exact_replay}, "a rejected record has grants");
  if (entry.record().has_import_entries()) {
    report({atomic_handoff}, "an import is rejected: {}", entry.rejection_detail());
  }
  if (!entry.record().has_session_record()) return;
  const proto::SessionRecord& record = entry.record().session_record();
  const auto session = shard_->open_sessions.find(to_city_id<SessionId>(record.session()));
  const bool is_open = session != shard_->open_sessions.end();
  if (entry.verdict() == proto::VERDICT_DUPLICATE) {
    if (is_open && record.sequence() > session->second.last_sequence()) {
      report({complete_log}, "new sequence {} of session {} is marked as a duplicate",
             record.sequence(), record.session());
    }
    return;
  }
  findings_.add_coverage(Coverage::stale_write_rejected,
                         !is_open || entry.verdict() == proto::VERDICT_STALE_EPOCH);
  for (const DecodedRow& row : decoded_record_->rows) {
    timeline_.rejected_versions.emplace(row.id, Tick{record.batch().header().tick()});
  }
  if (!is_open) return;
  timeline_.rejections.push_back(
      {time_, session->first,
       fmt::format("{}: the log rejected a record of open session {} with {} ({})",
                   describe_position(), record.session(), proto::Verdict_Name(entry.verdict()),
                   entry.rejection_detail())});
  close_session(session->first);
}

void Replay::create_world(const proto::CreateWorld& world) {
  if (std::exchange(shard_->is_created, true)) {
    return report({exact_replay}, "a second CreateWorld was accepted");
  }
  proto::CreateWorld expected;
  proto::WorldDefinition& definition = *expected.mutable_definition() = timeline_.definition;
  definition.set_shard(to_number(shard_->id));
  const auto& districts = world.definition().districts();
  for (int index = 0; index < std::min(definition.districts_size(), districts.size()); ++index) {
    *definition.mutable_districts(index)->mutable_replica_addresses() =
        districts[index].replica_addresses();
  }
  for (const proto::Object& object : expected_world_.objects()) {
    if (get_allocating_shard(ObjectId{object.id()}) == shard_->id) *expected.add_objects() = object;
  }
  if (shard_->id == ShardId{})
    *expected.mutable_dormant_groups() = expected_world_.dormant_groups();
  if (world.SerializeAsString() != expected.SerializeAsString()) {
    report({exact_replay}, "CreateWorld differs from the harness's initial world");
  }
  timeline_.batches[0].time = time_;
  timeline_.rounds[0].time = time_;
  timeline_.sessions[to_city_id<SessionId>(to_number(genesis_session))].period = {time_, time_};
  install_definition(definition);
  load_initial_objects(world.objects());
  // The offline characters have the highest ids. No record names them, so they are not replayed.
  if (!expected.dormant_groups().empty()) {
    shard_->last_counter =
        get_object_counter(unpack_group(*expected.dormant_groups().rbegin()).back().id);
  }
}

void Replay::change_definition(const proto::DumpEntry& entry) {
  const proto::ChangeDefinition& change = entry.record().change_definition();
  if (change.definition().version() <= shard_->definition.version()) {
    report({exact_replay}, "accepted definition version {} after {}", change.definition().version(),
           shard_->definition.version());
  }
  install_definition(change.definition());
  const auto allocate_id = [&](std::uint64_t number) {
    return to_number(make_object_id(shard_->id, {}, shard_->last_counter + number));
  };
  auto objects = change.new_objects();
  for (proto::Object& object : objects) {
    object.set_id(allocate_id(object.id()));
    if (object.holder() != 0) object.set_holder(allocate_id(object.holder()));
    for (std::uint64_t& link : *object.mutable_data()->mutable_links()) link = allocate_id(link);
  }
  begin_log_batch();
  load_initial_objects(objects);
  std::vector<ExpectedGrant> expected;
  for (const proto::Object& object : objects) {
    const ObjectNumber number = find_present_object(object.id());
    std::vector<ObjectNumber> members = collect_group(number);
    if (objects_[number].session == SessionId{} || members.front() != number) continue;
    expected.push_back({std::move(members), find_partition_at(number), GrantCause::creation});
  }
  apply_grants(entry, expected);
}

void Replay::install_definition(const proto::WorldDefinition& definition) {
  shard_->definition = definition;
  for (const proto::District& district : definition.districts()) {
    if (ShardId{district.shard()} == shard_->id) shard_->area = read_rectangle(district.area());
  }
  if (!shard_->content.ParseFromString(definition.content())) shard_->content.Clear();
  shard_->has_action_hooks =
      std::ranges::any_of(shard_->content.scripts(), [](const proto::Script& script) {
        return script.source().find("before_action") != std::string::npos ||
               script.source().find("after_action") != std::string::npos;
      });
}

void Replay::load_initial_objects(
    const google::protobuf::RepeatedPtrField<proto::Object>& objects) {
  const auto session = to_city_id<SessionId>(to_number(genesis_session));
  for (const proto::Object& message : objects) {
    const ObjectNumber number = load_object(message);
    shard_->last_counter = std::max(shard_->last_counter, get_object_counter(get_id(number)));
    if (message.holder() != 0) continue;
    objects_[number].epoch = Epoch{1};
    if (message.layers() == 0) continue;
    objects_[number].session = session;
    timeline_.objects[number].grants.push_back({time_, session});
  }
  for (const proto::Object& message : objects) {
    if (find_present_object(message.holder()) != no_object) {
      attach_item(message.id(), message.holder());
    }
  }
  finish_touched_objects();
}

void Replay::open_session(const proto::OpenSession& open) {
  const auto id = to_city_id<SessionId>(++shard_->last_session);
  proto::Session& session = shard_->open_sessions[id];
  session.set_id(shard_->last_session);
  session.set_node_name(open.node_name());
  session.set_credential_name(open.credential_name());
  session.set_nonce(open.nonce());
  timeline_.sessions[id] = {open.node_name(), {time_, Instant::max()}};
}

void Replay::close_session(SessionId id) {
  if (shard_->open_sessions.erase(id) > 0) timeline_.sessions[id].period.end = time_;
}

void Replay::claim_key(const proto::ClaimKey& claim) {
  const proto::WorldDefinition& definition = shard_->definition;
  if (claim.object() != 0) {
    const ObjectNumber number = find_present_object(claim.object());
    if (number == no_object && shards_.size() > 1 && shard_->id == ShardId{}) {
      return record_remote_key(ObjectId{claim.object()}, claim.key());
    }
    if (number == no_object) return report({exact_replay}, "ClaimKey names an unknown object");
    // A key is not public and raises no tick, so it needs no version.
    SavedDetails*& details = objects_[number].details;
    details = &timeline_.details.emplace_back(*details);
    details->data.set_unique_key(claim.key());
    return;
  }
  proto::Object character;
  character.set_id(
      to_number(make_object_id(ShardId{definition.shard()}, {}, ++shard_->last_counter)));
  *character.mutable_data() = definition.new_character();
  character.mutable_data()->set_unique_key(claim.key());
  if (!definition.spawn_points().empty()) {
    *character.mutable_pose() = definition.spawn_points(
        static_cast<int>(shard_->last_counter % definition.spawn_points_size()));
  }
  begin_log_batch();
  load_object(character);
  finish_touched_objects();
}

void Replay::apply_session_record(const proto::DumpEntry& entry) {
  const proto::SessionRecord& record = entry.record().session_record();
  const auto id = to_city_id<SessionId>(record.session());
  const std::uint64_t previous_term = std::exchange(shard_->session_record_term, entry.term());
  const bool has_leader_changed = previous_term != 0 && previous_term != entry.term();
  findings_.add_coverage(Coverage::leader_change, has_leader_changed);
  if (has_leader_changed) timeline_.leader_change_times.push_back(time_);
  if (const auto session = shard_->open_sessions.find(id); session == shard_->open_sessions.end()) {
    report({write_fencing, atomic_handoff}, "accepted a record of closed session {}", id);
  } else {
    const std::uint64_t last_sequence = session->second.last_sequence();
    if (record.sequence() != last_sequence + 1) {
      report({record.sequence() <= last_sequence ? no_duplicate : crash_survival},
             "accepted sequence {} of session {} after sequence {}", record.sequence(), id,
             last_sequence);
    }
    session->second.set_last_sequence(record.sequence());
  }
  if (record.has_handoff()) {
    apply_handoff(entry, record.handoff());
  } else {
    apply_batch(record.batch(), id);
    apply_grants(entry, {});
    for (const proto::Handoff& seal : record.batch().seals()) apply_handoff(entry, seal);
  }
  if (!record.batch().transactions().empty() || !sealed_roots_.empty()) route_messages();
}

ObjectNumber Replay::declare_object(ObjectId id) {
  if (const ObjectNumber number = timeline_.find_object(id); number != no_object) return number;
  SavedDetails* absent_details = &timeline_.details.front();
  timeline_.objects.push_back({id, {{.details = absent_details}}});
  objects_.push_back({.details = absent_details});
  return timeline_.object_numbers[id] = objects_.size() - 1;
}

ObjectNumber Replay::load_object(const proto::Object& message) {
  const ObjectId id{message.id()};
  const ObjectNumber number = declare_object(id);
  SavedDetails& details = copy_details(number);
  if (details.is_present) report({no_duplicate}, "object {} exists twice", id);
  details.is_present = true;
  details.has_pose = message.has_pose();
  details.layers = message.layers();
  details.instance = InstanceId{message.pose().instance()};
  details.holder = ObjectId{message.holder()};
  details.data = message.data();
  decode_state_sections(details);
  ReplayedObject& object = objects_[number];
  object.shard = shard_->id;
  object.position = read_vector(message.pose().position());
  if (details.has_kind(proto::KIND_DOOR)) doors_.add_door(id, object.position);
  object.velocity = read_vector(message.pose().velocity());
  object.heading = message.pose().heading();
  object.last_move_sequence = message.last_move_sequence();
  object.motion_state = from_proto(message.motion_state());
  object.posture =
      message.has_posture() ? std::make_shared<proto::Posture>(message.posture()) : nullptr;
  return number;
}

void Replay::begin_batch(const proto::BatchHeader& header, SessionId session) {
  const auto partition = to_city_id<PartitionId>(header.partition());
  batch_number_ = timeline_.batches.size();
  timeline_.batches.push_back({.time = time_,
                               .index = index_,
                               .tick = Tick{header.tick()},
                               .is_step = header.type() != proto::BATCH_ACTIONS,
                               .session = session,
                               .partition = partition});
  slot_ = header.slot();
  previous_slot_ = std::exchange(partition_slots_[partition], slot_);
  previous_step_ = no_batch;
  const bool is_early = header.type() == proto::BATCH_EARLY_STEP;
  if (header.type() == proto::BATCH_STEP || is_early) {
    std::vector<BatchNumber>& steps =
        is_early ? early_steps_[partition] : timeline_.partition_steps[partition];
    if (!steps.empty()) {
      previous_step_ = steps.back();
      timeline_.batches[previous_step_].next_step = get_batch_number();
    }
    steps.push_back(get_batch_number());
    if (header.slot() > highest_slot_) timeline_.rounds.emplace_back();
    highest_slot_ = std::max(highest_slot_, header.slot());
  }
  timeline_.rounds.back() = {get_batch_number(), time_};
}

void Replay::begin_log_batch() {
  proto::BatchHeader header;
  header.set_type(proto::BATCH_ACTIONS);
  begin_batch(header, {});
}

ObjectNumber Replay::find_present_object(std::uint64_t id) const {
  const ObjectNumber number = timeline_.find_object(ObjectId{id});
  return number != no_object && is_in_shard(objects_[number]) ? number : no_object;
}

}  // namespace nimbara::bench
