// Measures the median CPU time to parse and apply a movement row, in the log and in a mirror:
// 60,000 objects at random positions in a 4 km city, in 8 batches per tick. Between ticks it evicts
// the caches, as the other processes of a machine do.
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "log_client/feed_mirror.h"
#include "owned_world.h"
#include "protocol/codec/step_encoder.h"

namespace nimbara {
namespace {

constexpr std::uint32_t object_count = 60'000;
constexpr std::size_t batch_count = 8;
constexpr std::uint64_t tick_count = 100;
constexpr std::uint32_t mean_leg_step_count = 300;

Authority create_city() {
  std::mt19937 random(1);
  std::uniform_int_distribution<std::int32_t> coordinate(0, to_quanta(4'000));
  std::uniform_int_distribution<std::int32_t> speed(-300, 300);
  proto::Record record;
  record.mutable_create_world()->mutable_definition()->set_tick_hz(20);
  for (std::uint32_t id = 1; id <= object_count; ++id) {
    proto::Object& object = *record.mutable_create_world()->add_objects();
    object.set_id(id);
    object.set_layers(proto::LAYER_FINE);
    const std::int32_t speed_factor = id % 8 == 0 ? 8 : 1;  // A vehicle or a pedestrian.
    *object.mutable_pose() =
        to_proto(Pose{.position = {coordinate(random), coordinate(random), 0},
                      .velocity = {speed(random) * speed_factor, speed(random) * speed_factor, 0}});
  }
  return create_owned_world(std::move(record));
}

std::vector<proto::Record> make_batches(std::vector<Object>& objects, std::uint64_t tick,
                                        bool is_steering, std::span<StepEncoder> encoders) {
  std::mt19937 random(tick);
  std::uniform_int_distribution<std::int32_t> change(-30, 30);
  for (StepEncoder& encoder : encoders)
    encoder.start_step(proto::BATCH_STEP, (tick - 1) * batch_count);
  for (std::uint32_t index = 0; Object & object : objects) {
    MovementRow row{object.id, object.epoch};
    if (is_steering || random() % mean_leg_step_count == 0) {
      row.velocity_change = {change(random), change(random), 0};
      row.heading = static_cast<std::uint16_t>(random());
    }
    const std::int32_t cell_x = get_cell(object.pose, fine_cell_shift).x;
    StepEncoder& encoder = encoders[std::clamp<std::int32_t>(cell_x / 4, 0, batch_count - 1)];
    encoder.add_row(index, {object.id, object.epoch}, object.pose);
    encoder.set_changes(index++, row);
    apply_movement(row, Tick{tick}, object);
  }
  std::vector<proto::Record> records(batch_count);
  for (std::size_t batch_index = 0; batch_index < batch_count; ++batch_index) {
    proto::SessionRecord& record = *records[batch_index].mutable_session_record();
    record.set_session(owner_session);
    record.set_sequence((tick - 1) * batch_count + batch_index + 1);
    proto::BatchHeader& header = *record.mutable_batch()->mutable_header();
    header.set_partition(1);
    header.set_tick(tick);
    // Each batch has its own previous step, as in eight partitions, but needs no handoffs.
    header.set_type(static_cast<proto::BatchType>(batch_index));
    record.mutable_batch()->set_movement(encoders[batch_index].finish_step());
  }
  return records;
}

// Calls `apply_message` for each serialized message. Returns its CPU time per object in ns.
template <typename Message>
double measure_tick(const std::vector<std::string>& messages, std::span<char> eviction_buffer,
                    const std::function<void(const Message&)>& apply_message) {
  for (std::size_t offset = 0; offset < eviction_buffer.size(); offset += 64) {
    ++eviction_buffer[offset];
  }
  const std::clock_t start_time = std::clock();
  for (const std::string& bytes : messages) {
    google::protobuf::Arena arena;
    Message& message = *google::protobuf::Arena::CreateMessage<Message>(&arena);
    NIMBARA_CHECK(message.ParseFromString(bytes), "a message is malformed");
    apply_message(message);
  }
  return 1e9 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC / object_count;
}

class IdleObserver final : public MirrorObserver {
  void handle_movement(std::span<const ObjectIndex> /*indexes*/) override {}
  void handle_upsert(ObjectIndex /*index*/, const Object* /*before*/) override {}
  void handle_removal(ObjectIndex /*index*/) override {}
};

void measure_load(bool is_steering, std::size_t evicted_byte_count) {
  Authority authority = create_city();
  std::vector<Object> objects = authority.take_snapshot().objects;
  IdleObserver observer;
  MirrorStore mirror(observer);
  for (const Object& object : objects) mirror.put_object(to_proto(object));
  std::vector<StepEncoder> encoders(batch_count);
  FeedSliceWriter feed_writer;
  FeedSliceReader feed_reader;
  std::vector<char> eviction_buffer(evicted_byte_count);
  std::vector<double> log_times;
  std::vector<double> mirror_times;
  std::size_t byte_count = 0;
  std::size_t feed_byte_count = 0;
  for (std::uint64_t tick = 1; tick <= tick_count; ++tick) {
    std::vector<std::string> records;
    std::vector<std::string> updates;
    for (proto::Record& record : make_batches(objects, tick, is_steering, encoders)) {
      byte_count += records.emplace_back(record.SerializeAsString()).size();
    }
    std::vector<std::shared_ptr<const SliceList>> slice_lists;
    log_times.push_back(
        measure_tick<proto::Record>(records, eviction_buffer, [&](const auto& record) {
          slice_lists.push_back(apply_record(authority, record).slices);
        }));
    for (const std::shared_ptr<const SliceList>& list : slice_lists) {
      for (const SliceList::Slice& slice : list->get_slices()) feed_writer.add_slice(slice);
      proto::FeedUpdate update;
      update.add_slices(std::string(feed_writer.get_bytes()));
      feed_writer.clear_bytes();
      feed_byte_count += updates.emplace_back(update.SerializeAsString()).size();
    }
    mirror_times.push_back(
        measure_tick<proto::FeedUpdate>(updates, eviction_buffer, [&](const auto& update) {
          NIMBARA_CHECK(feed_reader.read_update(update.slices()), "an update is malformed");
          mirror.apply_update(update, feed_reader.get_slices(), {});
        }));
  }
  for (const Object& object : objects) {
    NIMBARA_CHECK(authority.get_store().get(object.id).pose == object.pose &&
                      mirror.get_store().get(object.id).pose == object.pose,
                  "object {} has a wrong pose", to_number(object.id));
  }
  std::ranges::sort(log_times);
  std::ranges::sort(mirror_times);
  fmt::print(
      "{}, {} caches: log {:.1f} ns, mirror {:.1f} ns, {:.2f} log and {:.2f} feed bytes per row\n",
      is_steering ? "steering" : "straight", evicted_byte_count > 0 ? "cold" : "warm",
      log_times[tick_count / 2], mirror_times[tick_count / 2],
      static_cast<double>(byte_count) / tick_count / object_count,
      static_cast<double>(feed_byte_count) / tick_count / object_count);
}

}  // namespace
}  // namespace nimbara

int main() {
  for (const bool is_steering : {false, true}) {
    for (const std::size_t byte_count : {128 << 20, 0})
      nimbara::measure_load(is_steering, byte_count);
  }
}
