// The health and metrics endpoints, and the log format, of real processes.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "http/http_server.h"
#include "net/files.h"
#include "tests/support/server_certificate.h"
#include "tests/support/tcp_exchange.h"
#include "tests/system/process/history_support.h"

namespace nimbara {
namespace {

using testing::HasSubstr;

class MonitoringTest : public testing::Test {
 protected:
  MonitoringTest() {
    city_.get_extra_arguments = [this](ProcessId id) {
      const auto [entry, is_new] = addresses_.try_emplace(id);
      if (is_new) entry->second = make_loopback_address(Role::replica);
      return std::vector<std::string>{"--metrics", entry->second};
    };
  }

  std::string fetch_page(ProcessId id, const std::string& path) {
    return exchange_bytes(
        addresses_.at(id),
        fmt::format("GET {} HTTP/1.1\r\nHost: host0\r\nConnection: close\r\n\r\n", path));
  }

  void wait_for_text(ProcessId id, const std::string& path, const std::string& text) {
    wait_until(fmt::format("{} of {} has '{}'", path, get_process_name(id), text), [&] {
      try {
        return fetch_page(id, path).find(text) != std::string::npos;
      } catch (const boost::system::system_error&) {
        return false;  // The process does not listen yet.
      }
    });
  }

  // Returns the page that has `line`. The leadership can move at any time on a loaded machine.
  std::string wait_for_leader_metric(const std::string& line) {
    std::string page;
    wait_until(fmt::format("the leader's metrics have the line '{}'", line), [&] {
      page = fetch_page(city_.find_leader(), "/metrics");
      return page.find(fmt::format("\n{}\n", line)) != std::string::npos;
    });
    return page;
  }

  std::map<ProcessId, std::string> addresses_;
  TestWorld world_;
  TestCity city_{world_};
};

TEST_F(MonitoringTest, MetricsFollowTheFailuresOfANodeAndAReplica) {
  city_.start_under_load();
  wait_for_leader_metric("nimbara_log_players 6");
  wait_for_leader_metric("nimbara_log_tolerated_failures 1");

  city_.get_cluster().kill_process({Role::simulation, 0});
  city_.get_cluster().kill_process(city_.find_followers().front());

  wait_for_leader_metric("nimbara_log_nodes 1");
  EXPECT_THAT(wait_for_leader_metric("nimbara_log_tolerated_failures 0"),
              testing::ContainsRegex("\nnimbara_log_failovers_total [1-9]"));
}

TEST_F(MonitoringTest, ReadinessNeedsTheLogAndHealthDoesNot) {
  city_.start_servers();
  const std::array ids{ProcessId{Role::replica, 0}, ProcessId{Role::simulation, 0},
                       ProcessId{Role::gateway, 0}};
  for (const ProcessId id : ids) wait_for_text(id, "/readyz", "200 OK");

  city_.get_cluster().kill_process({Role::replica, 1});
  city_.get_cluster().kill_process({Role::replica, 2});

  for (const ProcessId id : ids) {
    wait_for_text(id, "/readyz", "503 Service Unavailable");
    wait_for_text(id, "/healthz", "200 OK");
  }
}

TEST_F(MonitoringTest, EveryAlertHasItsMetricsAndARunbook) {
  const HttpServer receiver("127.0.0.1:0", [](const HttpRequest&) { return HttpResponse{}; });
  std::ofstream(city_.root.get_path() / "secret") << std::string(32, 'a');
  append_configuration(city_.directory,
                       fmt::format("[[webhooks]]\nname = 'mock'\nurl = 'http://{}/'\n"
                                   "secret_file = 'secret'\nevents = ['login']\n",
                                   receiver.get_address()));
  city_.start_under_load();
  const ProcessId console_id{Role::administrator, 0};
  ConsoleProcess console(city_.directory);
  console.start_process(city_.get_extra_arguments(console_id));
  wait_for_text(console_id, "/metrics", "\nnimbara_history_lag_entries");
  const ProcessId secure_gateway_id{Role::gateway,
                                    city_.get_cluster().get_process_ids(Role::gateway).size()};
  const auto credentials_directory = city_.directory.get_credentials_directory(Role::gateway);
  make_server_certificate(credentials_directory / "tls");
  std::ignore = city_.commands.start_nimbara(
      {"gateway", "--listen", "wss://127.0.0.1:0", "--replicas",
       city_.get_cluster().get_address({Role::replica, 0}), "--credentials", credentials_directory,
       "--metrics", city_.get_extra_arguments(secure_gateway_id).back()});
  wait_for_text(secure_gateway_id, "/healthz", "200 OK");
  const std::string metrics = wait_for_leader_metric("nimbara_log_players 6") +
                              fetch_page(secure_gateway_id, "/metrics") +
                              fetch_page(console_id, "/metrics");
  const std::string alerts = net::read_file(NIMBARA_SOURCE_DIRECTORY "/packaging/alerts.yml");
  const std::string manual =
      net::read_file(NIMBARA_SOURCE_DIRECTORY "/docs/operations/monitoring.md");

  const std::regex pattern("nimbara_[a-z_]+|Nimbara[A-Z][A-Za-z]+");
  std::size_t name_count = 0;
  for (std::sregex_iterator match(alerts.begin(), alerts.end(), pattern);
       match != std::sregex_iterator(); ++match) {
    const std::string name = match->str();
    EXPECT_THAT(name[0] == 'n' ? metrics : manual, HasSubstr((name[0] == 'n' ? "\n" : "`") + name));
    ++name_count;
  }
  EXPECT_GT(name_count, 10);
}

TEST_F(MonitoringTest, JsonLogKeepsTextAsOneString) {
  city_.start_servers();
  const std::string name = "a\"b\\c\nd";
  const pid_t pid = city_.commands.start_command(
      {"/usr/bin/env", "NIMBARA_LOG_FORMAT=json", NIMBARA_EXECUTABLE, "simulate", "--name", name,
       "--replicas", city_.get_cluster().get_address({Role::replica, 0}), "--credentials",
       city_.directory.get_credentials_directory(Role::simulation)});
  city_.commands.wait_for_output(pid, "opened session");
  ::kill(pid, SIGKILL);

  const std::string output = city_.commands.wait_for_exit(pid).output;

  const auto entry = nlohmann::json::parse(output.substr(0, output.find('\n')));
  EXPECT_EQ(entry.at("level"), "info");
  EXPECT_EQ(entry.at("pid"), pid);
  EXPECT_THAT(entry.at("message").get<std::string>(), HasSubstr(name));
}

}  // namespace
}  // namespace nimbara
