// Log records, movement slices, and both directions of the peer protocol.
#include "authority/state/log_lineage.h"
#include "log/replica/shard_service.h"
#include "log_client/log_link.h"
#include "log_store/replica_storage.h"
#include "operations/history/service/entry_extractor.h"
#include "protocol/codec/rules_version.h"
#include "protocol/codec/step_encoder.h"
#include "protocol/shard.pb.h"
#include "tests/fuzz/targets/support.h"
#include "tests/support/all_objects.h"
#include "tests/support/feed_rows.h"
#include "tests/unit/authority/transfer_fixture.h"

namespace nimbara::fuzz {
namespace {

// Sets a session record's sequence to the expected one, so that steps can be reordered.
constexpr std::uint8_t next_sequence_bit = 0x04;
// Records: in the first step, starts before create_world. Peers: starts a new term first.
constexpr std::uint8_t restart_bit = 0x08;

std::string make_hello_text() {
  return "hello { protocol_version: " + std::to_string(peer_protocol_version) + " }";
}

class ExampleWorld final : public AuthorityTest {
 public:
  ExampleWorld() {
    apply_batch(
        3, {fmt::format("send_message {{ id: {} sender: 5 target: 1 amount: 2 }}", make_id(3, 1))});
  }

  [[nodiscard]] proto::ShardState get_state() const { return authority.take_snapshot().to_proto(); }

  // Each is valid as the next record of session 2.
  std::vector<proto::Record> make_session_records() {
    std::vector<proto::Record> records{
        make_batch(2, {fmt::format("create {{ object {{ id: {} holder: 2 }} }}", make_id(2, 1)),
                       "delete_object { object: 12 }", "mint { object: 2 balance: 3 }",
                       "update { object: 2 layers: 3 public_state: 'a' pose { heading: 1 } }"}),
        make_batch(2, {"transfer { source: 1 destination: 2 balance: 5 }",
                       "move_item { item: 11 source: 1 destination: 2 }",
                       "link { first: 1 second: 2 }", "unlink { first: 3 second: 4 }"}),
        make_batch(2, {fmt::format("send_message {{ id: {} sender: 1 target: 6 items: 11 }}",
                                   make_id(2, 2)),
                       fmt::format("consume_message {{ id: {} }}", make_id(3, 1)),
                       "change_login { character: 1 nonce: 4 }",
                       "record_result { character: 1 result { sequence: 1 } }"}),
        make_session_record(2,
                            "handoff { groups { destination: 2 members { object: 1 epoch: 2 } } }"),
        make_batch(2, {})};
    add_slice(records.back(), -1, {{ObjectId{1}, Epoch{2}, {500, 0, 0}, 7, 1}});
    return records;
  }

  static std::string make_takeover() {
    return "takeover { session: 2 " + make_single_map(2, 3, 3) + " }";
  }

 private:
  void TestBody() override {}
};

void set_next_sequence(const Authority& authority, proto::SessionRecord& record) {
  if (const proto::Session* session = authority.find_open_session(SessionId{record.session()})) {
    record.set_sequence(session->last_sequence() + 1);
  }
}

// Returns the part of the state that a rejection must not change.
std::string serialize_protected_state(proto::ShardState state, SessionId closed_session) {
  state.clear_index();
  state.clear_world_time_us();
  // A rollback appends the messages that it restores to their queues.
  std::ranges::sort(*state.mutable_messages(), {}, &proto::Message::id);
  for (proto::Session& session : *state.mutable_sessions()) {
    if (SessionId{session.id()} == closed_session) session.set_is_closed(true);
  }
  return state.SerializeAsString();
}

void check_groups(const ObjectStore& store) {
  for (const Object& object : collect_all_objects(store)) {
    if (object.id == ObjectId{}) continue;
    const Object& root = store.get_root(object);
    for (const ObjectId member : store.collect_group(root)) {
      NIMBARA_CHECK(store.get(member).session == root.session &&
                        store.get(member).partition == root.partition,
                    "the group of object {} has two owners", to_number(root.id));
    }
  }
}

// Applies the record as the history service does.
void apply_and_extract(Authority& authority, LogIndex index, const proto::Record& record) {
  history::EntryExtractor extractor;
  authority.set_operation_observer(extractor.make_observer(record.session_record().batch()));
  if (authority.apply(index, record).verdict == proto::VERDICT_ACCEPTED) {
    std::ignore = extractor.take_entries(record.session_record().batch(), authority.get_store());
  }
  authority.set_operation_observer({});
}

// Also applies the record to a replica that was restored from a checkpoint just before it.
bool apply_and_check(Authority& authority, const proto::Record& record) {
  const proto::ShardState before = authority.take_snapshot().to_proto();
  const LogIndex index = get_successor(authority.get_metadata().index);
  const ApplyResult result = authority.apply(index, record);
  const proto::ShardState after = authority.take_snapshot().to_proto();
  Authority restored(before);
  apply_and_extract(restored, index, record);
  NIMBARA_CHECK(
      restored.take_snapshot().to_proto().SerializeAsString() == after.SerializeAsString(),
      "a restored replica diverges at {}", record.ShortDebugString());
  check_groups(authority.get_store());
  if (result.verdict == proto::VERDICT_ACCEPTED) return true;
  // Like the index, the start of a leadership describes the log, whatever the record's verdict.
  proto::ShardState expected = before;
  if (record.is_leader_start()) {
    auto& starts = *expected.mutable_leader_starts();
    *starts.Add() = *after.leader_starts().rbegin();
    if (std::cmp_greater(starts.size(), max_leader_start_count)) starts.erase(starts.begin());
  }
  if (after.has_lineage())
    extend_lineage(index, record, Rules{after.rules_version()}, *expected.mutable_lineage());
  // So do the leader's observations.
  if (!record.observations().empty()) {
    Authority observer(before);
    proto::Record barrier;
    barrier.mutable_read_barrier();
    *barrier.mutable_observations() = record.observations();
    std::ignore = observer.apply(index, barrier);
    *expected.mutable_shard_sequences() = observer.take_snapshot().to_proto().shard_sequences();
  }
  NIMBARA_CHECK(serialize_protected_state(expected, result.closed_session) ==
                    serialize_protected_state(after, SessionId{}),
                "the rejection '{}' changed the state", result.rejection_detail);
  return false;
}

bool apply_records(Authority authority, const Input& input) {
  bool is_accepted = true;
  for (const Step& step : input) {
    proto::Record record = parse_record(step.payload);
    // Newer rules stop a replica by design.
    if (record.activate_rules().version() > newest_rules_version) return false;
    if (record.has_session_record() && (step.control & next_sequence_bit) != 0) {
      set_next_sequence(authority, *record.mutable_session_record());
    }
    is_accepted &= apply_and_check(authority, record);
  }
  return is_accepted;
}

// Shard 0 of two seals a group and forwards a message, and imports one of each.
Input make_district_records() {
  const auto make_record = make_step<proto::Record>;
  const std::string all_y = "min_y: -2147483648 max_y: 2147483647";
  return {make_record(restart_bit, fmt::format(R"(create_world {{
            definition {{ tick_hz: 20 new_character {{}} spawn_points {{}}
              districts {{ shard: 0 area {{ {0} min_x: -2147483648 max_x: 1000 }} }}
              districts {{ shard: 1 area {{ {0} min_x: 1000 max_x: 2147483647 }} }} }}
            objects {{ id: 1 pose {{ position {{ x: 2000 }} }} data {{ unique_key: "a" }} }}
            objects {{ id: 2 holder: 1 }} objects {{ id: 3 }} objects {{ id: 4 holder: 3 }}
            objects {{ id: 5 pose {{ position {{ x: 3000 }} }} }} }})",
                                               all_y)),
          make_record(0, "activate_rules { version: 2 }"),
          make_record(0, "wake { object: 1 }"),
          make_record(0, "release_entries { destination_shard: 1 groups { object: 1 epoch: 9 } }"),
          make_record(0, R"(import_entries { source_shard: 1
            groups { objects { id: 8 epoch: 5 layers: 1 pose {} } objects { id: 9 holder: 8 } }
            messages { sequence: 1 message { id: 7 sender: 8 target: 1 amount: 2 } } })"),
          make_record(0, "move_cursor { reader: 'a' index: 1 }"),
          make_record(0, "revoke_credential { name: 'a' }")};
}

bool run_records(const Input& input) {
  const bool is_empty = !input.empty() && (input.front().control & restart_bit) != 0;
  return apply_records(is_empty ? Authority() : Authority(get_example_state()), input);
}

// Shard 0 of three, with a tombstone of root 2 and with root 1 in its outbox. `import` brings root
// 2 back from shard 1.
struct ExampleDistrict {
  ExampleDistrict() {
    TestCity city;
    city.move_group(2, 0, 1);
    city.shards[0].seal_group(1, 1);
    city.shards[1].seal_group(2, 0);
    state = city.shards[0].authority.take_snapshot().to_proto();
    import = city.shards[1].make_import(0);
    import.mutable_import_entries()->MergeFrom(parse_text<proto::Import>(R"(
        messages { sequence: 1 message { id: 70 sender: 71 target: 1 amount: 2 items { id: 72 } } }
        messages { sequence: 2 deleted_key_owner: 73 })"));
  }

  proto::ShardState state;
  proto::Record import;
};

const ExampleDistrict& get_example_district() {
  static const ExampleDistrict district;
  return district;
}

bool run_district_records(const Input& input) {
  return apply_records(Authority(get_example_district().state), input);
}

std::vector<Input> make_district_record_seeds() {
  const auto make_record = make_step<proto::Record>;
  const ExampleDistrict& district = get_example_district();
  const std::string change = fmt::format(
      "change_definition {{ definition {{ {} version: 1 }} new_objects {{ id: 1 layers: 1 pose "
      "{{}} "
      "data {{ unique_key: 'a' }} }} new_objects {{ id: 2 holder: 1 }} }}",
      district.state.definition().ShortDebugString());
  return {
      {{0, district.import.SerializeAsString()}, {0, district.import.SerializeAsString()}},
      {make_record(0, "release_entries { destination_shard: 1 groups { object: 1 epoch: 3 } }"),
       make_record(0, "wake { object: 5 }"), make_record(0, "claim_key { key: 'b' object: 80 }")},
      {make_record(0, change)}};
}

std::vector<Input> make_record_seeds() {
  const auto make_record = make_step<proto::Record>;
  std::vector<Input> seeds{
      make_district_records(),
      {make_record(0, "open_session { nonce: 9 }"), make_record(0, "wake { object: 6 }"),
       make_record(0, "claim_key { key: 'a' }"), make_record(0, "activate_rules { version: 1 }"),
       make_record(0, ExampleWorld::make_takeover())},
      {make_record(restart_bit, R"(create_world {
         definition { tick_hz: 20 new_character {} spawn_points {} }
         objects { id: 1 layers: 1 pose {} data { links: 2 unique_key: "a" } }
         objects { id: 2 layers: 1 pose {} data { links: 1 } } objects { id: 3 holder: 1 } })"),
       make_record(0, "claim_key { key: 'b' }")}};
  for (const proto::Record& record : ExampleWorld().make_session_records()) {
    seeds.push_back({{next_sequence_bit, record.SerializeAsString()}});
  }
  return seeds;
}

// A leader that commits each proposal at once. The two lowest bits of `control` select the peer.
class LeaderHarness final : private RecordLog {
 public:
  enum Peer : std::uint8_t { west_node, east_node, gateway, administrator, peer_count };

  // With `common_role`, every peer has that role.
  explicit LeaderHarness(Authority& authority, std::optional<Role> common_role = std::nullopt)
      : common_role_(common_role),
        authority_(authority),
        service_(environment_, authority, *this, {}) {
    start_term();
  }

  // Returns whether the peer's connection is still open.
  bool run_step(const Step& step) {
    if ((step.control & restart_bit) != 0) start_term();
    const std::size_t peer = step.control % peer_count;
    ConnectionId& connection = connections_[peer];
    if (connection == ConnectionId{} || environment_.closed_connections.contains(connection)) {
      constexpr std::array roles{Role::simulation, Role::simulation, Role::gateway,
                                 Role::administrator};
      connection = environment_.dial("");
      service_.handle_connect(connection, {common_role_.value_or(roles[peer])});
      poll_service();
    }
    const std::string payload = prepare_payload(step);
    if (!environment_.deliver_to_stage(connection, payload))
      service_.handle_message(connection, payload);
    commit_proposals();
    environment_.now += get_delay(step);
    commit_proposals();
    return !environment_.closed_connections.contains(connection);
  }

 private:
  void propose(std::string record) override { proposals_.push_back(parse_record(record)); }
  [[nodiscard]] bool has_unapplied_proposals() const override { return !proposals_.empty(); }
  void describe_replication(proto::Status& /*status*/) const override {}
  proto::RemoveReplicaReply remove_replica(const std::string& /*address*/) override { return {}; }

  void start_term() {
    term_ = get_successor(term_);
    service_.handle_leadership({term_, /*is_leader=*/true});
    poll_service();
  }

  void poll_service() {
    environment_.run_stages([this] { return service_.poll(); });
  }

  [[nodiscard]] std::string prepare_payload(const Step& step) const {
    proto::ToReplica message;
    if ((step.control & next_sequence_bit) == 0 || !message.ParseFromString(step.payload) ||
        !message.has_session_record()) {
      return step.payload;
    }
    set_next_sequence(authority_, *message.mutable_session_record());
    return message.SerializeAsString();
  }

  void commit_proposals() {
    poll_service();
    for (const proto::Record& record : std::exchange(proposals_, {})) {
      const LogIndex index = get_successor(authority_.get_metadata().index);
      service_.handle_applied(index, record, authority_.apply(index, record));
    }
  }

  NullEnvironment environment_;
  std::optional<Role> common_role_;
  Authority& authority_;
  ShardService service_;
  Term term_{};
  std::array<ConnectionId, peer_count> connections_{};
  std::vector<proto::Record> proposals_;
};

Input make_example_requests() {
  using enum LeaderHarness::Peer;
  const auto make_request = make_step<proto::ToReplica>;
  Input input;
  for (const auto peer : {west_node, east_node, gateway, administrator}) {
    input.push_back(make_request(peer, make_hello_text()));
  }
  input.insert(
      input.end(),
      {make_request(west_node, "attach { session: 2 }"),
       make_request(east_node, "attach { session: 3 }"),
       make_request(west_node, "heartbeat { loads { partition: 1 step_cost_us: 90000 } }"),
       make_request(gateway,
                    "subscribe { request: 1 is_reset: true added { holder: 1 }"
                    "added { cell { layer: LAYER_FINE x: -1 } } }"),
       make_request(gateway, "account_request { account: 'a' }"),
       make_request(gateway, "inputs { inputs { character: 6 login { nonce: 1 } } }"),
       make_request(gateway, R"(inputs { send_time_ns: 1 moves: '\1\6\1\1\0\2\0\0' })"),
       make_request(east_node, "target_request { actor: 5 target: 2 needs_colocation: true }"),
       make_request(gateway, "holder_search { holders { object: 1 epoch: 1 } }"),
       make_request(administrator, "status_request { includes_objects: true }"),
       make_request(administrator | short_delay_bits, "remove_replica { address: 'a:1' }")});
  return input;
}

bool run_requests(const Input& input) {
  Authority authority(get_example_state());
  LeaderHarness leader(authority);
  bool is_accepted = true;
  for (const Step& step : input) is_accepted &= leader.run_step(step);
  check_groups(authority.get_store());
  return is_accepted;
}

std::vector<Input> make_request_seeds() {
  std::vector<Input> seeds;
  for (const proto::Record& record : ExampleWorld().make_session_records()) {
    proto::ToReplica message;
    *message.mutable_session_record() = record.session_record();
    seeds.push_back(make_example_requests());
    seeds.back().push_back({next_sequence_bit, message.SerializeAsString()});
  }
  return seeds;
}

bool run_shard_messages(const Input& input) {
  Authority authority(get_example_district().state);
  LeaderHarness leader(authority, Role::replica);
  bool is_accepted = true;
  for (std::uint8_t peer = 0; peer < LeaderHarness::peer_count; ++peer) {
    leader.run_step(make_step<proto::ToReplica>(peer, make_hello_text()));
  }
  for (const Step& step : input) {
    proto::ToReplica envelope;
    envelope.set_shard_message(step.payload);
    is_accepted &= leader.run_step(
        {static_cast<std::uint8_t>(step.control & ~restart_bit), envelope.SerializeAsString()});
  }
  check_groups(authority.get_store());
  return is_accepted;
}

std::vector<Input> make_shard_message_seeds() {
  std::vector<Input> seeds;
  for (const std::string& text : std::initializer_list<std::string>{
           get_example_district().import.ShortDebugString(), "ping {} world_time_us: 5000000",
           "target_query { request { target: 3 needs_colocation: true } actor { partition: 1 } }",
           "target_query { request { target: 9 } actor { shard: 1 } recalled_root: 2 }",
           "target_resolution { session: 2 message { handoff_order { object: 3 } } }",
           "target_resolution { session: 2 found_target { object: 9 epoch: 4 } }",
           "holder_search { connection: 1 holders { object: 3 } }",
           "key_request { key: 'a' claim: 80 }", "definition_report { replica_addresses: 'a:1' }",
           "district_report {}", "placement_request {}", "events {}"}) {
    seeds.push_back({make_step<proto::ShardMessage>(short_delay_bits, "source_shard: 1 " + text)});
  }
  return seeds;
}

bool decode_slice(std::string_view bytes) {
  std::vector<MovementRow> rows;
  if (!decode_movement(bytes, rows)) return false;
  std::vector<MovementRow> repeated_rows;
  NIMBARA_CHECK(decode_movement(encode_movement(rows), repeated_rows) && rows == repeated_rows,
                "{} rows change in a round trip", rows.size());
  return true;
}

bool run_slices(const Input& input) {
  return std::ranges::all_of(input, [](const Step& step) { return decode_slice(step.payload); });
}

std::vector<Input> make_slice_seeds() {
  const std::vector<MovementRow> rows{{ObjectId{1}, Epoch{2}, {5, -6, 7}, 8, 9},
                                      {ObjectId{2}, Epoch{2}},
                                      {ObjectId{1ULL << 40U}, Epoch{300}}};
  return {{{0, encode_movement(rows)}}};
}

// Each step is the Batch.movement of one partition's next step, and also a feed update.
bool run_packed_steps(const Input& input) {
  std::shared_ptr<const SliceList> previous;
  FeedSliceReader feed_reader;
  for (const Step& step : input) {
    proto::FeedUpdate update;
    update.add_slices(step.payload);
    if (feed_reader.read_update(update.slices())) {
      for (const FeedSlice& slice : feed_reader.get_slices())
        std::ignore = expand_rows(std::vector<RowKey>(slice.rows.size()), slice.columns);
    }
    proto::Batch batch;
    batch.set_movement(step.payload);
    const std::shared_ptr<const SliceList> slices = SliceList::read_batch(batch, previous.get());
    if (!slices) continue;
    slices->write_expanded_slices(batch);
    for (const proto::MovementSlice& slice : batch.slices())
      NIMBARA_CHECK(decode_slice(slice.rows()), "an accepted slice expands to malformed rows");
    previous = slices;
  }
  return previous != nullptr;
}

std::vector<Input> make_packed_step_seeds() {
  StepEncoder encoder;
  Input input;
  std::vector<MovementRow> rows;
  for (std::uint32_t step = 0; step < 3; ++step) {
    encoder.start_step(proto::BATCH_STEP, step);
    for (std::uint32_t index = step + 1; index < step + 6; ++index)
      encoder.add_row(index, {ObjectId{index}, Epoch{2}}, {});
    rows.push_back({ObjectId{step + 1}, Epoch{2}, {5, -6, 7}, 8, 9, Posture(1, -2, "aim")});
    encoder.set_changes(4, rows.back());
    input.push_back({0, encoder.finish_step()});
  }
  input.push_back({0, encode_feed_rows(rows)});
  return {input};
}

bool run_replies(const Input& input) {
  NullEnvironment environment;
  LogLink link(environment, {"a:1"});
  std::size_t connection_count = 0;
  for (const Step& step : input) {
    std::ignore = link.poll();
    while (connection_count < environment.dialled_connections.size()) {
      link.handle_connect(environment.dialled_connections[connection_count++], {Role::replica});
    }
    const ConnectionId connection = environment.dialled_connections.at(
        connection_count - std::min<std::size_t>(connection_count, 1 + step.control % 4));
    environment.now += get_delay(step);
    if (!link.owns_connection(connection)) continue;
    const auto message = link.handle_message(connection, step.payload);
    if (!message) continue;
    for (const proto::Object& object : message->grant().objects()) std::ignore = from_proto(object);
    std::ignore = FeedSliceReader().read_update(message->feed_update().slices());
  }
  return link.has_leader();
}

std::vector<Input> make_reply_seeds() {
  const auto make_reply = make_step<proto::FromReplica>;
  return {{make_reply(0, "leader_status { term: 1 is_leader: true replica_addresses: 'a:1' }"),
           make_reply(0, "grant { objects { id: 1 pose { heading: 1 } data { links: 2 } } }"),
           make_reply(0, "feed_update { slices: '\\000\\001\\011\\000\\001\\001\\002' }")}};
}

}  // namespace

const proto::ShardState& get_example_state() {
  static const proto::ShardState state = ExampleWorld().get_state();
  return state;
}

proto::ShardState make_district_state() {
  Authority authority;
  for (const Step& step : make_district_records()) {
    authority.apply(get_successor(authority.get_metadata().index), parse_record(step.payload));
  }
  return authority.take_snapshot().to_packed_proto();
}

void serve_example_requests(Authority& authority) {
  static const Input requests = make_example_requests();
  LeaderHarness leader(authority);
  for (const Step& step : requests) leader.run_step(step);
}

std::vector<Target> list_shard_targets() {
  return {{"record", proto::Record::descriptor(), run_records, make_record_seeds},
          {"district_record", proto::Record::descriptor(), run_district_records,
           make_district_record_seeds},
          {"shard_message", proto::ShardMessage::descriptor(), run_shard_messages,
           make_shard_message_seeds},
          {"to_replica", proto::ToReplica::descriptor(), run_requests, make_request_seeds},
          {"from_replica", proto::FromReplica::descriptor(), run_replies, make_reply_seeds},
          {"movement", nullptr, run_slices, make_slice_seeds},
          {"packed_movement", nullptr, run_packed_steps, make_packed_step_seeds}};
}

}  // namespace nimbara::fuzz
