#include "nimbara.h"

#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include <array>
#include <numbers>

#include "combat.h"
#include "socket_client.h"
#include "update_collector.h"
#include "voice_collector.h"

// NOLINTNEXTLINE(readability-identifier-naming): nimbara.h names it.
struct nimbara_client {
  explicit nimbara_client(nimbara::ClientOptions options) : socket(std::move(options), collector) {
    collector.set_client(socket.get_client());
  }

  nimbara::sdk::UpdateCollector collector;
  nimbara::sdk::VoiceCollector voice_collector;
  nimbara::SocketClient socket;
  nimbara::VoiceClient* voice = nullptr;
  // The next poll cancels the login, because its event would invalidate the present update.
  bool is_cancellation_pending = false;
};

namespace nimbara {
namespace {

constexpr double millimeters_per_meter = 1'000;

// The buffer has a fixed size, so that recording an error can't throw.
thread_local std::array<char, 512> last_error{};

// Returns 0 or null if `function` throws.
template <typename Function>
auto catch_errors(Function function) noexcept -> decltype(function()) {
  try {
    return function();
  } catch (const std::exception& error) {
    last_error.at(std::string_view(error.what()).copy(last_error.data(), last_error.size() - 1)) =
        0;
    return {};
  }
}

template <typename Value>
Value* require_pointer(Value* pointer, const char* name) {
  if (pointer == nullptr) throw std::runtime_error(fmt::format("{} is NULL", name));
  return pointer;
}

Client& require_login(nimbara_client* handle) {
  Client& client = require_pointer(handle, "client")->socket.get_client();
  if (!client.is_logged_in()) throw std::runtime_error("the client is not logged in");
  return client;
}

VoiceClient& require_voice(nimbara_client* handle) {
  if (require_pointer(handle, "client")->voice == nullptr)
    throw std::runtime_error("nimbara_start_voice has not been called");
  return *handle->voice;
}

Vector3 encode_vector(double x, double y, double z, double units_per_meter) {
  const auto encode = [&](double component) {
    const double units = std::round(component * units_per_meter);
    if (std::abs(units) <= INT32_MAX) return static_cast<std::int32_t>(units);
    throw std::runtime_error(
        fmt::format("the vector ({}, {}, {}) is not finite or too long", x, y, z));
  };
  return {encode(x), encode(y), encode(z)};
}

std::uint16_t encode_angle(double radians, const char* name) {
  if (!std::isfinite(radians)) throw std::runtime_error(fmt::format("the {} is not finite", name));
  const double turns = std::fmod(radians / (2 * std::numbers::pi), 1);
  return static_cast<std::uint16_t>(std::lround(turns * 65'536));
}

std::uint64_t queue_action(Client& client, const proto::Action& action) {
  const std::uint64_t sequence = client.send_action(action);
  if (sequence == 0) throw std::runtime_error("too many actions have no result yet");
  return sequence;
}

proto::Action parse_action(const char* json) {
  proto::Action action;
  const auto status = google::protobuf::util::JsonStringToMessage(json, &action);
  if (!status.ok()) throw std::runtime_error("action_json is not an Action: " + status.ToString());
  return action;
}

ClientOptions convert_options(const nimbara_options& source) {
  if (source.size < sizeof(nimbara_options)) {
    throw std::runtime_error(
        fmt::format("options.size is {}; expected {}", source.size, sizeof(nimbara_options)));
  }
  ClientOptions options{.character = ObjectId{source.character}};
  if (source.token != nullptr || source.get_token == nullptr)
    options.token = require_pointer(source.token, "token");
  for (const char* gateway :
       std::span(require_pointer(source.gateways, "gateways"), source.gateway_count)) {
    options.gateway_addresses.emplace_back(require_pointer(gateway, "a gateway"));
  }
  if (source.get_token != nullptr) {
    options.get_token = [get_token = source.get_token, user_data = source.user_data] {
      const char* token = get_token(user_data);
      return token == nullptr ? std::nullopt : std::optional<std::string>(token);
    };
  }
  if (source.character_request_json == nullptr) return options;
  const auto status = google::protobuf::util::JsonStringToMessage(
      source.character_request_json, &options.character_request.emplace());
  if (!status.ok())
    throw std::runtime_error("character_request_json is not a CharacterRequest: " +
                             status.ToString());
  return options;
}

}  // namespace
}  // namespace nimbara

using nimbara::catch_errors;
using nimbara::require_login;
using nimbara::require_pointer;

const char* nimbara_get_last_error() { return nimbara::last_error.data(); }

nimbara_client* nimbara_create_client(const char* const* gateways, size_t gateway_count,
                                      const char* token) {
  const nimbara_options options{.size = sizeof(nimbara_options),
                                .gateways = gateways,
                                .gateway_count = gateway_count,
                                .token = token};
  return nimbara_create_client_with_options(&options);
}

nimbara_client* nimbara_create_client_with_options(const nimbara_options* options) {
  return catch_errors([&] {
    return new nimbara_client(nimbara::convert_options(*require_pointer(options, "options")));
  });
}

void nimbara_destroy_client(nimbara_client* client) { delete client; }

const nimbara_update* nimbara_poll(nimbara_client* client) {
  return catch_errors([&] {
    require_pointer(client, "client")->collector.begin_update();
    if (std::exchange(client->is_cancellation_pending, false)) client->socket.get_client().logout();
    client->voice_collector.begin_update();
    client->socket.poll();
    if (client->voice != nullptr) client->voice_collector.finish_update(*client->voice);
    return &client->collector.finish_update();
  });
}

int nimbara_get_displayed_pose(nimbara_client* client, uint64_t object, nimbara_pose* pose,
                               double* slot) {
  return catch_errors([&] {
    const auto displayed = require_login(client).get_displayed_pose(nimbara::ObjectId{object});
    if (!displayed) throw std::runtime_error(fmt::format("object {} is not in view", object));
    *require_pointer(pose, "pose") =
        nimbara::sdk::convert_pose(displayed->position, displayed->heading);
    if (slot != nullptr) *slot = displayed->slot;
    return 1;
  });
}

int nimbara_set_posture(nimbara_client* client, const nimbara_posture* posture) {
  return catch_errors([&] {
    const auto& [pitch, roll, state, byte_count] = *require_pointer(posture, "posture");
    if (byte_count > sizeof state) {
      throw std::runtime_error(
          fmt::format("animation_byte_count is {}; the limit is {}", byte_count, sizeof state));
    }
    nimbara::proto::Posture message;
    message.set_pitch(nimbara::encode_angle(pitch, "pitch"));
    message.set_roll(nimbara::encode_angle(roll, "roll"));
    message.set_animation_state(std::data(state), byte_count);
    require_pointer(client, "client")->socket.get_client().set_posture(message);
    return 1;
  });
}

int nimbara_get_posture(nimbara_client* client, uint64_t object, nimbara_posture* posture) {
  return catch_errors([&] {
    const nimbara::ObjectId id{object};
    if (require_login(client).find_object(id) == nullptr)
      throw std::runtime_error(fmt::format("object {} is not in view", object));
    const nimbara::proto::Posture message = require_login(client).get_posture(id);
    constexpr double radians_per_step = std::numbers::pi / 32'768;
    *require_pointer(posture, "posture") = {
        .pitch = message.pitch() * radians_per_step,
        .roll = message.roll() * radians_per_step,
        .animation_byte_count = message.animation_state().size()};
    std::ranges::copy(message.animation_state(), std::begin(posture->animation_state));
    return 1;
  });
}

uint64_t nimbara_send_move(nimbara_client* client, double x, double y, double z, double heading) {
  return catch_errors([&] {
    return require_login(client).send_move(
        nimbara::encode_vector(x, y, z, nimbara::millimeters_per_meter),
        nimbara::encode_angle(heading, "heading"));
  });
}

uint64_t nimbara_report_pose(nimbara_client* client, const nimbara_pose* pose, uint32_t instance) {
  return catch_errors([&] {
    const auto [x, y, z, heading] = *require_pointer(pose, "pose");
    return require_login(client).report_pose(
        {.instance = nimbara::InstanceId{instance},
         .position = nimbara::encode_vector(x, y, z, nimbara::quanta_per_meter),
         .heading = nimbara::encode_angle(heading, "heading")});
  });
}

uint64_t nimbara_send_action(nimbara_client* client, const char* action_json) {
  return catch_errors([&] {
    nimbara::Client& session = require_login(client);
    return nimbara::queue_action(
        session, nimbara::parse_action(require_pointer(action_json, "action_json")));
  });
}

uint64_t nimbara_send_jump(nimbara_client* client) {
  return catch_errors([&] { return require_login(client).send_jump(); });
}

uint64_t nimbara_shoot(nimbara_client* client, uint64_t weapon, const nimbara_ray* ray) {
  return catch_errors([&] {
    constexpr double direction_unit_count = 1U << 24U;
    const auto [x, y, z, east, north, up] = *require_pointer(ray, "ray");
    const double length = std::hypot(east, north, up);
    if (length == 0) throw std::runtime_error("the direction of the ray has no length");
    nimbara::Client& session = require_login(client);
    return nimbara::queue_action(
        session,
        nimbara::make_shot(session, nimbara::ObjectId{weapon},
                           nimbara::encode_vector(x, y, z, nimbara::quanta_per_meter),
                           nimbara::encode_vector(east, north, up, direction_unit_count / length)));
  });
}

int nimbara_inspect(nimbara_client* client, uint64_t holder) {
  return catch_errors([&] {
    require_login(client).inspect(nimbara::ObjectId{holder});
    return 1;
  });
}

int nimbara_logout(nimbara_client* client) {
  return catch_errors([&] {
    if (!require_pointer(client, "client")->socket.get_client().is_logged_in() &&
        !client->collector.has_session_ended()) {
      client->is_cancellation_pending = true;
    } else {
      require_login(client).logout();
    }
    return 1;
  });
}

int nimbara_start_voice(nimbara_client* client, const char* const* servers, size_t server_count) {
  return catch_errors([&] {
    require_login(client);
    std::vector<std::string> addresses;
    for (const char* server : std::span(require_pointer(servers, "servers"), server_count))
      addresses.emplace_back(require_pointer(server, "a server"));
    client->voice = &client->socket.start_voice(std::move(addresses), client->voice_collector);
    return 1;
  });
}

const nimbara_voice_update* nimbara_get_voice_update(nimbara_client* client) {
  return catch_errors([&] {
    nimbara::require_voice(client);
    return &client->voice_collector.get_update();
  });
}

int nimbara_send_voice_frame(nimbara_client* client, const uint8_t* opus, size_t opus_byte_count,
                             uint32_t sequence, uint32_t mode, const char* radio_channel) {
  return catch_errors([&] {
    nimbara::proto::Speech speech;
    speech.set_sequence(sequence);
    speech.set_opus(require_pointer(opus, "opus"), opus_byte_count);
    speech.set_mode(static_cast<nimbara::proto::VoiceMode>(mode));
    if (radio_channel != nullptr) speech.set_radio_channel(radio_channel);
    if (!nimbara::require_voice(client).send_frame(speech))
      throw std::runtime_error("no voice server is connected");
    return 1;
  });
}

int nimbara_set_ignored_speakers(nimbara_client* client, const uint64_t* characters, size_t count) {
  return catch_errors([&] {
    if (count > 0) require_pointer(characters, "characters");
    std::vector<nimbara::ObjectId> ids;
    for (const uint64_t id : std::span(characters, count)) ids.push_back(nimbara::ObjectId{id});
    nimbara::require_voice(client).set_ignored(ids);
    return 1;
  });
}
