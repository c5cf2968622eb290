#include "tests/simulator/fault_injector.h"

#include <algorithm>

#include "tests/support/slow_faults.h"

namespace nimbara {
namespace {

constexpr DurationRange normal_disk_delay{200us, 2ms};
constexpr Duration max_failover_duration = 5s;
constexpr std::array replica_stage_names{"relay", "feed"};

void heal_stages(SimulatedHost& host) {
  host.stage_delay = SimulatedHost::normal_stage_delay;
  for (const char* name : replica_stage_names) host.get_stage(name).resume();
}

void set_work_cost(SimulatedHost& host, Duration cost) {
  host.clock_read_duration = host.receive_duration = cost;
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCity& city)
    : city_(city), scheduler_(city.cluster.get_scheduler()) {}

void FaultInjector::inject_fault() {
  city_.view_audit.fault_end_time = Instant::max();
  if (draw_chance(3)) {
    const Replica& replica = draw_replica();
    old_disks_[replica.options.address] = replica.disk->clone();
  }
  if (city_.list_shards().size() > 1 && draw_chance(4)) {
    return draw_chance(3) ? stop_shard() : partition_shards();
  }
  switch (scheduler_.draw_number() % 22) {
    case 0:
    case 1:
      return kill_server();
    case 2:
      return cut_power({&draw_server()});
    case 3:  // One machine with a process of each role, or every machine.
      return cut_power(draw_chance(3) ? list_servers()
                                      : std::vector{draw_replica().host, draw_element(city_.nodes),
                                                    draw_element(city_.gateways)});
    case 4:
    case 5:
      return pause_server();
    case 6:
      return shut_down_server();
    case 7:
    case 8:
      return partition_network();
    case 9:
      return slow_down_server();
    case 10:
      return fail_disk();
    case 11:
    case 12:
      return lose_disk();
    case 13:
      return change_membership();
    case 14:
      description_ += "reset a connection\n";
      return city_.cluster.get_network().reset_random_connection();
    case 15:
    case 16:
      return start_slow_episode();
    case 17:
    case 18:
      return delay_stage();
    case 19:
      return fail_leadership_transfer();
    case 20:
      return limit_leader_cpu();
    default:
      SimulatedHost& host = draw_server();
      describe_fault("step the wall clock of", host);
      return host.step_wall_clock(scheduler_.draw_duration(-1h, 1h));
  }
}

void FaultInjector::heal() {
  city_.view_audit.fault_end_time = scheduler_.get_time() + max_failover_duration;
  heal_network();
  for (SimulatedHost* host : list_servers()) {
    SlowFault{}.apply_to(*host);
    host->background_delay = normal_disk_delay;
    host->resume();
    restart_server(*host);
  }
  for (const Replica& replica : city_.replicas) {
    replica.disk->clear_faults();
    set_work_cost(*replica.host, {});
    heal_stages(*replica.host);
  }
}

void FaultInjector::kill_server() {
  SimulatedHost& host = draw_server();
  describe_fault("kill", host);
  host.kill();
  schedule_restart(host);
}

void FaultInjector::cut_power(const std::vector<SimulatedHost*>& hosts) {
  for (SimulatedHost* host : hosts) {
    describe_fault("cut the power of", *host);
    host->cut_power();
    if (const Replica* replica = find_replica(*host)) {
      replica->disk->lose_power(scheduler_.draw_number());
    }
    schedule_restart(*host);
  }
}

void FaultInjector::pause_server() {
  SimulatedHost& host = draw_server();
  describe_fault("pause", host);
  host.pause();
  schedule_undo([&host] { host.resume(); });
}

// Only a leader's stages have work.
void FaultInjector::delay_stage() {
  const Replica* leader = city_.find_leader(draw_shard());
  SimulatedHost& host = *(leader != nullptr ? *leader : draw_replica()).host;
  if (draw_chance(2)) {
    describe_fault("delay the stages of", host);
    host.stage_delay = {10us, 60ms};
  } else {
    const char* name = draw_element(replica_stage_names);
    describe_fault(fmt::format("pause the {} stage of", name), host);
    host.get_stage(name).pause();
  }
  schedule_undo([&host] { heal_stages(host); });
}

void FaultInjector::shut_down_server() {
  SimulatedHost& host = draw_server();
  describe_fault("shut down", host);
  host.request_shutdown();
  schedule_restart(host);
}

// Cuts one server off from all or some of the others, in one direction or both.
void FaultInjector::partition_network() {
  const SimulatedHost& host = draw_server();
  const bool is_partial = draw_chance(2);
  const std::uint64_t directions = 1 + scheduler_.draw_number() % 3;
  describe_fault(fmt::format("partition (partial {}, directions {})", is_partial, directions),
                 host);
  std::vector<SimulatedHost*> peers = list_servers();
  for (const SimulatedCity::Player& player : city_.players) peers.push_back(player.host);
  for (const SimulatedHost* peer : peers) {
    if (is_partial && draw_chance(2)) continue;
    block_directions(host, *peer, directions);
  }
  schedule_undo([this] { heal_network(); });
}

void FaultInjector::slow_down_server() {
  SimulatedHost& host = draw_server();
  describe_fault("slow down", host);
  (draw_chance(2) ? host.network_delay : host.background_delay) = {1ms, 120ms};
  schedule_undo([&host] {
    SlowFault{}.apply_to(host);
    host.background_delay = normal_disk_delay;
  });
}

// Long enough for the leadership, the partitions or the clients to move away.
void FaultInjector::start_slow_episode() {
  const std::array hosts{draw_replica().host, draw_element(city_.nodes),
                         draw_element(city_.gateways)};
  SimulatedHost& host = *draw_element(hosts);
  const SlowFault& fault = draw_element(slow_faults);
  describe_fault(fmt::format("start {} on", fault.name), host);
  fault.apply_to(host);
  scheduler_.schedule(scheduler_.get_time() + scheduler_.draw_duration(1s, 6s),
                      [&host] { SlowFault{}.apply_to(host); });
}

// The leader's work takes up to several times its CPU time, so requests queue up. If its followers
// are as slow, no transfer ends that.
void FaultInjector::limit_leader_cpu() {
  const ShardId shard = draw_shard();
  Replica* leader = city_.find_leader(shard);
  const Duration cost = scheduler_.draw_duration(200us, 3ms);
  const Instant end_time = scheduler_.get_time() + scheduler_.draw_duration(1s, 6s);
  for (const Replica* replica :
       leader != nullptr && draw_chance(2) ? std::vector{leader} : list_replicas(shard)) {
    describe_fault(fmt::format("limit the CPU ({} us per operation) of", cost / 1us),
                   *replica->host);
    set_work_cost(*replica->host, cost);
    scheduler_.schedule(end_time, [replica] { set_work_cost(*replica->host, {}); });
  }
}

// Stops a replica at one of its next writes, syncs or renames.
void FaultInjector::fail_disk() {
  Replica& replica = draw_replica();
  describe_fault("fail the disk of", *replica.host);
  failing_disks_.insert(replica.options.address);
  const std::uint64_t mutation_count = scheduler_.draw_number() % 60;
  if (draw_chance(3)) {
    replica.disk->fail_after(mutation_count, std::errc::no_space_on_device);
  } else {
    replica.disk->crash_after(mutation_count);
  }
  schedule_undo([this, &replica] {
    if (!replica.host->is_running() && draw_chance(2)) {
      replica.disk->lose_power(scheduler_.draw_number());
    }
    replica.disk->clear_faults();
  });
  schedule_restart(*replica.host);
}

// Replaces a disk by an empty one, an older copy, or one with a flipped bit.
void FaultInjector::lose_disk() {
  Replica& replica = draw_replica();
  if (!city_.are_replicas_healthy(replica.shard)) return;
  replica.host->kill();
  std::unique_ptr<storage::MemoryFileSystem>& old_disk = old_disks_[replica.options.address];
  const std::vector<storage::Path> files = replica.disk->list_all_files();
  if (old_disk) {
    describe_fault("restore an old disk of", *replica.host);
    replica.disk = std::move(old_disk);
  } else if (files.empty() || draw_chance(2)) {
    describe_fault("wipe the disk of", *replica.host);
    replica.disk = std::make_unique<storage::MemoryFileSystem>();
  } else {
    const storage::Path& path = draw_element(files);
    describe_fault("flip a bit in " + path.native() + " of", *replica.host);
    const std::uint64_t byte_count =
        replica.disk->open_file(path, storage::OpenMode::read)->get_size();
    if (byte_count > 0) replica.disk->flip_bit(path, scheduler_.draw_number() % (8 * byte_count));
  }
  schedule_restart(*replica.host);
}

// A removed replica that keeps running stays out until it returns with an empty disk.
void FaultInjector::change_membership() {
  const Replica& replica = draw_replica();
  if (!city_.are_replicas_healthy(replica.shard)) return;
  SimulatedHost& leader_host = *city_.find_leader(replica.shard)->host;
  ReplicaProcess& leader = *leader_host.get_process<ReplicaProcess>();
  if (leader.describe_members().size() > 3) {
    describe_fault("remove", *replica.host);
    leader_host.post([&leader, &replica] {
      static_cast<void>(leader.remove_replica(replica.options.address));  // A refusal is fine.
    });
  } else if (list_replicas(replica.shard).size() < 6) {
    describe_fault("add", *city_.add_replica(replica.shard).host);
  }
}

// The transfer goes to a paused follower and expires. The other followers sync slowly, so the
// leader serves again in the same term while its earlier records are uncommitted.
void FaultInjector::fail_leadership_transfer() {
  const ShardId shard = draw_shard();
  if (!city_.are_replicas_healthy(shard)) return;
  const Replica* leader = city_.find_leader(shard);
  std::vector<Replica*> followers = list_replicas(shard);
  std::erase(followers, leader);
  if (followers.empty()) return;
  describe_fault("fail a leadership transfer of", *leader->host);
  SimulatedHost* successor = draw_element(followers)->host;
  for (const Replica* follower : followers) {
    if (follower->host != successor) follower->host->background_delay = {300ms, 500ms};
  }
  const Instant now = scheduler_.get_time();
  scheduler_.schedule(now + 100ms, [successor] { successor->pause(); });
  scheduler_.schedule(now + 200ms, [leader] {
    if (leader->find_process() == nullptr) return;
    leader->host->post([leader] {
      static_cast<void>(leader->find_process()->remove_replica(leader->options.address));
    });
  });
  scheduler_.schedule(now + scheduler_.draw_duration(1s, 3s), [followers, successor] {
    successor->resume();
    for (const Replica* follower : followers) follower->host->background_delay = normal_disk_delay;
  });
}

void FaultInjector::stop_shard() {
  std::vector<SimulatedHost*> hosts;
  for (const Replica* replica : list_replicas(draw_shard())) hosts.push_back(replica->host);
  if (draw_chance(2)) return cut_power(hosts);
  for (SimulatedHost* host : hosts) {
    describe_fault("pause", *host);
    host->pause();
  }
  schedule_undo([hosts] { std::ranges::for_each(hosts, &SimulatedHost::resume); });
}

// Cuts one shard's replicas off from another's, or from the gateways, in one direction or both.
void FaultInjector::partition_shards() {
  const ShardId shard = draw_shard();
  const ShardId other_shard = draw_shard();
  const std::uint64_t directions = 1 + scheduler_.draw_number() % 3;
  std::vector<SimulatedHost*> peers = city_.gateways;
  if (other_shard != shard) {
    peers.clear();
    for (const Replica* replica : list_replicas(other_shard)) peers.push_back(replica->host);
  }
  describe_fault(fmt::format("partition (directions {}) shard {} from the group of", directions,
                             to_number(shard)),
                 *peers.front());
  for (const Replica* replica : list_replicas(shard)) {
    for (const SimulatedHost* peer : peers) block_directions(*replica->host, *peer, directions);
  }
  schedule_undo([this] { heal_network(); });
}

// Bit 0 of `directions` blocks what `host` sends, and bit 1 what it receives.
void FaultInjector::block_directions(const SimulatedHost& host, const SimulatedHost& peer,
                                     std::uint64_t directions) {
  if ((directions & 1U) != 0) block_direction(host, peer);
  if ((directions & 2U) != 0) block_direction(peer, host);
}

void FaultInjector::block_direction(const SimulatedHost& source, const SimulatedHost& destination) {
  city_.cluster.get_network().block(source, destination);
  const Replica* replica = find_replica(destination);
  if (replica != nullptr && source.get_identity().role == Role::gateway)
    city_.view_audit.unreachable_shards.insert(replica->shard);
}

void FaultInjector::heal_network() {
  city_.cluster.get_network().heal();
  city_.view_audit.unreachable_shards.clear();
}

void FaultInjector::schedule_undo(std::function<void()> undo) {
  const Duration delay = scheduler_.draw_duration(0ms, draw_chance(2) ? 300ms : 3s);
  scheduler_.schedule(scheduler_.get_time() + delay, std::move(undo));
}

// Keeps trying, since a shutdown or a failing disk ends the process at an unknown later time.
void FaultInjector::schedule_restart(SimulatedHost& host) {
  schedule_undo([this, &host] {
    restart_server(host);
    schedule_restart(host);
  });
}

void FaultInjector::restart_server(SimulatedHost& host) {
  if (host.is_running()) return;
  if (!host.get_failure().empty() && !failing_disks_.contains(host.get_address())) {
    violations_.push_back(fmt::format("{} stopped: {}", host.get_address(), host.get_failure()));
  }
  describe_fault("restart", host);
  host.restart();
}

void FaultInjector::describe_fault(std::string_view fault, const SimulatedHost& host) {
  description_ += fmt::format("{:.3f} s: {} {} {}\n", to_seconds(scheduler_.get_elapsed_time()),
                              fault, host.get_address(), host.get_failure());
}

std::vector<SimulatedHost*> FaultInjector::list_servers() const {
  std::vector<SimulatedHost*> servers = city_.nodes;
  servers.insert(servers.end(), city_.gateways.begin(), city_.gateways.end());
  for (const Replica& replica : city_.replicas) servers.push_back(replica.host);
  return servers;
}

SimulatedHost& FaultInjector::draw_server() {
  const std::vector<SimulatedHost*> servers = list_servers();
  return draw_chance(4) ? *draw_replica().host : *draw_element(servers);
}

ShardId FaultInjector::draw_shard() {
  const std::vector<ShardId> shards = city_.list_shards();
  return draw_element(shards);
}

std::vector<SimulatedCity::Replica*> FaultInjector::list_replicas(ShardId shard) const {
  std::vector<Replica*> replicas;
  for (Replica& replica : city_.replicas) {
    if (replica.shard == shard) replicas.push_back(&replica);
  }
  return replicas;
}

// Prefers a leader.
SimulatedCity::Replica& FaultInjector::draw_replica() {
  Replica* leader = city_.find_leader(draw_shard());
  return leader != nullptr && draw_chance(3) ? *leader : draw_element(city_.replicas);
}

SimulatedCity::Replica* FaultInjector::find_replica(const SimulatedHost& host) const {
  const auto replica = std::ranges::find(city_.replicas, &host, &Replica::host);
  return replica == city_.replicas.end() ? nullptr : &*replica;
}

bool FaultInjector::draw_chance(std::uint64_t denominator) {
  return scheduler_.draw_number() % denominator == 0;
}

}  // namespace nimbara
