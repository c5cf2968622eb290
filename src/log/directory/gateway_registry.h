// The advertised gateways and their areas. It is soft state of the leader of shard 0.
#pragma once

#include <map>

#include "authority/apply/authority.h"
#include "coordinator/move_pacer.h"
#include "log/directory/character_sampler.h"
#include "log/directory/slow_gateways.h"
#include "log/peers/peer_table.h"
#include "protocol/gateway_directory.pb.h"

namespace nimbara::shard {

inline constexpr std::size_t max_gateway_count = 4'096;

using AreaStarts = std::map<std::uint32_t, std::uint64_t>;  // By district.

class GatewayRegistry {
 public:
  GatewayRegistry(const Authority& authority, PeerTable& peers, Instant now);

  // `bytes` is a serialized GatewayReport.
  void handle_report(ConnectionId connection, const std::string& bytes, Instant now);
  [[nodiscard]] Instant poll(Instant now);
  void describe_slow_machines(proto::Status& status) const {
    slow_gateways_.describe_slow_machines(status);
  }

 private:
  struct Gateway {
    ConnectionId connection{};
    Instant report_time;
    proto::GatewayReport report;
    AreaStarts area_starts;  // For each of its districts.
    bool has_directory = false;
  };

  // It gets only the move limits.
  struct UnadvertisedGateway {
    Instant report_time;
    coordinator::GatewayLoad load;
    bool has_limits = false;
  };

  // The areas of a gateway that has left. Its clients stay on their standbys meanwhile, so its
  // restart moves no others.
  struct Vacancy {
    AreaStarts area_starts;
    Instant end_time;
  };

  struct AreaSchedule {
    Instant change_time;       // The earliest time at which an imbalance changes the areas.
    double session_count = 0;  // When change_time was last postponed.
  };

  void record_unadvertised_load(ConnectionId connection, const proto::GatewayReport& report,
                                Instant now);
  [[nodiscard]] bool is_sampling() const;
  // Returns the time of the next call.
  [[nodiscard]] Instant sample_characters(Instant now);
  void remove_gateway(const std::string& address, Instant now);
  void add_vacancy(const std::string& address, AreaStarts area_starts, Instant now);
  void assign_districts();
  // Returns whether `shard` keeps a vacant area. `starts` has the areas of its present gateways.
  [[nodiscard]] bool hold_vacancies(std::uint32_t shard, const std::vector<std::uint64_t>& starts,
                                    Instant now);
  void assign_areas(Instant now);
  [[nodiscard]] std::vector<coordinator::GatewayLoad> collect_loads() const;
  void send_directory(const proto::MoveLimits& limits);

  const Authority& authority_;
  PeerTable& peers_;
  std::map<std::string, Gateway> gateways_;   // By address.
  std::map<std::string, Vacancy> vacancies_;  // By address.
  std::map<ConnectionId, UnadvertisedGateway> unadvertised_gateways_;
  // The two parts of the latest GatewayDirectory, each serialized as one.
  std::string entries_;
  std::string limits_;
  coordinator::MovePacer pacer_;
  Instant plan_time_;
  std::map<std::uint32_t, AreaSchedule> area_schedules_;  // By district.
  CharacterSampler characters_{authority_};
  Instant sample_time_;
  SlowGateways slow_gateways_;
};

}  // namespace nimbara::shard
