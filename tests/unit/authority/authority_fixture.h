// A small world with two sessions: session 2 owns x < 0 as partition 1, session 3 the rest as 2.
#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "authority/apply/authority.h"
#include "core/check.h"
#include "tests/support/empty_authority.h"
#include "tests/unit/authority/live_object_index_check.h"

namespace nimbara {

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  NIMBARA_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message), "bad text: {}",
                text);
  return message;
}

class AuthorityTest : public testing::Test {
 protected:
  // West: 1 (holds 11, which holds 12), 2, and the linked 3 and 4. East: 5. Dormant: 6.
  // The link's anchor, 4, is in the west although 3 is in the east.
  AuthorityTest() {
    apply_text(R"(create_world {
      definition { tick_hz: 20 new_character { balance: 50 } spawn_points { position { x: 9 } } }
      objects { id: 1 layers: 3 pose { position { x: -100 } } data { balance: 100 } }
      objects { id: 2 layers: 1 pose { position { x: -200 } } data { unique_key: "plate:2" } }
      objects { id: 3 layers: 1 pose { position { x: 10 } } data { links: 4 } }
      objects { id: 4 layers: 1 pose { position { x: -10 } } data { links: 3 anchor_rank: 5 } }
      objects { id: 5 layers: 1 pose { position { x: 100 } } data { balance: 7 } }
      objects { id: 6 pose { position { x: 100 } } }
      objects { id: 11 holder: 1 data { quantity: 1 } }
      objects { id: 12 holder: 11 data { quantity: 1 } }
    })");
    apply_text("open_session { nonce: 2 }");
    apply_text("open_session { nonce: 3 }");
    apply_text(fmt::format(R"(takeover {{ session: 1 map {{ version: 1 last_partition_id: 2
      partitions {{ id: 1 session: 2 area {{ {0} min_x: -2147483648 max_x: 0 }} }}
      partitions {{ id: 2 session: 3 area {{ {0} min_x: 0 max_x: 2147483647 }} }} }} }})",
                           all_y));
  }

  ApplyResult apply_record(const proto::Record& record) {
    ApplyResult result = authority.apply(get_successor(authority.get_metadata().index), record);
    expect_exact_live_objects(authority);
    return result;
  }
  ApplyResult apply_text(const std::string& text) {
    return apply_record(parse_text<proto::Record>(text));
  }

  void reload_with_rules_version(std::uint32_t version) {
    proto::ShardState state = authority.take_snapshot().to_proto();
    state.set_rules_version(version);
    authority = Authority(state);
  }

  proto::Record make_session_record(std::uint32_t session, const std::string& body) {
    const proto::Session* open = authority.find_open_session(SessionId{session});
    return parse_text<proto::Record>(
        fmt::format("session_record {{ session: {} sequence: {} {} }}", session,
                    open != nullptr ? open->last_sequence() + 1 : 1000, body));
  }

  // Fences every root of the session at its current epoch.
  proto::Record make_batch(std::uint32_t session, const std::vector<std::string>& operations) {
    proto::Record record = make_session_record(
        session,
        fmt::format("batch {{ header {{ partition: {} tick: {} }} }}", session - 1, ++tick));
    proto::Batch& batch = *record.mutable_session_record()->mutable_batch();
    for (const Object& object : authority.get_store().get_elements()) {
      if (object.session != SessionId{session}) continue;
      proto::Fence& fence = *batch.add_fences();
      fence.set_object(to_number(object.id));
      fence.set_epoch(to_number(object.epoch));
    }
    for (const std::string& operation : operations) {
      *batch.add_transactions()->add_operations() = parse_text<proto::Operation>(operation);
    }
    return record;
  }
  ApplyResult apply_batch(std::uint32_t session, const std::vector<std::string>& operations) {
    return apply_record(make_batch(session, operations));
  }

  static void add_slice(proto::Record& record, int cell_x, const std::vector<MovementRow>& rows) {
    proto::MovementSlice& slice = *record.mutable_session_record()->mutable_batch()->add_slices();
    slice.set_cell_x(cell_x);
    slice.set_rows(encode_movement(rows));
  }

  const Object& get_object(std::uint64_t id) { return authority.get_store().get(ObjectId{id}); }

  // The objects and messages, in canonical order.
  std::string describe_world() {
    proto::ShardState state = authority.take_snapshot().to_proto();
    state.clear_index();
    state.clear_sessions();
    return state.DebugString();
  }

  void expect_rejection(const proto::Record& record, proto::Verdict expected_verdict) {
    const std::string world_before = describe_world();
    const ApplyResult result = apply_record(record);
    EXPECT_EQ(result.verdict, expected_verdict) << result.rejection_detail;
    EXPECT_EQ(describe_world(), world_before);
    EXPECT_TRUE(result.changes.empty() && result.granted_roots.empty());
    EXPECT_EQ(authority.find_open_session(SessionId{record.session_record().session()}), nullptr);
  }

  static std::string make_single_map(int version, int partition, int session) {
    return fmt::format(
        "map {{ version: {0} last_partition_id: {1} partitions {{ id: {1} session: {2} "
        "area {{ {3} min_x: -2147483648 max_x: 2147483647 }} }} }}",
        version, partition, session, all_y);
  }

  static std::uint64_t make_id(std::uint32_t session, std::uint32_t counter) {
    return to_number(make_object_id({}, SessionId{session}, counter));
  }

  static constexpr const char* all_y = "min_y: -2147483648 max_y: 2147483647";
  Authority authority = make_empty_authority();
  std::uint64_t tick = 100;
};

}  // namespace nimbara
