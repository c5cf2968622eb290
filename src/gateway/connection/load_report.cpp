#include "gateway/connection/load_report.h"

#include <spdlog/spdlog.h>

#include "protocol/codec/addresses.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

std::uint32_t to_report_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(to_microseconds(std::min<Duration>(duration, 1h)));
}

}  // namespace

void LoadReport::add_session(Location location, std::size_t visible_object_count) {
  proto::GatewayReport::Load& load = loads_[location.district];
  load.set_shard(to_number(location.district));
  load.set_session_count(load.session_count() + 1);
  load.set_visible_object_count(load.visible_object_count() + visible_object_count);
  ++tile_session_counts_[location.district][location.tile];
}

void LoadReport::add_report(const LoadReport& other) {
  add_thread_delay(other.max_thread_delay_);
  for (const auto& [district, other_load] : other.loads_) {
    proto::GatewayReport::Load& load = loads_[district];
    load.set_shard(other_load.shard());
    load.set_session_count(load.session_count() + other_load.session_count());
    load.set_visible_object_count(load.visible_object_count() + other_load.visible_object_count());
    for (const auto& [tile, count] : other.tile_session_counts_.at(district))
      tile_session_counts_[district][tile] += count;
  }
}

void LoadReport::send_report(GatewayContext& context, bool is_leaving) const {
  const std::string& address = context.options.advertised_address;
  const bool is_advertised = !address.empty() && context.thread_index == 0;
  std::string name = address.empty() ? context.options.name : address;
  if (context.thread_index > 0) {
    const std::string suffix = fmt::format(" (thread {})", context.thread_index);
    name = name.substr(0, max_gateway_address_byte_count - suffix.size()) + suffix;
  }
  if (is_advertised) context.feeds.links.open_feed(directory_shard);
  const DelayRange delays = context.load.delays.get_lowest_delays();
  const Instant now = context.environment.get_time();
  context.load.recovery.record_sessions(context.load.session_count, delays.is_slow(), now);
  spdlog::debug("{} sessions; delay of {} to {} ms, with {} ms of lateness",
                context.load.session_count, delays.minimum / 1ms, delays.maximum / 1ms,
                context.load.delays.get_lateness() / 1ms);
  if (context.load.delays.is_lossy()) context.load.recovery.record_fault(now);
  for (auto& [shard, feed] : context.feeds.links.get_feeds()) {
    proto::GatewayReport report;
    report.set_address(name);
    report.set_is_unadvertised(!is_advertised || shard != directory_shard);
    report.set_is_leaving(is_leaving);
    report.set_delay_us(to_report_microseconds(context.load.delays.get_delays(shard).minimum));
    report.set_lateness_us(to_report_microseconds(context.load.delays.get_lateness()));
    report.set_has_lost_clients(context.load.recovery.has_lost_clients());
    if (!report.is_unadvertised()) {
      write_loads(report);
      context.load.advisor.write_assignment(report);
    } else if (context.thread_index == 0 && shard == directory_shard) {
      report.set_max_thread_delay_us(to_report_microseconds(max_thread_delay_));
      report.add_loads()->set_session_count(context.load.session_count);
    }
    proto::ToReplica message;
    message.set_gateway_report(report.SerializeAsString());
    feed.link.send(message);
  }
}

void LoadReport::write_loads(proto::GatewayReport& report) const {
  report.set_max_thread_delay_us(to_report_microseconds(max_thread_delay_));
  for (const auto& [district, session_counts] : tile_session_counts_) {
    proto::GatewayReport::Load& load = *report.add_loads() = loads_.at(district);
    for (const auto& [tile, count] : session_counts) {
      load.add_tiles(tile);
      load.add_tile_session_counts(count);
    }
  }
}

}  // namespace nimbara::gateway
