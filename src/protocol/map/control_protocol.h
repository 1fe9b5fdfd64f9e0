// The protocol between the command, which is `flockfork map` or `flockfork serve`, and the preload
// shim on the parent's host.
//
// Each call is one connection to the command's Unix socket, with one Request and one reply: a
// 64-bit size and a payload. Integers are little-endian.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/unique_fd.h"
#include "flockfork.h"

namespace flockfork::map_protocol {

inline constexpr uint32_t kVersion = 6;

enum class Operation : uint32_t {
  // Reply: the ProcessPolicy of the calling process. A refused process gets no reply.
  kGetPolicy = 1,
  // Like kGetPolicy, for a process that opens an input, whatever its arguments are.
  kGetPolicyAtOpen = 5,
  // The calling process creates a System V shared memory segment.
  kAnnounceSegment = 7,
  // The program is at its fork point. Carries a descriptor that the command keeps open.
  kAnnounceFork = 2,
  // text is an error that ends the command.
  kReportFailure = 3,
  // Reply: the parent's next Order. After a fork, text is its ID or, with error_number, its error.
  // If
  // the connection ends without a reply, either side knows that the other is lost.
  kGetOrder = 4,
};

struct Request {
  uint32_t version = kVersion;
  Operation operation{};
  int32_t error_number = 0;
  std::array<char, 1024> text{};

  void SetText(std::string_view new_text) { new_text.copy(text.data(), text.size() - 1); }
  std::string GetText() const { return {text.data(), strnlen(text.data(), text.size())}; }
};

struct ForkParameters {
  // The result points into this object and to `clone_hosts`.
  ff_fork_attributes GetAttributes(const char* clone_hosts) const {
    ff_fork_attributes result = attributes;
    result.label = label.data();
    result.clone_hosts = *clone_hosts != '\0' ? clone_hosts : nullptr;
    result.task_queue = queue_address.queue_id != 0 ? &queue_address : nullptr;
    return result;
  }

  ff_fork_options options{};
  ff_fork_attributes attributes{};  // Its pointers are ignored.
  ff_task_queue_address queue_address{};
  std::array<char, 128> label{};
};

struct ForkCommand {
  ForkParameters parameters;
  std::string clone_hosts;  // Empty selects the parent's default.
};

struct Order {
  enum class Kind : uint32_t {
    kExit,
    kExitWithoutMatch,  // With the no_match_exit_status.
    kFork,              // The clone hosts follow the Order.
    kRemoveFile,        // At the exit, if the path that follows the Order has the inode removal_id.
    kRemoveSharedSegment,
    kWriteLog,  // The text for standard error follows the Order.
  };
  Kind kind{};
  ForkParameters fork;
  uint64_t removal_id = 0;
};

// Returns a socket that listens on `socket_path`. Here and below, the path can have any length.
absl::StatusOr<UniqueFd> CreateListener(const std::string& socket_path);

// Connects to `socket_path` and sends `request`, with `attached_fd` unless that is negative.
absl::StatusOr<UniqueFd> SendRequest(const std::string& socket_path, const Request& request,
                                     int attached_fd = -1);

// Ignores a failure: the peer has ended, which the command detects in other ways.
void SendReply(int connection_fd, std::string_view payload);
absl::StatusOr<std::string> ReceiveReply(int connection_fd);

// SendRequest, then ReceiveReply.
absl::StatusOr<std::string> CallCommand(const std::string& socket_path, const Request& request,
                                        int attached_fd = -1);

// Makes the command fail with `error`, or prints `error` if the command does not answer. Then ends
// the calling process with status 1.
[[noreturn]] void ReportFailureAndExit(const std::string& socket_path, const absl::Status& error);

void PrintError(const absl::Status& error);

// Prints `error` and ends the calling process with status 1.
[[noreturn]] void PrintErrorAndExit(const absl::Status& error);

}  // namespace flockfork::map_protocol
