// Measures what records cost a replica: text messages of 3 to 12 words between 20,000 phones, with
// an index by recipient and time, and a second one that is added afterwards.
// Usage: record_benchmark RECORD_COUNT EMPTY_DIRECTORY
#include <fmt/core.h>
#include <google/protobuf/text_format.h>

#include <fstream>
#include <random>

#include "bench/micro/owned_world.h"
#include "log/queries/index_filler.h"
#include "log/queries/shard_reader.h"
#include "log_store/checkpointer.h"
#include "log_store/replica_storage.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"
#include "tests/support/world_definition.h"

namespace nimbara {
namespace {

constexpr std::uint32_t batch_record_count = 100;
constexpr int sample_count = 2'000;
constexpr int phone_count = 20'000;
constexpr int word_count = 5'000;

// `name` is that of a line in /proc/self/status.
double read_memory_mib(const std::string& name) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != name + ":";) {
  }
  double size_kib = 0;
  status >> size_kib;
  return size_kib / 1'024;
}

double measure_ms(const std::function<void()>& run_operation) {
  const Instant start = Instant::clock::now();
  run_operation();
  return to_seconds(Instant::clock::now() - start) * 1e3;
}

void print_percentiles(const char* name, std::vector<double> durations_ms) {
  std::ranges::sort(durations_ms);
  fmt::print("{}: p50 {:.3f} ms, p99 {:.3f} ms, {} samples\n", name,
             durations_ms[durations_ms.size() / 2], durations_ms[durations_ms.size() * 99 / 100],
             durations_ms.size());
}

class RecordBenchmark {
 public:
  RecordBenchmark() {
    google::protobuf::TextFormat::ParseFromString(R"(
      types { name: "text_message" kind: KIND_RECORD version: 1
              fields { name: "recipient" type: TYPE_OBJECT } fields { name: "sender" type: TYPE_OBJECT }
              fields { name: "text" type: TYPE_TEXT } fields { name: "time" type: TYPE_NUMBER }
              indexes { name: "inbox" field_names: ["recipient", "time"] } })",
                                                  &content_);
    for (std::string& word : words_) {
      word.resize(2 + random_() % 7);
      std::ranges::generate(word, [&] { return 'a' + random_() % 26; });
    }
    proto::Record record;
    (*record.mutable_create_world()->mutable_definition() = make_world_definition(1'000))
        .set_content(content_.SerializeAsString());
    authority_ = create_owned_world(record);
    fill_indexes();
  }

  void create_records(std::uint32_t record_count) {
    std::vector<double> durations_ms;
    while (record_count_ < record_count) durations_ms.push_back(create_batch());
    print_percentiles("create 100 records", durations_ms);
  }

  void add_index() {
    proto::IndexDefinition& index = *content_.mutable_types(0)->add_indexes();
    for (const char* name : {"sender", "time"}) index.add_field_names(name);
    proto::Record record;
    proto::WorldDefinition& definition = *record.mutable_change_definition()->mutable_definition() =
        *authority_.get_metadata().definition;
    definition.set_version(1);
    definition.set_content(content_.SerializeAsString());
    apply_record(authority_, record);
    print_percentiles("scan and apply a slice of a new index", fill_indexes());
  }

  void print_sizes() const {
    fmt::print(
        "{} records: {} bytes each, and {} in two indexes; {:.0f} MiB resident\n", record_count_,
        authority_.get_store().get_dormant_table().get_byte_count() / record_count_,
        authority_.get_state().indexes.get_byte_count() / record_count_, read_memory_mib("VmRSS"));
  }

  void measure_queries() {
    shard::ShardReader reader(authority_, /*is_unsent=*/[](ObjectId) { return false; });
    proto::IndexQuery query;
    *query.mutable_schema() = make_index_schema(content_.types(0), content_.types(0).indexes(0));
    query.set_start_key(std::string(current_key_prefix));
    query.set_is_descending(true);
    query.set_max_entry_count(20);
    proto::Record barrier;
    barrier.mutable_read_barrier();
    std::vector<double> durations_ms;
    while (durations_ms.size() < sample_count) {
      query.set_end_key(query.start_key());
      append_big_endian(phone_count / 2 + random_() % (phone_count / 2), *query.mutable_end_key());
      durations_ms.push_back(measure_ms([&] {
        const int entry_count = reader.read_page(query, Instant{}).page().entries_size();
        NIMBARA_CHECK(entry_count == 20, "the page has {} entries", entry_count);
        apply_record(authority_, barrier);
      }));
    }
    print_percentiles("page of 20", durations_ms);
  }

  void measure_changes() {
    std::vector<double> durations_ms;
    while (durations_ms.size() < sample_count) {
      const proto::Object changed = draw_record(make_id(1 + random_() % record_count_));
      durations_ms.push_back(measure_ms([&] { change_record(changed); }));
    }
    print_percentiles("wake, change and pack a record", durations_ms);
  }

  void measure_checkpoint(const std::string& directory_name) {
    storage::PosixFileSystem file_system;
    const storage::DataDirectory directory(file_system, {directory_name});
    const LogIndex index = authority_.get_metadata().index;
    AuthoritySnapshot snapshot;
    fmt::print("checkpoint pause: {:.3f} ms\n",
               measure_ms([&] { snapshot = authority_.take_snapshot(); }));
    // The snapshot shares each part of the pages' directory until that part's first change.
    double creation_ms = 0;
    for (int count = 0; count < 10; ++count) creation_ms += create_batch();
    fmt::print("creation of 1,000 records after it: {:.1f} ms\n", creation_ms);
    fmt::print("checkpoint write: {:.0f} ms\n", measure_ms([&] {
                 store_checkpoint(directory, {.index = index},
                                  serialize_state(std::move(snapshot)));
               }));
    authority_ = Authority();
    const storage::Path path = storage::make_numbered_path(directory_name, to_number(index),
                                                           storage::checkpoint_extension);
    const double load_duration_ms = measure_ms([&] {
      const proto::ShardState state = parse_shard_state(
          storage::decode_checkpoint(storage::read_file(file_system, path), "checkpoint").state,
          index);
      authority_ = Authority(state);
    });
    fmt::print("checkpoint of {} MiB: read and load {:.0f} ms; peak of {:.0f} MiB resident\n",
               std::filesystem::file_size(path) >> 20U, load_duration_ms, read_memory_mib("VmHWM"));
    std::filesystem::remove(path);
  }

 private:
  static ObjectId make_id(std::uint32_t counter) {
    return make_object_id({}, SessionId{owner_session}, counter);
  }

  // Returns the duration of the apply.
  double create_batch() {
    proto::Record creation = make_batch();
    auto& transaction = *creation.mutable_session_record()->mutable_batch()->add_transactions();
    std::vector<ObjectId> ids;
    while (ids.size() < batch_record_count) {
      *transaction.add_operations()->mutable_create()->mutable_object() =
          draw_record(ids.emplace_back(make_id(++record_count_)));
    }
    return measure_ms([&] {
      apply_record(authority_, creation);
      make_dormant(ids);
    });
  }

  // The probability of an index is inversely proportional to it.
  std::size_t draw_skewed_index(std::size_t count) {
    return static_cast<std::size_t>(std::pow(count, std::uniform_real_distribution()(random_))) - 1;
  }

  proto::Object draw_record(ObjectId id) {
    proto::ServerState state;
    for (const auto& field : content_.types(0).fields()) state.add_fields()->set_name(field.name());
    state.mutable_fields(0)->mutable_value()->set_object(1 + draw_skewed_index(phone_count));
    state.mutable_fields(1)->mutable_value()->set_object(1 + random_() % phone_count);
    for (std::size_t count = 3 + random_() % 10; count > 0; --count) {
      *state.mutable_fields(2)->mutable_value()->mutable_text() +=
          words_[draw_skewed_index(word_count)] + ' ';
    }
    time_s_ += std::uniform_real_distribution()(random_);
    state.mutable_fields(3)->mutable_value()->set_number(time_s_);
    proto::PublicState public_state;
    public_state.set_type_name(content_.types(0).name());
    proto::Object record;
    record.set_id(to_number(id));
    record.mutable_data()->set_kind(proto::KIND_RECORD);
    record.mutable_data()->set_state_version(1);
    record.mutable_data()->set_public_state(public_state.SerializeAsString());
    record.mutable_data()->set_server_state(state.SerializeAsString());
    return record;
  }

  [[nodiscard]] proto::Record make_session_record() const {
    proto::Record record;
    record.mutable_session_record()->set_session(owner_session);
    record.mutable_session_record()->set_sequence(
        authority_.find_open_session(SessionId{owner_session})->last_sequence() + 1);
    return record;
  }

  [[nodiscard]] proto::Record make_batch() const {
    proto::Record record = make_session_record();
    proto::BatchHeader& header =
        *record.mutable_session_record()->mutable_batch()->mutable_header();
    header.set_partition(1);
    header.set_tick(to_number(authority_.get_metadata().index));
    return record;
  }

  void write_fence(ObjectId id, proto::Fence& fence) const {
    fence.set_object(to_number(id));
    fence.set_epoch(to_number(authority_.get_store().get(id).epoch));
  }

  void make_dormant(std::span<const ObjectId> ids) {
    proto::Record record = make_session_record();
    proto::Handoff& handoff = *record.mutable_session_record()->mutable_handoff();
    for (const ObjectId id : ids) write_fence(id, *handoff.add_groups()->add_members());
    apply_record(authority_, record);
  }

  void change_record(const proto::Object& changed) {
    const ObjectId id{changed.id()};
    proto::Record record;
    record.mutable_wake()->set_object(changed.id());
    apply_record(authority_, record);
    record = make_batch();
    proto::Batch& batch = *record.mutable_session_record()->mutable_batch();
    write_fence(id, *batch.add_fences());
    proto::Operation::Update& update =
        *batch.add_transactions()->add_operations()->mutable_update();
    update.set_object(changed.id());
    update.set_server_state(changed.data().server_state());
    apply_record(authority_, record);
    make_dormant({&id, 1});
  }

  // Returns the duration of each slice.
  std::vector<double> fill_indexes() {
    shard::IndexScan scan(authority_.get_state());
    std::vector<double> durations_ms;
    for (proto::Record record; !record.fill_indexes().is_last();) {
      durations_ms.push_back(measure_ms([&] {
        *record.mutable_fill_indexes() = scan.examine_slice();
        apply_record(authority_, record);
      }));
    }
    return durations_ms;
  }

  std::mt19937_64 random_{1};
  std::vector<std::string> words_{word_count};
  double time_s_ = 1.8e9;
  proto::Content content_;
  Authority authority_;
  std::uint32_t record_count_ = 0;
};

}  // namespace
}  // namespace nimbara

int main(int argument_count, char** arguments) {
  try {
    if (argument_count != 3)
      throw std::runtime_error("usage: record_benchmark RECORD_COUNT EMPTY_DIRECTORY");
    nimbara::RecordBenchmark benchmark;
    benchmark.create_records(std::stoul(arguments[1]));
    benchmark.add_index();
    benchmark.print_sizes();
    benchmark.measure_queries();
    benchmark.measure_changes();
    benchmark.measure_checkpoint(arguments[2]);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
