// An HTTP server for unit tests.
#pragma once

#include <absl/strings/str_format.h>
#include <arpa/inet.h>

#include <functional>
#include <thread>

#include "base/socket_io.h"
#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

inline std::string FormatReply(const std::string& status, const std::string& headers = "",
                               const std::string& body = "") {
  return absl::StrFormat("HTTP/1.1 %s\r\nConnection: close\r\n%sContent-Length: %d\r\n\r\n%s",
                         status, headers, body.size(), body);
}

// Answers one request on each connection to a loopback port.
class TestServer {
 public:
  // `fd` is the connection, whose next byte is the first of the request's body.
  using Handler = std::function<void(int fd, const std::string& request)>;

  explicit TestServer(const std::function<std::string(const std::string& request)>& answer_request,
                      const std::string& host = "127.0.0.1", uint16_t port = 0)
      : TestServer([answer_request](int fd,
                                    const auto& request) { SendText(fd, answer_request(request)); },
                   host, port) {}

  explicit TestServer(Handler handle_request, const std::string& host = "127.0.0.1",
                      uint16_t port = 0) {
    sockaddr_in address{
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(host.c_str())}};
    socklen_t address_bytes = sizeof address;
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    const int is_enabled = 1;
    setsockopt(listener_.Get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
    FF_CHECK(bind(listener_.Get(), generic_address, address_bytes) == 0);
    FF_CHECK(listen(listener_.Get(), SOMAXCONN) == 0);
    FF_CHECK(getsockname(listener_.Get(), generic_address, &address_bytes) == 0);
    port_ = ntohs(address.sin_port);
    url_ = absl::StrCat("http://", host, ":", port_);
    thread_ = std::jthread([this, handle_request = std::move(handle_request)] {
      while (true) {
        const UniqueFd connection(accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
        if (!connection.IsValid()) return;
        std::string request;
        for (char byte = 0;
             !request.ends_with("\r\n\r\n") && read(connection.Get(), &byte, 1) > 0;) {
          request += byte;
        }
        if (!request.empty()) handle_request(connection.Get(), request);
      }
    });
  }
  TestServer(const TestServer&) = delete;
  ~TestServer() { shutdown(listener_.Get(), SHUT_RDWR); }

  static bool SendText(int fd, std::string_view text) {
    return SendAll(fd, text.data(), text.size()) == 0;
  }

  const std::string& GetUrl() const { return url_; }
  uint16_t GetPort() const { return port_; }
  int GetListener() const { return listener_.Get(); }

 private:
  const UniqueFd listener_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  uint16_t port_ = 0;
  std::string url_;
  std::jthread thread_;
};

}  // namespace flockfork
