#include "monitoring/metrics_server.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <sys/resource.h>

#include <algorithm>

namespace nimbara {
namespace {

constexpr Duration report_timeout = 2s;
// Bounds the time that requests can take from the loop.
constexpr Duration min_report_interval = 200ms;
constexpr unsigned unavailable_status_code = 503;

prometheus::MetricType get_type(const Metric& metric) {
  if (!metric.buckets.empty()) return prometheus::MetricType::Histogram;
  return metric.name.ends_with("_total") ? prometheus::MetricType::Counter
                                         : prometheus::MetricType::Gauge;
}

// The serializer reads only the part that matches the family's type.
prometheus::ClientMetric make_sample(const Metric& metric) {
  prometheus::ClientMetric sample;
  for (const auto& [name, value] : metric.labels) sample.label.push_back({name, value});
  sample.counter.value = sample.gauge.value = sample.histogram.sample_sum = metric.value;
  for (const Metric::Bucket& bucket : metric.buckets) {
    sample.histogram.bucket.push_back({bucket.cumulative_count, bucket.upper_bound});
    sample.histogram.sample_count = bucket.cumulative_count;
  }
  return sample;
}

double to_seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

void add_resource_usage(HealthReport& report) {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  report.add_metric("process_cpu_seconds_total", "User and system time",
                    to_seconds(usage.ru_utime) + to_seconds(usage.ru_stime));
  report.add_metric("process_peak_memory_bytes", "Highest resident size", usage.ru_maxrss * 1024);
}

}  // namespace

std::string format_metrics(const HealthReport& report) {
  std::vector<prometheus::MetricFamily> families;
  for (const Metric& metric : report.metrics) {
    const std::string name = "nimbara_" + metric.name;
    auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
    if (family == families.end())
      family = families.insert(family, {name, metric.help, get_type(metric)});
    family->metric.push_back(make_sample(metric));
  }
  return prometheus::TextSerializer().Serialize(families);
}

void add_certificate_health(std::optional<std::chrono::sys_seconds> expiry_time,
                            HealthReport& report) {
  if (!expiry_time) return;
  report.add_metric("certificate_expiry_timestamp_seconds", "Of the certificate that clients get",
                    expiry_time->time_since_epoch().count());
  if (std::chrono::floor<std::chrono::seconds>(WallTime::clock::now()) > *expiry_time) {
    report.unready_reason = "the certificate has expired";
  }
}

MetricsServer::MetricsServer(const std::string& address, net::EventLoop& loop,
                             std::function<HealthReport()> report_health)
    : loop_(loop),
      report_health_(std::move(report_health)),
      server_(address, [this](const HttpRequest& request) { return handle_request(request.path); },
              {.accepts_any_host = true}) {}

std::optional<HealthReport> MetricsServer::fetch_report() {
  const Instant now = Instant::clock::now();
  const bool is_pending = report_.valid() && report_.wait_for(0s) != std::future_status::ready;
  if (!is_pending && (!report_.valid() || now >= report_time_ + min_report_interval)) {
    const auto task = std::make_shared<std::packaged_task<HealthReport()>>(report_health_);
    report_ = task->get_future();
    report_time_ = now;
    loop_.post([task] { (*task)(); });
  }
  if (report_.wait_for(report_timeout) != std::future_status::ready) return std::nullopt;
  return report_.get();
}

HttpResponse MetricsServer::handle_request(std::string_view path) {
  if (path != "/metrics" && path != "/healthz" && path != "/readyz") {
    return {.status_code = 404, .body = "expected /metrics, /healthz or /readyz\n"};
  }
  std::optional<HealthReport> report = fetch_report();
  if (!report || report->main_thread_silence > report_timeout)
    return {.status_code = unavailable_status_code, .body = "the main thread does not answer\n"};
  const bool is_ready = report->unready_reason.empty();
  if (path == "/readyz" && !is_ready) {
    return {.status_code = unavailable_status_code, .body = report->unready_reason + "\n"};
  }
  if (path != "/metrics") return {.body = "ok\n"};
  report->add_metric("process_is_ready", "1 while /readyz succeeds", is_ready);
  add_resource_usage(*report);
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = format_metrics(*report)};
}

}  // namespace nimbara
