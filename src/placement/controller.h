// Places the clients on the gateways; see docs/internals/gateways.md. Every shard's leader has one,
// which evacuates slow gateways. Only that of shard 0 has the table and balances the load.
#pragma once

#include <functional>
#include <optional>

#include "placement/gateway_state.h"
#include "placement/range_table.h"
#include "placement/slow_gateways.h"
#include "protocol/peer.pb.h"

namespace nimbara::placement {

inline constexpr std::size_t max_gateway_count = 4'096;

// What the controller of shard 0 needs of the saved state.
class CityModel {
 public:
  virtual ~CityModel() = default;
  [[nodiscard]] virtual bool has_districts() const = 0;
  // Counts the saved characters, up to a few thousand.
  [[nodiscard]] virtual std::size_t count_characters() = 0;
  // Returns the cost of logging in those characters, or null while they are being read.
  [[nodiscard]] virtual const LoadMap* predict_loads() = 0;
};

class Controller {
 public:
  using Sender = std::function<void(ConnectionId, const proto::PlacementDirective&)>;

  // `city` is null except at shard 0.
  Controller(CityModel* city, Sender send_directive, Instant now);

  void handle_report(ConnectionId connection, proto::PlacementReport report, Instant now);
  // Returns its next deadline.
  [[nodiscard]] Instant poll(Instant now);
  void describe_slow_machines(proto::Status& status) const;

 private:
  void adopt_table(const proto::PlacementTable& table);
  [[nodiscard]] Duration get_silence(const GatewayState& gateway, Instant now) const {
    return now - std::max(gateway.report_time, resume_time_);
  }
  void remove_silent_gateways(Instant now);
  void remove_gateway(const std::string& name, Instant now);
  // Returns false if it needs the prediction first.
  [[nodiscard]] bool divide_city(const std::vector<std::string>& usable_gateways);
  [[nodiscard]] bool are_reports_overdue(Instant now) const;
  [[nodiscard]] bool plan_placement(bool balances_load, Instant now);
  void measure_loads();
  void balance_load(Instant now);
  [[nodiscard]] bool has_range_role(const GatewayState& gateway) const;
  void publish_table();
  void send_directive(GatewayState& gateway, bool is_repeated, Instant now);

  CityModel* city_;
  Sender send_directive_;
  GatewayStates gateways_;
  SlowGateways slow_gateways_;
  LoadMap loads_;
  RangeTable ranges_;
  std::vector<std::string> usable_gateways_;  // The advertised ones, as of the latest plan.
  proto::PlacementTable table_;
  bool has_planned_ = false;
  Instant comparison_time_;
  Instant first_report_time_;  // Since the controller last had no gateway.
  Instant resume_time_;        // The end of the latest pause of the leader.
  Instant balancing_time_;
  Instant steady_time_;     // Until then, logins or a restart may explain an imbalance.
  double steady_load_ = 0;  // The total load when it last changed quickly.
  Instant vacancy_end_time_;
};

}  // namespace nimbara::placement
