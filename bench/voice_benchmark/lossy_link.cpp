#include "bench/voice_benchmark/lossy_link.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <fstream>
#include <random>
#include <string>
#include <system_error>

namespace nimbara::bench {
namespace {

constexpr std::string_view device_name = "voice";

int check_call(int result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

ifreq make_request(std::string_view name) {
  ifreq request{};
  name.copy(std::data(request.ifr_name), IFNAMSIZ - 1);
  return request;
}

int create_device() {
  check_call(::unshare(CLONE_NEWNET), "cannot create a network namespace");
  const int device = check_call(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                                "cannot open /dev/net/tun");
  ifreq request = make_request(device_name);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check_call(::ioctl(device, TUNSETIFF, &request), "TUNSETIFF");
  const int control = check_call(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket");
  for (const auto& [operation, host] : {std::pair(SIOCSIFADDR, LossyLink::local_host),
                                        std::pair(SIOCSIFDSTADDR, LossyLink::remote_host)}) {
    sockaddr_in address{.sin_family = AF_INET};
    ::inet_pton(AF_INET, host, &address.sin_addr);
    std::memcpy(&request.ifr_addr, &address, sizeof address);
    check_call(::ioctl(control, operation, &request), "cannot set the device's address");
  }
  request.ifr_qlen = 16'384;  // A round's burst must not overflow it.
  check_call(::ioctl(control, SIOCSIFTXQLEN, &request), "SIOCSIFTXQLEN");
  for (const std::string_view name : {device_name, std::string_view("lo")}) {
    request = make_request(name);
    request.ifr_flags = IFF_UP;
    check_call(::ioctl(control, SIOCSIFFLAGS, &request), "SIOCSIFFLAGS");
  }
  ::close(control);
  return device;
}

// Returns each IPv4 packet with its addresses swapped, which changes no checksum.
void reflect_packets(const std::stop_token& stop, int device, Duration delay,
                     double loss_fraction) {
  constexpr std::ptrdiff_t source_offset = 12;
  constexpr std::ptrdiff_t destination_offset = 16;
  std::mt19937 random(std::random_device{}());
  std::bernoulli_distribution is_lost(loss_fraction);
  std::deque<std::pair<Instant, std::string>> packets;
  std::array<char, 2'048> buffer{};
  while (!stop.stop_requested()) {
    for (ssize_t size = 0; (size = ::read(device, buffer.data(), buffer.size())) > 0;) {
      if (buffer[0] >> 4 != 4 || is_lost(random)) continue;
      std::swap_ranges(buffer.begin() + source_offset, buffer.begin() + destination_offset,
                       buffer.begin() + destination_offset);
      packets.emplace_back(Instant::clock::now() + delay, std::string(buffer.data(), size));
    }
    for (const Instant now = Instant::clock::now();
         !packets.empty() && packets.front().first <= now; packets.pop_front()) {
      std::ignore = ::write(device, packets.front().second.data(), packets.front().second.size());
    }
    pollfd entry{.fd = device, .events = POLLIN};
    ::poll(&entry, 1, /*timeout=*/1);
  }
  ::close(device);
}

}  // namespace

LossyLink::LossyLink(Duration round_trip, double loss_fraction,
                     const std::string& congestion_control)
    : thread_(reflect_packets, create_device(), round_trip / 2, loss_fraction) {
  if (congestion_control.empty()) return;
  // The setting belongs to the new namespace.
  std::ofstream setting("/proc/sys/net/ipv4/tcp_congestion_control");
  if (!(setting << congestion_control << std::flush))
    throw std::runtime_error("the kernel refuses the congestion control " + congestion_control);
}

}  // namespace nimbara::bench
