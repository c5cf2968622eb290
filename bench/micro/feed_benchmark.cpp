// Measures the CPU time and the bytes of one replica's feed, per slot and per leader change, with
// 10,000 moving players, 500,000 moving NPCs and 20 gateways. Sockets and TLS are excluded.
#include <fmt/core.h>

#include <ctime>
#include <random>

#include "log/feed/feed_publisher.h"
#include "owned_world.h"
#include "protocol/codec/step_encoder.h"
#include "tests/support/inline_stage_host.h"

namespace nimbara {
namespace {

constexpr std::uint64_t player_count = 10'000;  // They have the lowest ids.
constexpr std::uint64_t plaza_player_count = 2'000;
constexpr std::uint64_t object_count = 510'000;
constexpr std::size_t gateway_count = 20;
constexpr std::int32_t city_width = 12'600 * quanta_per_meter;
constexpr int measured_slot_count = 30;

class CountingEnvironment final : public InlineStageHost {
 public:
  Instant get_time() override { return now; }
  WallTime get_wall_time() override { return {}; }
  std::uint64_t draw_random_number() override { return 0; }
  ConnectionId dial(const std::string& /*address*/) override { return {}; }
  void send(ConnectionId /*connection*/, std::string message) override {
    sent_byte_count += message.size();
  }
  void close(ConnectionId /*connection*/) override { NIMBARA_CHECK(false, "a gateway is refused"); }
  std::size_t get_queued_byte_count(ConnectionId /*connection*/) override { return 0; }
  void run_in_background(WorkQueue /*queue*/, std::function<void()> /*work*/,
                         std::function<void()> /*completion*/) override {}
  void consume_cpu(Duration /*duration*/) override {}

  Instant now;
  std::size_t sent_byte_count = 0;
};

Authority create_city() {
  std::mt19937 random(1);
  proto::Record record;
  record.mutable_create_world()->mutable_definition()->set_tick_hz(20);
  for (std::uint64_t id = 1; id <= object_count; ++id) {
    const std::int32_t width = id <= plaza_player_count ? to_quanta(200) : city_width;
    std::uniform_int_distribution<std::int32_t> coordinate(-width / 2, width / 2);
    proto::Object& object = *record.mutable_create_world()->add_objects();
    object.set_id(id);
    object.set_layers(proto::LAYER_FINE);
    *object.mutable_pose() = to_proto(
        Pose{.position = {coordinate(random), coordinate(random), 0}, .velocity = {200, -200, 0}});
    if (id > player_count) continue;
    object.set_layers(proto::LAYER_FINE | proto::LAYER_COARSE);
    object.mutable_data()->set_unique_key(fmt::format("account:player-{}", id));
    object.mutable_data()->set_public_state(fmt::format("Player {}", id));
    object.mutable_data()->set_balance(10'000);
  }
  return create_owned_world(std::move(record));
}

void add_cells(proto::Layer layer, int shift, Vector3 center, double radius_m,
               std::set<Topic>& topics) {
  const std::int32_t radius = to_quanta(radius_m);
  for (std::int32_t y = (center.y - radius) >> shift; y <= (center.y + radius) >> shift; ++y) {
    for (std::int32_t x = (center.x - radius) >> shift; x <= (center.x + radius) >> shift; ++x) {
      topics.insert({layer, {.x = x, .y = y}});
    }
  }
}

struct ThreadCost {
  void measure_call(const std::function<void()>& call) {
    const std::clock_t start_time = std::clock();
    call();
    const double duration_ms =
        1e3 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
    total_ms += duration_ms;
    longest_call_ms = std::max(longest_call_ms, duration_ms);
  }

  double total_ms = 0;
  double longest_call_ms = 0;
};

class FeedBenchmark {
 public:
  // Each gateway serves a strip of the city, and is the standby for its neighbour's.
  FeedBenchmark() {
    std::ranges::sort(objects_, {}, &Object::id);
    std::vector<Object> players(objects_.begin(), objects_.begin() + player_count);
    std::ranges::sort(players, {}, [](const Object& player) { return player.pose.position.x; });
    for (std::size_t index = 0; const Object& player : players) {
      const std::size_t gateway = index++ * gateway_count / player_count;
      add_cells(proto::LAYER_FINE, fine_cell_shift, player.pose.position, 120, topics_[gateway]);
      add_cells(proto::LAYER_COARSE, coarse_cell_shift, player.pose.position, 330,
                topics_[gateway]);
      topics_[gateway].insert({.holder = player.id});
      topics_[(gateway + 1) % gateway_count].insert({.holder = player.id});
      peers_.add_peer(ConnectionId{gateway + 1}, {Role::gateway});
    }
  }

  void run_benchmark() {
    measure_slots("one slot on a follower");
    feed_.start_serving();
    subscribe_gateways({});
    print_costs("snapshots for all gateways", 1);
    measure_slots("one slot on the leader");

    proto::Subscribe resumption;
    resumption.set_minimum_index(to_number(authority_.get_metadata().index));
    resumption.set_resume_world_time_us(authority_.get_metadata().world_time_us);
    for (const ConnectionId connection : peers_.collect_connections()) {
      feed_.handle_disconnect(connection);
    }
    run_slot();
    apply_cost_ = feed_cost_ = {};
    subscribe_gateways(resumption);
    print_costs("all gateways resume after one slot", 1);
  }

 private:
  void poll_stages() {
    for (Instant deadline = environment_.now; deadline <= environment_.now;) {
      feed_.get_link().flush_messages();
      feed_cost_.measure_call([&] { deadline = environment_.poll_stage("feed"); });
      apply_cost_.measure_call([&] {
        feed_.receive_stage_messages();
        deadline = std::min(deadline, feed_.poll(environment_.now));
      });
    }
  }

  void print_costs(std::string_view label, int repetition_count) {
    fmt::print(
        "{}: apply {:.2f} ms (longest call {:.2f}), feed {:.2f} ms (longest call {:.2f}), {} kB\n",
        label, apply_cost_.total_ms / repetition_count, apply_cost_.longest_call_ms,
        feed_cost_.total_ms / repetition_count, feed_cost_.longest_call_ms,
        std::exchange(environment_.sent_byte_count, 0) / 1'000 / repetition_count);
    apply_cost_ = feed_cost_ = {};
  }

  void measure_slots(std::string_view label) {
    for (int count = 0; count < measured_slot_count; ++count) run_slot();
    print_costs(label, measured_slot_count);
  }

  void subscribe_gateways(const proto::Subscribe& request) {
    for (std::size_t gateway = 0; gateway < gateway_count; ++gateway) {
      proto::Subscribe subscribe = request;
      subscribe.set_is_reset(true);
      for (const Topic& topic : topics_[gateway]) *subscribe.add_added() = to_proto(topic);
      apply_cost_.measure_call([&] {
        feed_.handle_subscribe(ConnectionId{gateway + 1}, Role::gateway, std::move(subscribe));
      });
      if (request.has_resume_world_time_us()) continue;
      for (poll_stages(); feed_.is_sending_large_snapshot(); poll_stages())
        environment_.now += 50ms;
    }
    poll_stages();
  }

  void run_slot() {
    ++tick_;
    encoder_.start_step(proto::BATCH_STEP, sequence_);
    for (std::uint32_t index = 0; Object & object : objects_) {
      encoder_.add_row(index++, {object.id, object.epoch}, object.pose);
      apply_movement({}, Tick{tick_}, object);
    }
    proto::Record record;
    record.set_world_time_us(static_cast<std::int64_t>(tick_) * 50'000);
    record.mutable_session_record()->set_session(owner_session);
    record.mutable_session_record()->set_sequence(++sequence_);
    proto::Batch& batch = *record.mutable_session_record()->mutable_batch();
    batch.mutable_header()->set_partition(1);
    batch.mutable_header()->set_tick(tick_);
    batch.set_movement(encoder_.finish_step());
    const ApplyResult result = apply_record(authority_, record);
    apply_cost_.measure_call([&] { feed_.handle_applied(record, result); });
    poll_stages();
  }

  StepEncoder encoder_;
  CountingEnvironment environment_;
  Authority authority_ = create_city();
  std::vector<Object> objects_ = authority_.take_snapshot().objects;
  std::vector<std::set<Topic>> topics_{gateway_count};
  shard::RecentEvents events_{environment_, authority_};
  shard::PeerTable peers_{environment_, std::size_t{256} << 20U};
  shard::FeedPublisher feed_{environment_, authority_, events_, peers_, std::size_t{8} << 20U};
  std::uint64_t tick_ = 0;
  std::uint64_t sequence_ = 0;
  ThreadCost apply_cost_;
  ThreadCost feed_cost_;
};

}  // namespace
}  // namespace nimbara

int main() { nimbara::FeedBenchmark().run_benchmark(); }
