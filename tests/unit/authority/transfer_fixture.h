// The state machines of three shards, whose districts are x < 0, 0 <= x < 1000 and the rest.
#pragma once

#include <array>

#include "authority/apply/message_router.h"
#include "protocol/codec/districts.h"
#include "tests/support/empty_authority.h"
#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {

// One shard, in which session 2 owns everything as partition 1.
class TestShard {
 public:
  TestShard(std::uint32_t shard, const std::string& objects) : shard_(shard) {
    apply_text(fmt::format(R"(create_world {{ {0} definition {{
      shard: {1} tick_hz: 20 spawn_points {{ position {{ x: 5 }} }}
      districts {{ shard: 0 area {{ {2} min_x: -2147483648 max_x: 0 }} }}
      districts {{ shard: 1 area {{ {2} min_x: 0 max_x: 1000 }} }}
      districts {{ shard: 2 area {{ {2} min_x: 1000 max_x: 2147483647 }} }} }} }})",
                           objects, shard, all_y));
    apply_text("open_session { nonce: 2 }");
    apply_text(fmt::format(R"(takeover {{ session: 1 map {{ version: 1 last_partition_id: 1
      partitions {{ id: 1 session: 2 area {{ {} min_x: -2147483648 max_x: 2147483647 }} }} }} }})",
                           all_y));
  }

  ApplyResult apply_record(const proto::Record& record) {
    ApplyResult result = authority.apply(get_successor(authority.get_metadata().index), record);
    expect_exact_live_objects(authority);
    forward_messages(result.undeliverable_messages);
    return result;
  }
  ApplyResult apply_text(const std::string& text) {
    return apply_record(parse_text<proto::Record>(text));
  }

  ApplyResult seal_group(std::uint64_t root, std::uint32_t destination) {
    proto::Record record = make_session_record();
    proto::Handoff& handoff = *record.mutable_session_record()->mutable_handoff();
    handoff.set_covered_slot(7);
    proto::Handoff::Group& group = *handoff.add_groups();
    group.set_destination_shard(destination);
    for (const ObjectId id : get_store().collect_group(*find_object(root))) {
      set_fence(get_store().get(id), *group.add_members());
    }
    return apply_record(record);
  }

  ApplyResult apply_operation(const std::string& text) {
    static std::uint64_t tick = 0;  // Shared, since objects take their ticks to other shards.
    proto::Record record = make_session_record();
    proto::Batch& batch = *record.mutable_session_record()->mutable_batch();
    batch.mutable_header()->set_partition(1);
    batch.mutable_header()->set_tick(++tick);
    for (const proto::Object& object : get_state().objects()) {
      if (object.session() == 2) set_fence(from_proto(object), *batch.add_fences());
    }
    *batch.add_transactions()->add_operations() = parse_text<proto::Operation>(text);
    return apply_record(record);
  }

  ApplyResult send_message(std::uint64_t sender, std::uint64_t target, const std::string& fields) {
    return apply_operation(
        fmt::format("send_message {{ id: {} sender: {} target: {} {} }}",
                    to_number(make_object_id(ShardId{shard_}, SessionId{2}, ++last_counter_)),
                    sender, target, fields));
  }

  ApplyResult begin_key_claim(std::uint64_t object, const std::string& key) {
    return apply_operation(fmt::format(
        "begin_key_claim {{ object: {} claim {{ id: {} key: '{}' }} }}", object,
        to_number(make_object_id(ShardId{shard_}, SessionId{2}, ++last_counter_)), key));
  }

  // Returns the import of everything that the outbox has for `destination`.
  [[nodiscard]] proto::Record make_import(std::uint32_t destination) {
    proto::Record record;
    proto::Import& import = *record.mutable_import_entries();
    import.set_source_shard(shard_);
    for (const proto::SealedGroup& group : get_state().sealed_groups()) {
      if (group.destination_shard() == destination) *import.add_groups() = group;
    }
    for (const proto::ForwardedMessage& message : state_.forwarded_messages()) {
      if (message.destination_shard() == destination) *import.add_messages() = message;
    }
    return record;
  }

  // Returns the release for the source of `record`, which this shard has applied.
  [[nodiscard]] proto::Record make_release(const proto::Record& record) const {
    const proto::Import& import = record.import_entries();
    proto::Record result;
    proto::Release& release = *result.mutable_release_entries();
    release.set_destination_shard(shard_);
    for (const proto::SealedGroup& group : import.groups()) {
      set_fence(from_proto(group.objects(0)), *release.add_groups());
    }
    release.set_message_sequence(authority.get_metadata().transfers.get_last_imported_sequence(
        ShardId{import.source_shard()}));
    return result;
  }

  // The reference is valid until the next call of any method.
  const proto::ShardState& get_state() { return state_ = authority.take_snapshot().to_proto(); }
  [[nodiscard]] const ObjectStore& get_store() const { return authority.get_store(); }
  [[nodiscard]] const Object* find_object(std::uint64_t id) const {
    return get_store().find(ObjectId{id});
  }

  Authority authority = make_empty_authority();

 private:
  static constexpr const char* all_y = "min_y: -2147483648 max_y: 2147483647";

  // As the leader does, but without a route.
  void forward_messages(std::span<const MessageId> ids) {
    proto::Record record;
    for (const MessageId id : ids) {
      if (!is_undeliverable(authority.get_state(), *get_store().get_messages().at(id)))
        record.mutable_recover_messages()->add_messages(to_number(id));
    }
    if (record.has_recover_messages()) apply_record(record);
  }

  static void set_fence(const Object& object, proto::Fence& fence) {
    fence.set_object(to_number(object.id));
    fence.set_epoch(to_number(object.epoch));
  }

  [[nodiscard]] proto::Record make_session_record() const {
    proto::Record record;
    record.mutable_session_record()->set_session(2);
    record.mutable_session_record()->set_sequence(
        authority.get_metadata().sessions.at(SessionId{2}).last_sequence() + 1);
    return record;
  }

  std::uint32_t shard_;
  std::uint32_t last_counter_ = 0;
  proto::ShardState state_;
};

// Shard 0 starts with 1 (holds 11, which holds 12), 2, the linked 3 and 4, and the dormant 5, which
// lies in district 1. Live roots are at epoch 2.
struct TestCity {
  // Imports and releases everything that `source` has for `destination`.
  ApplyResult deliver_outbox(std::uint32_t source, std::uint32_t destination) {
    const proto::Record import = shards[source].make_import(destination);
    ApplyResult result = shards[destination].apply_record(import);
    shards[source].apply_record(shards[destination].make_release(import));
    return result;
  }
  void drain_outboxes() {
    for (std::uint32_t index = 0; index < 9 * 20; ++index) {
      if (index % 3 != index / 3 % 3) deliver_outbox(index % 3, index / 3 % 3);
    }
  }
  // As if release 0.2.0 had written the states.
  void load_with_rules_version_2() {
    for (TestShard& shard : shards) {
      proto::ShardState state = shard.get_state();
      state.set_rules_version(2);
      shard.authority = Authority(state);
    }
  }
  void activate_newest_rules() {
    for (TestShard& shard : shards) {
      shard.apply_text(fmt::format("activate_rules {{ version: {} }}", newest_rules_version));
    }
  }
  void move_group(std::uint64_t root, std::uint32_t source, std::uint32_t destination) {
    shards[source].seal_group(root, destination);
    deliver_outbox(source, destination);
  }

  std::array<TestShard, 3> shards{TestShard{0, R"(
      objects { id: 1 layers: 1 pose { position { x: -1 } } data { balance: 100 } }
      objects { id: 2 layers: 1 pose { position { x: -2 } } data { unique_key: "plate:2" } }
      objects { id: 3 layers: 1 pose { position { x: -3 } } data { links: 4 } }
      objects { id: 4 layers: 1 pose { position { x: -4 } } data { links: 3 } }
      objects { id: 5 pose { position { x: 5 } } }
      objects { id: 11 holder: 1 data { quantity: 1 unique_key: "phone:11" } }
      objects { id: 12 holder: 11 data { quantity: 1 } })"},
                                  TestShard{1, ""}, TestShard{2, ""}};
};

}  // namespace nimbara
