#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <thread>

#include "base/status.h"
#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork::fan_out {

inline UniqueFd ListenTcp(uint32_t ipv4_address, uint16_t port) {
  UniqueFd fd(socket(AF_INET, SOCK_STREAM, 0));
  const int is_enabled = 1;
  setsockopt(fd.Get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  const sockaddr_in address{AF_INET, htons(port), {htonl(ipv4_address)}};
  FF_CHECK(bind(fd.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  FF_CHECK(listen(fd.Get(), SOMAXCONN) == 0);
  return fd;
}

// Repeats the attempt until the peer listens.
inline UniqueFd ConnectTcp(uint32_t ipv4_address, uint16_t port) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(ipv4_address)}};
  while (true) {
    UniqueFd fd(socket(AF_INET, SOCK_STREAM, 0));
    const int is_enabled = 1;
    setsockopt(fd.Get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
    if (connect(fd.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
      return fd;
    }
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace flockfork::fan_out
