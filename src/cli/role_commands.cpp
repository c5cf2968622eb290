#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>

#include "auth/token_key_watcher.h"
#include "cli/archive_check.h"
#include "cli/commands.h"
#include "monitoring/cpu_ticks.h"
#include "monitoring/metrics_server.h"
#include "monitoring/timing_recorder.h"
#include "net/address.h"
#include "net/event_loop.h"
#include "net/token_secret_watcher.h"
#include "net/usable_cpus.h"
#include "operations/launcher/join_token.h"
#include "operations/launcher/token_secret_check.h"
#include "operations/map/game_page.h"
#include "protocol/codec/addresses.h"
#include "simulation/node/simulation_node.h"
#include "storage/posix_file_system.h"
#include "voice/server/voice_server.h"

namespace nimbara::cli {
namespace {

// One wake-up per player input would cost more than the input itself (journal/transport.md).
constexpr Duration gateway_read_interval = 500us;
constexpr Duration voice_read_interval = 2ms;
constexpr std::size_t max_default_thread_count = 8;
constexpr std::size_t max_sender_count = 2;
// Even a worker without clients wakes about 100 times per second.
constexpr std::size_t max_default_worker_count = 16;

JoinToken load_access(const LogAccess& access, Role role) {
  if (access.join_token.empty()) {
    return {access.replica_addresses, net::load_credentials(access.credentials_directory, role)};
  }
  JoinToken token = decode_join_token(access.join_token, role);
  if (access.replica_addresses.empty()) return token;
  return {access.replica_addresses, token.credentials};
}

void add_disk_space(const std::filesystem::path& data_directory, HealthReport& report) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(data_directory, error);
  if (error) return;
  report.add_metric("replica_disk_available_bytes", "On the data directory's disk",
                    space.available);
}

// Returns the normalized address, or an empty one if `text` is empty.
std::string check_public_address(std::string_view option, const std::string& text) {
  if (text.empty()) return text;
  const net::Address address = net::parse_address(text);
  std::string normalized = net::format_address(address);
  if (!address.is_websocket || net::is_wildcard(address) || address.port == 0 ||
      normalized.size() > max_gateway_address_byte_count) {
    throw std::runtime_error(
        fmt::format("{} is '{}'; expected a ws:// or wss:// address of at most {} bytes "
                    "that players can dial",
                    option, text, max_gateway_address_byte_count));
  }
  return normalized;
}

// `contents` names what players send there.
net::Address check_listen_address(const std::string& text, bool allows_plaintext,
                                  std::string_view contents) {
  net::Address address = net::parse_address(text);
  address.is_websocket = true;
  if (!address.is_secure_websocket && !net::is_loopback(address) && !allows_plaintext) {
    throw std::runtime_error(fmt::format(
        "{} would carry players' {} unencrypted; listen on wss://, or pass --allow-plaintext "
        "behind a TLS proxy or on a private network",
        net::format_address(address), contents));
  }
  return address;
}

std::string select_peer_address(const VoiceArguments& arguments,
                                const std::vector<std::string>& replica_addresses) {
  const std::string& text = arguments.peer_address;
  const bool is_city_local = std::ranges::all_of(replica_addresses, [](const std::string& address) {
    return net::is_loopback(net::parse_address(address));
  });
  if (text.empty() && is_city_local) return "127.0.0.1:0";
  if (!text.empty() && !net::is_wildcard(net::parse_address(text))) return text;
  throw std::runtime_error(
      fmt::format("--peer-address is {}; expected a HOST:PORT of this machine that other voice "
                  "servers can dial",
                  text.empty() ? "missing" : "'" + text + "'"));
}

GamePageOptions get_game_page_options(const GatewayArguments& arguments) {
  GamePageOptions options{.login_url = arguments.login_url};
  for (const std::string& address : arguments.page_gateway_addresses)
    options.gateway_addresses.push_back(check_public_address("--page-gateways", address));
  for (const std::string& address : arguments.page_voice_addresses)
    options.voice_addresses.push_back(check_public_address("--page-voice", address));
  const std::string& url = options.login_url;
  if (!url.empty() && !url.starts_with("https://") && !url.starts_with("http://"))
    throw std::runtime_error(fmt::format("--login-url is '{}'; expected an https:// URL", url));
  return options;
}

// For a start that may block the main thread. EventLoop::handle_termination_signals ends this.
void exit_on_termination_signals() {
  for (const int number : {SIGTERM, SIGINT})
    std::signal(number, [](int) { std::_Exit(EXIT_SUCCESS); });
  for (const int number : {SIGHUP, SIGPIPE}) std::signal(number, SIG_IGN);
}

// Runs the result of make_process(loop, host) until it has finished. `data_directory` may be empty.
template <typename Factory>
void run_created_process(Role role, const LogAccess& access,
                         const std::filesystem::path& data_directory,
                         const net::LoopOptions& loop_options, net::HostOptions host_options,
                         const Factory& make_process) {
  std::optional<TimingRecorder> timing_recorder;
  if (!access.timing_file.empty()) {
    host_options.observer = &timing_recorder.emplace(access.timing_file, role);
  }
  // A replica's files are consistent at every instant, so a hung disk need not block its exit.
  if (role == Role::replica) host_options.background_stop_timeout = 10s;
  net::EventLoop loop(loop_options);
  exit_on_termination_signals();
  net::Host& host = loop.add_host(host_options);
  const auto process = make_process(loop, host);
  loop.handle_termination_signals();
  std::optional<MetricsServer> metrics_server;
  if (!access.metrics_address.empty()) {
    metrics_server.emplace(access.metrics_address, loop, [&] {
      HealthReport report = process->report_health();
      if (!data_directory.empty()) add_disk_space(data_directory, report);
      add_certificate_health(host.get_certificate_expiry_time(), report);
      return report;
    });
  }
  host.start(*process);
  loop.run();
}

// The same for RoleProcess(host, arguments...).
template <typename RoleProcess, typename... Arguments>
void run_process(Role role, const LogAccess& access, const std::filesystem::path& data_directory,
                 const net::LoopOptions& loop_options, const net::HostOptions& host_options,
                 Arguments&&... arguments) {
  run_created_process(role, access, data_directory, loop_options, host_options,
                      [&](net::EventLoop& /*loop*/, net::Host& host) {
                        return std::make_unique<RoleProcess>(host,
                                                             std::forward<Arguments>(arguments)...);
                      });
}

// `arguments` are those of a gateway or a voice server.
net::ServerCertificate get_server_certificate(const auto& arguments) {
  if (!arguments.certificate.chain_file.empty()) return arguments.certificate;
  return net::get_default_certificate(arguments.access.credentials_directory);
}

std::function<PublicKeys()> watch_token_keys(const GatewayArguments& arguments) {
  std::filesystem::path file = arguments.token_key_file;
  if (file.empty() && !arguments.access.join_token.empty()) return {};
  if (file.empty()) file = arguments.access.credentials_directory / token_key_file_name;
  return std::bind_front(&TokenKeyWatcher::get_keys, std::make_shared<TokenKeyWatcher>(file));
}

std::string make_process_name() {
  std::array<char, 256> host_name{};
  ::gethostname(host_name.data(), host_name.size() - 1);
  return fmt::format("{}-{}", host_name.data(), ::getpid());
}

}  // namespace

void run_log(const LogArguments& arguments) {
  check_archive_directory(arguments.options.storage);
  ReplicaOptions options = arguments.options;
  options.join_addresses = arguments.access.replica_addresses;
  const net::HostOptions host_options{
      .credentials = load_access(arguments.access, Role::replica).credentials,
      .listen_address =
          arguments.listen_address.empty() ? options.address : arguments.listen_address,
      .dial_overrides = arguments.access.dial_overrides};
  storage::PosixFileSystem file_system;
  run_process<ReplicaProcess>(
      Role::replica, arguments.access, arguments.options.storage.data_directory,
      {.sender_count = std::min(get_default_thread_count() / 2, max_sender_count)}, host_options,
      file_system, std::move(options));
}

void run_simulate(const SimulateArguments& arguments) {
  JoinToken access = load_access(arguments.access, Role::simulation);
  if (const std::size_t index = to_number(arguments.pinned_shard.value_or(ShardId{}));
      index > 0 && index <= access.other_shards.size()) {
    std::swap(access.replica_addresses, access.other_shards[index - 1]);
  }
  run_process<SimulationNode>(
      Role::simulation, arguments.access, {}, {},
      {.credentials = access.credentials, .dial_overrides = arguments.access.dial_overrides},
      SimulationNodeOptions{
          .replica_addresses = access.replica_addresses,
          .node_name = arguments.node_name.empty() ? make_process_name() : arguments.node_name,
          .pinned_shard = arguments.pinned_shard,
          .notice_batch_count = arguments.notice_batch_count,
          .other_shards = access.other_shards});
}

std::size_t get_default_thread_count() {
  return std::clamp<std::size_t>(net::count_usable_cpus() / 2, 1, max_default_thread_count);
}

void run_gateway(const GatewayArguments& arguments) {
  const net::Address address =
      check_listen_address(arguments.listen_address, arguments.allows_plaintext, "tokens");
  const std::string advertised_address =
      check_public_address("--advertise", arguments.advertised_address);
  const GamePageOptions page_options = get_game_page_options(arguments);
  const auto [replica_addresses, credentials, other_shards] =
      load_access(arguments.access, Role::gateway);
  exit_on_termination_signals();
  require_current_token_secret(replica_addresses, credentials, arguments.access.dial_overrides);
  std::function<std::string()> get_token_secret;
  if (arguments.access.join_token.empty()) {
    get_token_secret =
        std::bind_front(&net::TokenSecretWatcher::get_secret,
                        std::make_shared<net::TokenSecretWatcher>(
                            arguments.access.credentials_directory, credentials.token_secret));
  }
  const auto get_token_keys = watch_token_keys(arguments);
  StealMeter steal_meter;
  const auto download_catalog = std::make_shared<DownloadCatalog>();
  download_catalog->replace_files(DownloadCatalog::Group::game_page,
                                  make_game_page_files(page_options));
  net::DownloadServer download_server(download_catalog, arguments.download_limits);
  const bool has_thread_count = arguments.thread_count > 0;
  // The main thread and the kernel's network processing need the other CPUs during a round.
  const std::size_t worker_count = has_thread_count
                                       ? arguments.thread_count
                                       : std::clamp<std::size_t>((net::count_usable_cpus() + 1) / 2,
                                                                 1, max_default_worker_count);
  run_process<Gateway>(
      Role::gateway, arguments.access, {},
      {.handshake_thread_count = std::min(worker_count, get_default_thread_count()),
       .player_read_interval = gateway_read_interval},
      {.credentials = credentials,
       .listen_address = net::format_address(address),
       .server_certificate = get_server_certificate(arguments),
       .download_server = &download_server,
       .max_accepted_connection_count = arguments.limits.max_connection_count,
       .dial_overrides = arguments.access.dial_overrides},
      GatewayOptions{
          .replica_addresses = replica_addresses,
          .token_secret = credentials.token_secret,
          .limits = arguments.limits,
          .advertised_address = advertised_address,
          .name = net::is_wildcard(address) ? make_process_name() : net::format_address(address),
          .download_catalog = download_catalog,
          .worker_count = worker_count,
          .min_worker_connection_count =
              has_thread_count ? 1 : GatewayOptions{}.min_worker_connection_count,
          .other_shards = other_shards,
          .get_token_secret = get_token_secret,
          .get_token_keys = get_token_keys,
          .measure_stolen_share = [&steal_meter] { return steal_meter.measure_stolen_share(); }});
}

void run_voice(const VoiceArguments& arguments) {
  const net::Address address =
      check_listen_address(arguments.listen_address, arguments.allows_plaintext, "voices");
  const std::string advertised_address =
      check_public_address("--advertise", arguments.advertised_address);
  const JoinToken access = load_access(arguments.access, Role::voice);
  const std::string peer_address = select_peer_address(arguments, access.replica_addresses);
  run_created_process(
      Role::voice, arguments.access, {},
      {.handshake_thread_count = 1, .player_read_interval = voice_read_interval},
      {.credentials = access.credentials,
       .listen_address = net::format_address(address),
       .server_certificate = get_server_certificate(arguments),
       .max_accepted_connection_count = arguments.max_connection_count,
       .dial_overrides = arguments.access.dial_overrides},
      [&](net::EventLoop& loop, net::Host& host) {
        net::Host& peer_host =
            loop.add_host({.credentials = access.credentials, .listen_address = peer_address});
        const bool is_advertised_as_bound =
            advertised_address.empty() && !net::is_wildcard(address);
        auto server = std::make_unique<VoiceServer>(
            host, peer_host,
            VoiceServerOptions{
                .replica_addresses = access.replica_addresses,
                .address = is_advertised_as_bound ? host.get_listen_address() : advertised_address,
                .peer_address = peer_host.get_listen_address()});
        peer_host.start(server->get_peer_process());
        return server;
      });
}

}  // namespace nimbara::cli
