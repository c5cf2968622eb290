// Serves /metrics, /healthz and /readyz for one process.
#pragma once

#include <functional>
#include <future>
#include <optional>

#include "core/health_report.h"
#include "http/http_server.h"
#include "net/event_loop.h"

namespace nimbara {

// Returns Prometheus's text format.
[[nodiscard]] std::string format_metrics(const HealthReport& report);

// `expiry_time` has no value for a server without TLS. An expired certificate makes it unready.
void add_certificate_health(std::optional<std::chrono::sys_seconds> expiry_time,
                            HealthReport& report);

class MetricsServer {
 public:
  // Calls `report_health` on the thread of `loop`, so a wedged loop fails every endpoint. Throws
  // std::runtime_error if `address` can't be bound.
  MetricsServer(const std::string& address, net::EventLoop& loop,
                std::function<HealthReport()> report_health);

 private:
  [[nodiscard]] std::optional<HealthReport> fetch_report();
  [[nodiscard]] HttpResponse handle_request(std::string_view path);

  net::EventLoop& loop_;
  std::function<HealthReport()> report_health_;
  std::shared_future<HealthReport> report_;
  Instant report_time_;
  HttpServer server_;
};

}  // namespace nimbara
