// Blocking transfers on Unix stream sockets. Header-only and free of dependencies so that
// libflockfork can use it. Functions return 0 or a negative errno value and retry after EINTR.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <cstddef>
#include <cstring>

#include "base/unique_fd.h"

namespace flockfork {

// Sends `size` bytes. If `attached_fd` is not negative, it travels with the first byte.
inline int SendAll(int socket_fd, const void* data, size_t size, int attached_fd = -1) {
  iovec remainder{const_cast<void*>(data), size};
  while (remainder.iov_len > 0) {
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
    msghdr message{.msg_iov = &remainder, .msg_iovlen = 1};
    if (attached_fd >= 0) {
      message.msg_control = control;
      message.msg_controllen = sizeof control;
      cmsghdr* header = CMSG_FIRSTHDR(&message);
      header->cmsg_len = CMSG_LEN(sizeof(int));
      header->cmsg_level = SOL_SOCKET;
      header->cmsg_type = SCM_RIGHTS;
      std::memcpy(CMSG_DATA(header), &attached_fd, sizeof(int));
    }
    const ssize_t sent_bytes = sendmsg(socket_fd, &message, MSG_NOSIGNAL);
    if (sent_bytes < 0 && errno == EINTR) continue;
    if (sent_bytes < 0) return -errno;
    attached_fd = -1;
    remainder = {static_cast<char*>(remainder.iov_base) + sent_bytes,
                 remainder.iov_len - sent_bytes};
  }
  return 0;
}

// Receives `size` bytes; an earlier end of the stream gives -ECONNRESET. Stores an attached
// descriptor in `attached_fd` if that is not null. The kernel closes all other attached ones.
inline int ReceiveAll(int socket_fd, void* data, size_t size, UniqueFd* attached_fd = nullptr) {
  iovec remainder{data, size};
  while (remainder.iov_len > 0) {
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
    msghdr message{.msg_iov = &remainder, .msg_iovlen = 1};
    if (attached_fd != nullptr) {
      message.msg_control = control;
      message.msg_controllen = CMSG_LEN(sizeof(int));  // CMSG_SPACE would admit a second one.
    }
    const ssize_t received_bytes = recvmsg(socket_fd, &message, MSG_CMSG_CLOEXEC);
    if (received_bytes < 0 && errno == EINTR) continue;
    if (received_bytes < 0) return -errno;
    if (received_bytes == 0) return -ECONNRESET;
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    if (attached_fd != nullptr && header != nullptr && header->cmsg_type == SCM_RIGHTS &&
        header->cmsg_len == CMSG_LEN(sizeof(int))) {
      int fd = -1;
      std::memcpy(&fd, CMSG_DATA(header), sizeof fd);
      attached_fd->Reset(fd);
    }
    remainder = {static_cast<char*>(remainder.iov_base) + received_bytes,
                 remainder.iov_len - received_bytes};
  }
  return 0;
}

inline int MakeUnixAddress(const char* path, sockaddr_un& address) {
  address = {.sun_family = AF_UNIX};
  const size_t path_length = std::strlen(path);
  if (path_length >= sizeof address.sun_path) return -ENAMETOOLONG;
  std::memcpy(address.sun_path, path, path_length);
  return 0;
}

inline int ConnectUnixSocket(const char* path, UniqueFd& connection) {
  sockaddr_un address{};
  if (const int error = MakeUnixAddress(path, address); error != 0) return error;
  connection.Reset(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!connection.IsValid()) return -errno;
  while (connect(connection.Get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    if (errno != EINTR) return -errno;
  }
  return 0;
}

}  // namespace flockfork
