// The recovery of a replica from segments, checkpoints and the identity file. The targets compute
// the checksums, which a fuzzer can't guess, unless raw_bit is set.
#include "log_store/replica_storage.h"
#include "raft/raft.h"
#include "simulator/memory_file_system.h"
#include "storage/files.h"
#include "tests/fuzz/targets/support.h"

namespace nimbara::fuzz {
namespace {

// No frame has this type, so a step uses it to start a segment.
constexpr storage::FrameType segment_start{0};

constexpr std::uint8_t raw_bit = 0x80;
constexpr std::uint64_t replica_id = 7;
constexpr const char* data_directory = "/data";

raft::Membership make_membership() { return {{raft::ReplicaId{replica_id}, "a:1", true}}; }

// A formatted data directory with an empty log.
class ReplicaDisk {
 public:
  ReplicaDisk() {
    file_system_.create_directory(data_directory);
    format_replica(directory_, {1, replica_id}, make_membership(), {});
  }

  void write_file(const storage::Path& path, std::string_view bytes) {
    storage::write_file_atomically(file_system_, path, bytes);
  }
  [[nodiscard]] const storage::DataDirectory& get_directory() const { return directory_; }

  // Returns false if recovery reports an error.
  bool recover() {
    RecoveredReplica replica;
    try {
      replica = recover_replica(directory_);
    } catch (const std::runtime_error&) {
      return false;
    }
    raft::Node node({raft::ReplicaId{replica_id}, "a:1"}, std::move(replica.raft_state), Instant{});
    std::ignore = node.take_effects(Instant{5s});
    if (replica.authority.get_metadata().definition) serve_example_requests(replica.authority);
    return true;
  }

 private:
  storage::MemoryFileSystem file_system_;
  storage::DataDirectory directory_{file_system_, {data_directory}};
};

// Segment steps: the 3 lowest bits are a FrameType, or 0 for the header of the next segment. The
// payload starts with these fields, and the rest is the frame's payload.
struct FrameFields {
  LogIndex index{};
  Term term{};
  std::uint64_t entry_type = 0;
};

Step make_frame_step(storage::FrameType type, FrameFields fields, const std::string& payload = "") {
  Step step{to_number(type)};
  storage::append_integer(step.payload, fields);
  step.payload += payload;
  return step;
}

bool run_segments(const Input& input) {
  std::vector<std::string> segments{storage::encode_segment_header({replica_id, 1})};
  for (const Step& step : input) {
    std::string_view payload = step.payload;
    if ((step.control & raw_bit) != 0 || payload.size() < sizeof(FrameFields)) {
      segments.back() += payload;
      continue;
    }
    const auto fields = storage::take_integer<FrameFields>(payload);
    const storage::FrameType type{static_cast<std::uint8_t>(step.control % 8)};
    if (type == segment_start) {
      segments.push_back(storage::encode_segment_header(
          {replica_id, segments.size() + 1, segments.back().size() + to_number(fields.term),
           fields.index}));
      continue;
    }
    storage::FrameCodec(replica_id, segments.size())
        .append_frame({type, fields.index, fields.term,
                       static_cast<std::uint8_t>(fields.entry_type), payload},
                      0, segments.back());
  }
  ReplicaDisk disk;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    disk.write_file(
        storage::make_numbered_path(data_directory, index + 1, storage::segment_extension),
        segments[index]);
  }
  return disk.recover();
}

std::vector<Input> make_segment_seeds() {
  using enum storage::FrameType;
  std::string term;
  storage::append_integer(term, Term{2});
  return {{make_frame_step(hard_state, {}, term),
           make_frame_step(reset, {}),
           make_frame_step(entry, {LogIndex{1}, Term{1}}, "record"),
           make_frame_step(entry, {LogIndex{2}, Term{1}, to_number(raft::EntryType::membership)},
                           raft::encode_membership(make_membership())),
           make_frame_step(sync_marker, {LogIndex{1}}),
           make_frame_step(segment_start, {LogIndex{2}}),
           make_frame_step(entry, {LogIndex{2}, Term{2}}, "replacement"),
           {raw_bit, "torn"}}};
}

// The payload is the state of a checkpoint, or with raw_bit the body of its envelope.
bool run_checkpoint(const Input& input) {
  if (input.empty()) return false;
  const Step& step = input.front();
  ReplicaDisk disk;
  const LogIndex index{get_example_state().index()};
  if ((step.control & raw_bit) != 0) {
    disk.get_directory().write_checkpoint(index,
                                          storage::encode_envelope("NIMBCHKP", step.payload));
  } else {
    store_checkpoint(disk.get_directory(), {index, Term{1}, make_membership()}, step.payload);
  }
  return disk.recover();
}

std::vector<Input> make_checkpoint_seeds() {
  const std::string state = get_example_state().SerializeAsString();
  const std::string file =
      storage::encode_checkpoint({{LogIndex{get_example_state().index()}, Term{1}},
                                  raft::encode_membership(make_membership()),
                                  state});
  proto::ShardState district_state = make_district_state();
  district_state.set_index(get_example_state().index());
  return {{{0, state}},
          {{0, district_state.SerializeAsString()}},
          {{raw_bit, std::string(storage::decode_envelope("NIMBCHKP", file, ""))}}};
}

// The payload is the body of the identity file's envelope, or with raw_bit the whole file.
bool run_identity(const Input& input) {
  if (input.empty()) return false;
  const Step& step = input.front();
  ReplicaDisk disk;
  disk.write_file(storage::Path(data_directory) / "identity",
                  (step.control & raw_bit) != 0
                      ? step.payload
                      : storage::encode_envelope("NIMBIDEN", step.payload));
  return disk.recover();
}

std::vector<Input> make_identity_seeds() {
  std::string body;
  storage::append_integer(body, storage::Identity{1, replica_id});
  return {{{0, body}}, {{raw_bit, storage::encode_envelope("NIMBIDEN", body)}}};
}

}  // namespace

std::vector<Target> list_storage_targets() {
  return {{"segment", nullptr, run_segments, make_segment_seeds},
          {"checkpoint", proto::ShardState::descriptor(), run_checkpoint, make_checkpoint_seeds},
          {"identity", nullptr, run_identity, make_identity_seeds}};
}

}  // namespace nimbara::fuzz
