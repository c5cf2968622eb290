#include "tools/harness/offline_records.h"

#include <fmt/core.h>

#include <future>
#include <random>

#include "log_store/checkpointer.h"
#include "log_store/replica_storage.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"
#include "tools/harness/interruption.h"

namespace nimbara::bench {
namespace {

using Field = proto::FieldDefinition;

constexpr std::uint64_t integer_value_count = 10'000;
constexpr std::size_t batch_record_count = 1'000;

proto::TypeDefinition find_record_type(const proto::WorldDefinition& definition) {
  proto::Content content;
  content.ParseFromString(definition.content());
  const auto type =
      std::ranges::find(content.types(), proto::KIND_RECORD, &proto::TypeDefinition::kind);
  if (type == content.types().end())
    throw std::runtime_error("offline.record_count needs a world_directory with a record type");
  return *type;
}

// No run reaches the session of its id. Each record has the same values in every call.
Object make_record(const proto::TypeDefinition& type, std::size_t index) {
  std::minstd_rand random(index * 0x9E37'79B9'7F4A'7C15 >> 33U);
  const auto draw_integer = [&] {
    return static_cast<std::int64_t>(1 + random() % integer_value_count);
  };
  proto::ServerState state;
  state.set_type_revision(type.revision());
  for (const Field& field : type.fields()) {
    proto::Value value;
    if (field.type() == Field::TYPE_INTEGER) {
      value.set_integer(draw_integer());
    } else if (field.type() == Field::TYPE_NUMBER) {
      value.set_number(1.8e9 + static_cast<double>(index) / 7);
    } else if (field.type() == Field::TYPE_TEXT) {
      const std::int64_t door = draw_integer();
      value.set_text(fmt::format("Meet me at door {} with ${}", door, draw_integer()));
    } else {
      continue;
    }
    proto::Field& saved = *state.add_fields();
    saved.set_name(field.name());
    *saved.mutable_value() = std::move(value);
  }
  proto::PublicState public_state;
  public_state.set_type_name(type.name());
  auto data = std::make_shared<proto::ObjectData>();
  data->set_kind(proto::KIND_RECORD);
  data->set_state_version(type.version());
  data->set_public_state(public_state.SerializeAsString());
  data->set_server_state(state.SerializeAsString());
  const auto session = static_cast<std::uint32_t>(max_session_number - index / max_object_counter);
  return {.id = make_object_id({}, SessionId{session}, index % max_object_counter + 1),
          .epoch = Epoch{2},
          .data = std::move(data)};
}

void fill_pages(const proto::TypeDefinition& type, std::size_t record_count, PagedState& pages) {
  auto indexing = std::async(std::launch::async, [&] {
    for (std::size_t index = 0; index < record_count; ++index) {
      if (index % batch_record_count == 0) throw_if_interrupted();
      const Object record = make_record(type, index);
      pages.indexes.update_keys(nullptr, &record);
    }
    pages.indexes.mark_complete();
  });
  for (std::size_t index = 0; index < record_count; ++index) {
    pages.records.put_record(make_record(type, index));
    if (index % batch_record_count != 0) continue;
    pages.records.get_pages().compress_pages();
    throw_if_interrupted();
  }
  pages.records.get_pages().compress_pages();
  indexing.get();
}

std::size_t count_entries(const google::protobuf::RepeatedPtrField<std::string>& pages) {
  std::size_t entry_count = 0;
  for (const std::string& page : pages) entry_count += MapPage::decode_page(page).get_entry_count();
  return entry_count;
}

// Returns whether the checkpoint had `record_count` records, and as many entries in each index.
bool remove_pages(const std::filesystem::path& path, std::size_t record_count) {
  storage::PosixFileSystem file_system;
  const std::string bytes = storage::read_file(file_system, path);
  storage::CheckpointView checkpoint = storage::decode_checkpoint(bytes, path.native());
  if (checkpoint.position.index == LogIndex{}) return true;
  proto::ShardState state = parse_shard_state(checkpoint.state, checkpoint.position.index);
  std::map<std::string, std::size_t> entry_counts{{"", count_entries(state.record_pages())}};
  for (const proto::IndexPart& part : state.index_parts())
    entry_counts[part.schema()] += count_entries(part.pages());
  state.clear_record_pages();
  state.clear_index_parts();
  const std::string remaining_state = state.SerializeAsString();
  checkpoint.state = remaining_state;
  storage::DataDirectory(file_system, {path.parent_path()}).write_checkpoint(checkpoint);
  return std::ranges::all_of(entry_counts,
                             [&](const auto& entry) { return entry.second == record_count; });
}

}  // namespace

void add_offline_records(const ClusterDirectory& directory, std::size_t record_count) {
  storage::PosixFileSystem file_system;
  const auto open_replica = [&](std::size_t index) {
    return storage::DataDirectory(file_system, {directory.get_data_directory(index)});
  };
  RecoveredReplica replica = recover_replica(open_replica(0));
  const raft::Entry& creation = replica.raft_state.entries.at(0);
  replica.authority.apply(creation.index, parse_record(*creation.payload));
  AuthoritySnapshot snapshot = replica.authority.take_snapshot();
  fill_pages(find_record_type(*snapshot.metadata.definition), record_count, snapshot.pages);
  const std::string state = serialize_state(std::move(snapshot));
  const raft::Membership& membership = replica.raft_state.base.membership;
  std::vector<std::future<void>> writes;
  writes.reserve(membership.size());
  for (std::size_t index = 0; index < membership.size(); ++index) {
    writes.push_back(std::async(std::launch::async, [&, index] {
      store_checkpoint(open_replica(index), {creation.index, creation.term, membership}, state);
    }));
  }
  for (std::future<void>& write : writes) write.get();
}

std::vector<std::string> remove_offline_records(const ClusterDirectory& directory,
                                                std::size_t record_count) {
  constexpr std::size_t max_thread_count = 4;
  std::vector<std::filesystem::path> paths;
  const std::size_t replica_count = directory.load_deployment().replica_addresses.size();
  for (std::size_t index = 0; index < replica_count; ++index) {
    for (const auto& root :
         {directory.get_data_directory(index), directory.get_archive_directory(index)}) {
      if (!std::filesystem::exists(root)) continue;
      for (const auto& entry : std::filesystem::recursive_directory_iterator(root)) {
        if (entry.path().extension() == storage::checkpoint_extension)
          paths.push_back(entry.path());
      }
    }
  }
  std::vector<std::future<bool>> results;
  results.reserve(paths.size());
  for (const std::filesystem::path& path : paths) {
    if (results.size() >= max_thread_count) results[results.size() - max_thread_count].wait();
    results.push_back(std::async(std::launch::async, remove_pages, path, record_count));
  }
  std::vector<std::string> errors;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (results[index].get()) continue;
    errors.push_back(fmt::format("{} does not have {} records and entries of each index",
                                 paths[index].string(), record_count));
  }
  return errors;
}

}  // namespace nimbara::bench
