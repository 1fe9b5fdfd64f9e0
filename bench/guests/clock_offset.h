// Estimates the offset between a clone's CLOCK_REALTIME and the parent's from UDP round trips.
// Flockfork's own messages would not do: they wait for etcd in one direction only.
#pragma once

#include <arpa/inet.h>
#include <sys/socket.h>

#include <algorithm>
#include <limits>
#include <thread>

#include "base/unique_fd.h"
#include "guest_support.h"

namespace flockfork::bench {

struct ClockOffset {
  double offset_seconds = 0;  // Add it to the clone's time to get the parent's.
  double uncertainty_seconds = 0;
};

// Create it before the fork, so that the clones inherit the endpoint.
class ParentClock {
 public:
  // `address` is that of the parent's host, or empty if all hosts share one clock. A socket cannot
  // be forked, so this only picks a port.
  explicit ParentClock(const std::string& address) {
    if (address.empty()) return;
    endpoint_ = {.sin_family = AF_INET, .sin_addr = {inet_addr(address.c_str())}};
    socklen_t size = sizeof endpoint_;
    getsockname(OpenSocket(bind).Get(), reinterpret_cast<sockaddr*>(&endpoint_), &size);
  }

  // Parent, after the fork. Answers MeasureOffset until the result is destroyed.
  std::jthread StartServer() const {
    if (IsShared()) return {};
    return std::jthread([socket = OpenSocket(bind)](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        Probe probe;
        sockaddr client{};
        socklen_t size = sizeof client;
        if (recvfrom(socket.Get(), &probe, sizeof probe, 0, &client, &size) < 0) continue;
        probe.parent_time = GetUnixSeconds();
        sendto(socket.Get(), &probe, sizeof probe, 0, &client, size);
      }
    });
  }

  // Clone. Each round trip bounds the offset from both sides.
  ClockOffset MeasureOffset() const {
    if (IsShared()) return {};
    const UniqueFd socket = OpenSocket(connect);
    double lower_bound = -std::numeric_limits<double>::infinity();
    double upper_bound = std::numeric_limits<double>::infinity();
    for (int round_trip_count = 0; round_trip_count < kRoundTripCount;) {
      std::this_thread::sleep_for(kProbeInterval);
      Probe probe{.send_time = GetUnixSeconds()};
      send(socket.Get(), &probe, sizeof probe, 0);
      if (recv(socket.Get(), &probe, sizeof probe, 0) != sizeof probe) continue;
      lower_bound = std::max(lower_bound, probe.parent_time - GetUnixSeconds());
      upper_bound = std::min(upper_bound, probe.parent_time - probe.send_time);
      ++round_trip_count;
    }
    return {(lower_bound + upper_bound) / 2, (upper_bound - lower_bound) / 2};
  }

 private:
  static constexpr int kRoundTripCount = 8;
  static constexpr std::chrono::milliseconds kProbeInterval{10};
  static constexpr timeval kReceiveTimeout{.tv_usec = 50'000};

  struct Probe {
    double send_time = 0;
    double parent_time = 0;
  };

  bool IsShared() const { return endpoint_.sin_port == 0; }

  // `attach` is bind or connect.
  UniqueFd OpenSocket(int (*attach)(int, const sockaddr*, socklen_t)) const {
    UniqueFd fd(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    setsockopt(fd.Get(), SOL_SOCKET, SO_RCVTIMEO, &kReceiveTimeout, sizeof kReceiveTimeout);
    if (attach(fd.Get(), reinterpret_cast<const sockaddr*>(&endpoint_), sizeof endpoint_) != 0) {
      ExitWithError(MakeErrnoError("cannot open the clock's socket").ToString());
    }
    return fd;
  }

  sockaddr_in endpoint_{};
};

}  // namespace flockfork::bench
