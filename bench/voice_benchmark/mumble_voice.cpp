// The crowd talks through Mumble 1.3 over encrypted UDP. Each speaker has a fixed whisper target
// with the listeners that Nimbara would choose, so Mumble selects nobody itself.
#include <arpa/inet.h>
#include <fmt/core.h>
#include <openssl/evp.h>
#include <pwd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/endian/conversion.hpp>
#include <csignal>
#include <cstring>
#include <deque>
#include <thread>

#include "bench/voice_benchmark/crowd.h"
#include "net/files.h"
#include "net/openssl.h"
#include "operations/launcher/free_ports.h"
#include "operations/launcher/process_spawner.h"
#include "protocol/codec/varint.h"
#include "protocol/codec/voice_limits.h"
#include "tools/harness/run_directory.h"
#include "voice/server/round.h"

namespace nimbara::bench {
namespace {

using Block = __uint128_t;
using Cipher = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

enum class MumbleMessage : char {
  version = 0,
  authenticate = 2,
  ping = 3,
  reject = 4,
  server_sync = 5,
  crypt_setup = 15,
  voice_target = 19,
};
constexpr unsigned opus_packet_type = 4;
constexpr std::size_t crypt_header_byte_count = 4;  // The nonce's low byte, and 3 bytes of the tag.

std::string encode_number_field(unsigned number, std::uint64_t value) {
  std::string bytes(1, static_cast<char>(number << 3U));
  append_varint(value, bytes);
  return bytes;
}

std::string encode_bytes_field(unsigned number, const std::string& value) {
  std::string bytes(1, static_cast<char>(number << 3U | 2U));
  append_varint(value.size(), bytes);
  return bytes + value;
}

Block double_block(Block block) {
  const Block value = boost::endian::endian_reverse(block);
  return boost::endian::endian_reverse(Block{value << 1U ^ (value >> 127U) * 0x87});
}

Block apply_cipher(const Cipher& cipher, Block input) {
  Block output = 0;
  EVP_Cipher(cipher.get(), reinterpret_cast<unsigned char*>(&output),
             reinterpret_cast<unsigned char*>(&input), sizeof input);
  return output;
}

int connect_socket(int type, std::uint16_t port) {
  const int descriptor = ::socket(AF_INET, type | SOCK_CLOEXEC, 0);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (descriptor < 0 ||
      ::connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot connect to murmurd");
  return descriptor;
}

class MumbleUser {
 public:
  MumbleUser(SSL_CTX& context, std::uint16_t port, const std::string& name)
      : tls_(SSL_new(&context)),
        control_socket_(connect_socket(SOCK_STREAM, port)),
        voice_socket_(connect_socket(SOCK_DGRAM | SOCK_NONBLOCK, port)) {
    constexpr int buffer_byte_count = 1 << 20;
    ::setsockopt(voice_socket_, SOL_SOCKET, SO_RCVBUF, &buffer_byte_count,
                 sizeof buffer_byte_count);
    SSL_set_fd(tls_.get(), control_socket_);
    net::check_openssl(SSL_connect(tls_.get()) == 1, "connect to murmurd");
    send_message(MumbleMessage::version, encode_number_field(1, 0x010304));
    send_message(MumbleMessage::authenticate,
                 encode_bytes_field(1, name) + encode_number_field(5, 1));
    while (session == 0) read_message();
    send_datagram("\x20\x01");  // A ping, from which the server learns the UDP address.
  }
  ~MumbleUser() {
    ::close(control_socket_);
    ::close(voice_socket_);
  }

  void send_message(MumbleMessage type, const std::string& body) {
    std::string message{0, static_cast<char>(type), 0, 0, 0, 0};
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&message[2]), body.size());
    message += body;
    net::check_openssl(SSL_write(tls_.get(), message.data(), message.size()) > 0,
                       "write to murmurd");
  }

  void send_datagram(const std::string& payload) {
    std::string packet = std::string(crypt_header_byte_count, 0) + payload;
    const Block tag =
        apply_ocb2(true, ++send_nonce_, std::span(packet).subspan(crypt_header_byte_count));
    packet[0] = static_cast<char>(send_nonce_);
    std::memcpy(&packet[1], &tag, 3);
    ::send(voice_socket_, packet.data(), packet.size(), 0);
  }

  // Counts the authentic frames whose audio starts with `marker`, and the other datagrams.
  void read_datagrams(char marker, std::uint64_t& frame_count, std::uint64_t& invalid_count) {
    std::array<char, 256> buffer{};
    for (ssize_t size = 0; (size = ::recv(voice_socket_, buffer.data(), buffer.size(), 0)) > 4;) {
      receive_nonce_ += static_cast<std::uint8_t>(buffer[0] - static_cast<char>(receive_nonce_));
      const std::span payload = std::span(buffer).first(size).subspan(crypt_header_byte_count);
      const Block tag = apply_ocb2(false, receive_nonce_, payload);
      if (std::memcmp(&tag, &buffer[1], 3) != 0) {
        ++invalid_count;
      } else if (payload.size() > audio_byte_count && payload.last(audio_byte_count)[0] == marker) {
        ++frame_count;
      }
    }
  }

  std::uint64_t session = 0;

 private:
  std::string read_bytes(std::size_t count) {
    std::string bytes(count, 0);
    for (std::size_t offset = 0, size = 0; offset < count; offset += size) {
      net::check_openssl(SSL_read_ex(tls_.get(), &bytes[offset], count - offset, &size) == 1,
                         "read from murmurd");
    }
    return bytes;
  }

  void read_message() {
    const std::string header = read_bytes(6);
    const std::string body =
        read_bytes(boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&header[2])));
    const MumbleMessage type{header[1]};
    if (type == MumbleMessage::reject) throw std::runtime_error("murmurd refuses a login: " + body);
    if (type == MumbleMessage::server_sync)
      session = VarintReader(std::string_view(body).substr(1)).read_varint();
    // Three fields of 16 bytes: the key, and the nonces of the client and of the server.
    if (type != MumbleMessage::crypt_setup || body.size() != 54) return;
    const auto* key = reinterpret_cast<const unsigned char*>(&body[2]);
    EVP_EncryptInit(encryptor_.get(), EVP_aes_128_ecb(), key, nullptr);
    EVP_DecryptInit(decryptor_.get(), EVP_aes_128_ecb(), key, nullptr);
    std::memcpy(&send_nonce_, &body[20], sizeof(Block));
    std::memcpy(&receive_nonce_, &body[38], sizeof(Block));
  }

  // Encrypts or decrypts `data` in place with OCB2-AES128, and returns the tag.
  Block apply_ocb2(bool is_encrypting, Block nonce, std::span<char> data) {
    Block offset = apply_cipher(encryptor_, nonce);
    Block checksum = 0;
    Block block = 0;
    for (; data.size() > sizeof block; data = data.subspan(sizeof block)) {
      offset = double_block(offset);
      std::memcpy(&block, data.data(), sizeof block);
      const Block output =
          offset ^ apply_cipher(is_encrypting ? encryptor_ : decryptor_, offset ^ block);
      checksum ^= is_encrypting ? block : output;
      std::memcpy(data.data(), &output, sizeof output);
    }
    offset = double_block(offset);
    const Block pad =
        apply_cipher(encryptor_, offset ^ boost::endian::endian_reverse(Block{data.size() * 8}));
    block = 0;
    std::memcpy(&block, data.data(), data.size());
    const Block output = block ^ pad;
    Block padded_plaintext = pad;
    std::memcpy(&padded_plaintext, is_encrypting ? &block : &output, data.size());
    std::memcpy(data.data(), &output, data.size());
    return apply_cipher(encryptor_, offset ^ double_block(offset) ^ checksum ^ padded_plaintext);
  }

  net::OpenSslPointer<SSL> tls_;
  int control_socket_;
  int voice_socket_;
  Cipher encryptor_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  Cipher decryptor_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  Block send_nonce_ = 0;
  Block receive_nonce_ = 0;
};

// The configuration has no register* key, so the server contacts no public list.
class MumbleServer {
 public:
  explicit MumbleServer(const VoiceOptions& options) {
    const std::filesystem::path& directory = directory_.get_path();
    net::write_new_file(
        directory / "murmur.ini",
        fmt::format("database={}/murmur.sqlite\nhost=127.0.0.1\nport={}\nusers={}\n"
                    "bonjour=false\nice=\ndbus=\nbandwidth=128000\nopusthreshold=0\n"
                    "autobanAttempts=0\nlogdays=-1\ntimeout=7200\n",
                    directory.string(), port, options.player_count + 1),
        0644);
    // Started as root, Debian's murmurd becomes this user.
    if (const passwd* user = ::getpwnam("mumble-server"))
      std::ignore = ::chown(directory.c_str(), user->pw_uid, user->pw_gid);
    pid = spawner_.spawn_process(
        {.arguments = {options.executable, "-fg", "-ini", directory / "murmur.ini"},
         .cpus = options.server_cpus,
         .log_file = directory / "log"});
  }
  ~MumbleServer() {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
  [[nodiscard]] bool is_listening() const {
    return net::read_file(directory_.get_path() / "log").find("Server listening") !=
           std::string::npos;
  }

  std::uint16_t port = find_free_port();
  pid_t pid = 0;

 private:
  RunDirectory directory_;
  ProcessSpawner spawner_;
};

// Returns the listeners of each speaker.
std::vector<std::vector<std::size_t>> select_listeners(const VoiceOptions& options) {
  const std::vector<Vector3> positions = draw_positions(options);
  std::vector<std::vector<std::size_t>> listeners(options.speaker_count);
  for (std::size_t listener = 0; listener < positions.size(); ++listener) {
    std::vector<std::pair<double, std::size_t>> speakers;
    for (std::size_t speaker = 0; speaker < options.speaker_count; ++speaker) {
      const double distance_m = to_meters(get_distance(positions[listener], positions[speaker]));
      if (speaker != listener && distance_m * 1e3 < default_talk_range_mm)
        speakers.emplace_back(distance_m, speaker);
    }
    std::ranges::sort(speakers);
    speakers.resize(std::min(speakers.size(), voice::max_nearby_speaker_count));
    for (const auto& [distance_m, speaker] : speakers) listeners[speaker].push_back(listener);
  }
  return listeners;
}

}  // namespace

nlohmann::json run_mumble_voice(const VoiceOptions& options) {
  const MumbleServer server(options);
  wait_until("murmurd listens", [&] { return server.is_listening(); });
  const net::OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_client_method()));
  std::deque<MumbleUser> users;
  while (users.size() < options.player_count)
    users.emplace_back(*context, server.port, fmt::format("player{}", users.size()));
  std::uint64_t pair_count = 0;
  for (std::size_t speaker = 0;
       const std::vector<std::size_t>& listeners : select_listeners(options)) {
    std::string sessions;
    for (const std::size_t listener : listeners)
      sessions += encode_number_field(1, users[listener].session);
    users[speaker++].send_message(MumbleMessage::voice_target,
                                  encode_number_field(1, 1) + encode_bytes_field(2, sessions));
    pair_count += listeners.size();
  }
  std::this_thread::sleep_for(3s);

  constexpr char marker = 'a';
  std::uint64_t frame_count = 0;
  std::uint64_t invalid_count = 0;
  const std::uint64_t frames_per_speaker = 1s * options.duration_s / voice_frame_duration;
  const Duration start_cpu_time = read_cpu_time(server.pid);
  const Instant start_time = Instant::clock::now();
  // In each 20 ms every user takes one turn, and a speaker's turns are evenly spaced.
  for (std::uint64_t turn = 0; turn < frames_per_speaker * users.size(); ++turn) {
    const std::size_t index = turn % users.size();
    const std::uint64_t frame = turn / users.size();
    if ((frame + index) % 3 == 0) users[index].read_datagrams(marker, frame_count, invalid_count);
    const std::size_t speaker = index * options.speaker_count / users.size();
    if (speaker == (index + 1) * options.speaker_count / users.size()) continue;
    std::this_thread::sleep_until(start_time + voice_frame_duration * turn / users.size());
    const std::uint64_t sequence =
        frame * 2 % 0x4000;  // In units of 10 ms, as a varint of 2 bytes.
    users[speaker].send_datagram(std::string{static_cast<char>(opus_packet_type << 5U | 1U),
                                             static_cast<char>(0x80U | sequence >> 8U),
                                             static_cast<char>(sequence), audio_byte_count} +
                                 std::string(audio_byte_count, marker));
  }
  const Duration elapsed_time = Instant::clock::now() - start_time;
  const Duration cpu_time = read_cpu_time(server.pid) - start_cpu_time;
  std::this_thread::sleep_for(2s);
  for (MumbleUser& user : users) user.read_datagrams(marker, frame_count, invalid_count);
  return {{"due_frames_per_s", pair_count * frames_per_speaker / options.duration_s},
          {"delivered_share",
           static_cast<double>(frame_count) / static_cast<double>(pair_count * frames_per_speaker)},
          {"invalid_frames", invalid_count},
          {"voice_server_cores", {to_seconds(cpu_time) / to_seconds(elapsed_time)}}};
}

}  // namespace nimbara::bench
