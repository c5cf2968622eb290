#include "tests/unit/gateway/support/fake_log.h"

#include <utility>

#include "core/recovery_term.h"
#include "game/transaction/objects.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/packed_moves.h"
#include "protocol/codec/partition_map.h"
#include "tests/support/feed_rows.h"
#include "tests/support/world_definition.h"

namespace nimbara {
namespace {

std::int32_t to_step_quanta(double speed_mps) {
  return to_quanta(speed_mps * to_seconds(fake_slot_duration));
}

void modify_object(Object& object, const std::function<void(Object&, proto::ObjectData&)>& edit) {
  auto data = std::make_shared<proto::ObjectData>(*object.data);
  edit(object, *data);
  object.data = std::move(data);
}

void change_login(Object& character, proto::ObjectData& data, std::uint64_t nonce) {
  data.mutable_input()->set_login_epoch(data.input().login_epoch() + 1);
  data.mutable_input()->set_login_nonce(nonce);
  character.layers = nonce == 0 ? 0 : game::online_character_layers;
}

void record_result(const proto::Input::Action& action, proto::InputState& state) {
  if (action.sequence() != state.last_action_sequence() + 1) return;
  auto& results = *state.mutable_results();
  while (!results.empty() && results[0].sequence() <= action.acknowledged_sequence()) {
    results.erase(results.begin());
  }
  state.set_last_action_sequence(action.sequence());
  state.add_results()->set_sequence(action.sequence());
}

struct TopicIndex {
  explicit TopicIndex(const std::set<Topic>& topics) {
    for (const Topic& topic : topics) {
      if (topic.layer == proto::LAYER_NONE) holders.insert(topic.holder);
      if (topic.layer == proto::LAYER_FINE) fine_cells.insert(topic.cell);
      if (topic.layer == proto::LAYER_COARSE) coarse_cells.insert(topic.cell);
    }
  }

  [[nodiscard]] bool has_cell_of(const Object& object) const {
    return ((object.layers & proto::LAYER_FINE) != 0 &&
            fine_cells.contains(get_cell(object.pose, fine_cell_shift))) ||
           ((object.layers & proto::LAYER_COARSE) != 0 &&
            coarse_cells.contains(get_cell(object.pose, coarse_cell_shift)));
  }

  HashSet<ObjectId> holders;
  HashSet<Cell> fine_cells;
  HashSet<Cell> coarse_cells;
};

}  // namespace

Pose make_pose(double x_m, double y_m, double east_speed_mps, double north_speed_mps) {
  return {.position = {to_quanta(x_m), to_quanta(y_m)},
          .velocity = {to_step_quanta(east_speed_mps), to_step_quanta(north_speed_mps)}};
}

FakeLog::FakeLog(Environment& environment)
    : environment_(environment), step_time_(environment.get_time()) {
  definition = make_world_definition(2000);
  definition.set_tick_hz(1s / fake_slot_duration);
}

ObjectId FakeLog::add_object(proto::Kind kind, const Pose& pose) {
  return insert_object(from_proto(game::make_root(kind, ObjectId{++last_id_}, pose)));
}

ObjectId FakeLog::add_item(ObjectId holder, const std::string& name) {
  proto::Object item = game::make_item(ObjectId{++last_id_}, holder, /*price=*/7);
  proto::PublicState state = game::get_public_state(item.data());
  state.set_name(name);
  item.mutable_data()->set_public_state(state.SerializeAsString());
  return insert_object(from_proto(item));
}

ObjectId FakeLog::add_account(const std::string& account, const Pose& pose) {
  const ObjectId id = accounts_[account] = add_object(proto::KIND_PLAYER_CHARACTER, pose);
  modify_object(objects_.at(id), [&](Object&, proto::ObjectData& data) {
    data.set_unique_key(make_account_key(account));
  });
  return id;
}

void FakeLog::edit_object(ObjectId id,
                          const std::function<void(Object&, proto::ObjectData&)>& edit) {
  pending_edits_.emplace_back([this, id, edit] {
    modify_object(objects_.at(id), edit);
    edited_ids_.insert(id);
  });
}

void FakeLog::link_objects(ObjectId first, ObjectId second) {
  edit_object(first, [=](Object&, proto::ObjectData& data) { data.add_links(to_number(second)); });
  edit_object(second, [=](Object&, proto::ObjectData& data) { data.add_links(to_number(first)); });
}

FakeTransit FakeLog::seal_group(ObjectId root, ShardId destination, proto::FeedUpdate update) {
  std::set<ObjectId> members{root};
  for (const std::uint64_t link : objects_.at(root).data->links()) members.insert(ObjectId{link});
  FakeTransit transit{destination, {}, ShardId{definition.shard()}, ++last_sealed_group_};
  std::erase_if(objects_, [&](const auto& entry) {
    if (!members.contains(entry.first) && !members.contains(entry.second.holder)) return false;
    Object& object = transit.objects.emplace_back(entry.second);
    if (!object.is_root()) return true;
    outbox_[object.id] = object;
    object.epoch = get_successor(object.epoch);
    proto::Departure& tombstone = tombstones_[object.id];
    tombstone.set_object(to_number(object.id));
    tombstone.set_epoch(to_number(object.epoch));
    tombstone.set_destination_shard(to_number(destination));
    tombstone.set_sequence(transit.sequence);
    *update.add_departures() = tombstone;
    return true;
  });
  ++extra_index_;
  broadcast_update(update);
  return transit;
}

void FakeLog::import_group(const FakeTransit& transit) {
  for (const Object& object : transit.objects) {
    objects_[object.id] = object;
    outbox_.erase(object.id);
    last_id_ = std::max(last_id_, to_number(object.id));
    slot_ = std::max(slot_, to_number(object.tick));
  }
  ++extra_index_;
  proto::ImportedGroups::Range& range = *imported_groups_.add_ranges();
  range.set_source_shard(to_number(transit.source));
  range.set_first_sequence(transit.sequence);
  range.set_last_sequence(transit.sequence);
  proto::FeedUpdate update;
  *update.mutable_imported_groups() = imported_groups_;
  broadcast_update(update);
}

void FakeLog::release_group(const FakeTransit& transit) {
  for (const Object& object : transit.objects) outbox_.erase(object.id);
}

FakeTransit FakeLog::teleport_group(const std::vector<ObjectId>& ids, const Pose& pose,
                                    ShardId destination) {
  proto::FeedUpdate update;
  for (const ObjectId id : ids) {
    objects_.at(id).pose = pose;
    objects_.at(id).tick = Tick{slot_};
    *update.add_upserts() = to_proto(objects_.at(id));
  }
  return seal_group(ids.front(), destination, std::move(update));
}

void FakeLog::send_table(proto::PlacementTable table) {
  placement_.reset();
  table.set_version(++sent_table_version_);
  proto::PlacementDirective directive;
  *directive.mutable_table() = std::move(table);
  proto::FromReplica message;
  message.set_gateway_directory(directive.SerializeAsString());
  broadcast_message(message);
}

void FakeLog::handle_gateway_report(ConnectionId connection, const std::string& bytes) {
  proto::PlacementReport report;
  if (sent_table_version_ != 0 || !report.ParseFromString(bytes)) return;
  const auto send_directive = [this](ConnectionId gateway,
                                     const proto::PlacementDirective& directive) {
    proto::FromReplica message;
    message.set_gateway_directory(directive.SerializeAsString());
    environment_.send(gateway, message.SerializeAsString());
  };
  if (!placement_) {
    placement_.emplace(definition.shard() == 0 ? static_cast<CityModel*>(this) : nullptr,
                       send_directive, environment_.get_time());
  }
  placement_->handle_report(connection, std::move(report), environment_.get_time());
}

void FakeLog::broadcast_message(const proto::FromReplica& message) {
  for (const auto& [connection, subscriber] : subscribers_) {
    environment_.send(connection, message.SerializeAsString());
  }
}

std::size_t FakeLog::count_cell_topics() const {
  std::size_t count = 0;
  for (const auto& [connection, subscriber] : subscribers_) {
    count += std::ranges::count_if(subscriber.topics, std::not_fn(is_holder_topic));
  }
  return count;
}

void FakeLog::start_term() {
  ++term_;
  placement_.reset();
  for (auto& [connection, subscriber] : subscribers_) {
    subscriber = {};
    send_status(connection);
  }
}

void FakeLog::start_recovered_term(LogIndex surviving_index) {
  term_ += forced_recovery_term_increment;
  proto::LogLineage::Recovery& recovery = *recoveries_.Add();
  recovery.mutable_previous_record()->set_index(to_number(surviving_index));
  recovery.set_term(term_ + 1);
  start_term();
}

void FakeLog::handle_message(ConnectionId connection, std::string_view bytes) {
  proto::ToReplica message;
  message.ParseFromString(std::string(bytes));
  ++message_counts[message.type_case()];
  if (message.has_hello()) {
    subscribers_[connection];
    send_status(connection);
  } else if (message.has_subscribe()) {
    handle_subscribe(connection, message.subscribe());
  } else if (message.has_gateway_report()) {
    handle_gateway_report(connection, message.gateway_report());
  } else if (message.has_locate_request()) {
    handle_locate_request(connection, ObjectId{message.locate_request().object()});
  } else if (message.has_holder_search()) {
    handle_holder_search(connection, message.holder_search());
  } else if (message.has_account_request()) {
    const std::string& account = message.account_request().account();
    proto::FromReplica reply;
    reply.mutable_account_reply()->set_account(account);
    reply.mutable_account_reply()->set_request(message.account_request().request());
    reply.mutable_account_reply()->set_needs_no_slot(true);
    reply.mutable_account_reply()->set_character(to_number(accounts_.at(account)));
    environment_.send(connection, reply.SerializeAsString());
  }
  if (message.inputs().feed_request() != 0) {
    proto::Subscribe subscribe;
    subscribe.set_request(message.inputs().feed_request());
    handle_subscribe(connection, subscribe);
  }
  if (sends_move_deadlines && message.inputs().has_send_time_ns()) {
    proto::FromReplica reply;
    reply.mutable_move_deadline()->set_deadline_ns((step_time_ - 1ms).time_since_epoch().count());
    reply.mutable_move_deadline()->set_step_ns(fake_slot_duration.count());
    environment_.send(connection, reply.SerializeAsString());
  }
  visit_inputs(message.inputs(), [&](const proto::Input& input) {
    received_inputs.push_back(input);
    if (!drops_inputs) pending_inputs_.push_back(input);
  });
}

Instant FakeLog::poll() {
  if (placement_) std::ignore = placement_->poll(environment_.get_time());
  if (environment_.get_time() < step_time_) return step_time_;
  step_time_ = environment_.get_time() + fake_slot_duration;
  ++slot_;
  for (const auto& edit : std::exchange(pending_edits_, {})) edit();
  for (const proto::Input& input : std::exchange(pending_inputs_, {})) apply_input(input);
  step_objects();
  proto::FeedUpdate update;
  update.mutable_batch()->set_partition(1);
  update.mutable_batch()->set_tick(slot_ + tick_lead);
  update.mutable_batch()->set_slot(slot_);
  update.mutable_batch()->set_clock_rate_permille(1'000);
  broadcast_update(update);
  edited_ids_.clear();
  rows_.clear();
  if (on_step) on_step(Tick{slot_});
  return step_time_;
}

ObjectId FakeLog::insert_object(Object object) {
  object.tick = Tick{slot_};
  if (object.is_root()) object.epoch = Epoch{1};
  return objects_.emplace(object.id, object).first->first;
}

void FakeLog::send_status(ConnectionId connection) {
  proto::FromReplica message;
  message.mutable_leader_status()->set_term(term_);
  message.mutable_leader_status()->set_is_leader(true);
  *message.mutable_leader_status()->mutable_recoveries() = recoveries_;
  environment_.send(connection, message.SerializeAsString());
}

void FakeLog::handle_subscribe(ConnectionId connection, const proto::Subscribe& subscribe) {
  Subscriber& subscriber = subscribers_.at(connection);
  if (subscriber.request == 0 && !subscribe.is_reset()) return;
  proto::FeedUpdate update;
  if (subscribe.is_reset()) {
    subscriber = {};
    update.set_is_reset(true);
    *update.mutable_imported_groups() = imported_groups_;
    *update.mutable_definition() = definition;
    proto::PartitionMap::Partition& partition = *update.mutable_map()->add_partitions();
    partition.set_id(1);
    *partition.mutable_area() = to_proto(whole_area);
  }
  subscriber.request = subscribe.request();
  for (const proto::Topic& topic : subscribe.removed()) subscriber.topics.erase(from_proto(topic));
  std::set<Topic> added_topics;
  for (const proto::Topic& topic : subscribe.added()) added_topics.insert(from_proto(topic));
  const TopicIndex added_index(added_topics);
  for (const auto& [id, root] : outbox_) {
    if (!added_index.has_cell_of(root)) continue;
    *update.add_upserts() = to_proto(root);
    *update.add_departures() = tombstones_.at(id);
    update.add_removals(to_number(id));
  }
  subscriber.topics.merge(added_topics);
  send_update(connection, std::move(update));
}

void FakeLog::handle_locate_request(ConnectionId connection, ObjectId id) {
  ++locate_request_count;
  proto::FromReplica message;
  proto::LocateReply& reply = *message.mutable_locate_reply();
  reply.set_object(to_number(id));
  if (objects_.contains(id)) {
    reply.set_shard(definition.shard());
    reply.set_epoch(to_number(objects_.at(id).epoch));
    *reply.mutable_pose() = to_proto(objects_.at(id).pose);
    reply.set_layers(objects_.at(id).layers);
  } else if (tombstones_.contains(id)) {
    reply.set_shard(tombstones_.at(id).destination_shard());
    reply.set_epoch(tombstones_.at(id).epoch());
  } else if (definition.shard() != 0) {
    reply.set_shard(0);  // The shard in every id.
  }
  environment_.send(connection, message.SerializeAsString());
}

void FakeLog::handle_holder_search(ConnectionId connection, const proto::HolderSearch& search) {
  ++holder_search_count;
  for (const FakeLog* shard : list_running_shards()) {
    proto::FromReplica message;
    message.mutable_holder_locations()->set_shard(shard->definition.shard());
    for (const proto::Fence& holder : search.holders()) {
      const auto object = shard->objects_.find(ObjectId{holder.object()});
      if (object == shard->objects_.end() || object->second.epoch < Epoch{holder.epoch()}) continue;
      proto::Fence& found = *message.mutable_holder_locations()->add_holders();
      found.set_object(holder.object());
      found.set_epoch(to_number(object->second.epoch));
    }
    environment_.send(connection, message.SerializeAsString());
  }
}

void FakeLog::broadcast_update(const proto::FeedUpdate& update) {
  for (const auto& [connection, subscriber] : subscribers_) {
    if (subscriber.request != 0) send_update(connection, update);
  }
}

void FakeLog::apply_input(const proto::Input& input) {
  if (!objects_.contains(ObjectId{input.character()})) return;
  Object& character = objects_.at(ObjectId{input.character()});
  if (input.login_epoch() != character.data->input().login_epoch()) return;
  if (input.has_move() && input.move().sequence() > character.last_move_sequence) {
    const proto::Vector3& velocity = input.move().velocity_mm_per_s();
    rows_[character.id] = {
        .velocity_change = make_pose(0, 0, velocity.x() / 1e3, velocity.y() / 1e3).velocity -
                           character.pose.velocity,
        .heading = input.move().heading(),
        .move_sequence_increase = input.move().sequence() - character.last_move_sequence};
    if (input.move().has_posture())
      rows_[character.id].posture = from_proto(input.move().posture());
  }
  if (input.has_move() || input.has_keep_alive()) return;
  edited_ids_.insert(character.id);
  modify_object(character, [&](Object& object, proto::ObjectData& data) {
    if (input.has_action()) {
      record_result(input.action(), *data.mutable_input());
    } else {
      change_login(object, data, input.login().nonce());
    }
  });
}

void FakeLog::step_objects() {
  for (auto& [id, object] : objects_) {
    if (edited_ids_.contains(id)) object.tick = Tick{slot_ + tick_lead};
    if (object.pose.velocity == Vector3{} && !rows_.contains(id)) continue;
    MovementRow& row = rows_[id];
    row.id = id;
    apply_movement(row, Tick{slot_ + tick_lead}, object);
  }
}

void FakeLog::send_update(ConnectionId connection, proto::FeedUpdate update) {
  Subscriber& subscriber = subscribers_.at(connection);
  std::vector<Access> previous_accesses = std::exchange(subscriber.accesses, {});
  previous_accesses.resize(last_id_ + 1);
  subscriber.accesses.resize(last_id_ + 1);
  const TopicIndex topics(subscriber.topics);
  std::vector<MovementRow> rows;
  for (const auto& [id, object] : objects_) {
    const bool is_held = topics.holders.contains(id) || topics.holders.contains(object.holder);
    if (!is_held && !topics.has_cell_of(object)) continue;
    const Access access = is_held ? Access::holder : Access::cell;
    subscriber.accesses[to_number(id)] = access;
    if (const auto row = rows_.find(id); row != rows_.end()) rows.push_back(row->second);
    if (previous_accesses[to_number(id)] != access || edited_ids_.contains(id)) {
      *update.add_upserts() = to_proto(object);
    }
  }
  for (std::uint64_t id = 1; id <= last_id_; ++id) {
    if (previous_accesses[id] != Access::none && subscriber.accesses[id] == Access::none) {
      update.add_removals(id);
    }
  }
  if (!rows.empty()) update.add_slices(encode_feed_rows(rows));
  update.set_index(slot_ + extra_index_);
  update.set_request(subscriber.request);
  proto::FromReplica message;
  *message.mutable_feed_update() = std::move(update);
  environment_.send(connection, message.SerializeAsString());
}

}  // namespace nimbara
