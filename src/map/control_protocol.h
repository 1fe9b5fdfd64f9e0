// The protocol between `flockfork map` and the preload shim.
//
// Each call is one connection to the command's Unix socket, with one Request and one Reply. A clone
// sends the same bytes as messages. The parent answers kReadInput and the two removals itself
// and relays the others. Every request is idempotent, so a clone repeats it until a reply arrives.
// Integers are little-endian.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork::map_protocol {

inline constexpr uint32_t kVersion = 3;

enum class Operation : uint32_t {
  // The program is at its fork point. Carries a descriptor that the command keeps open.
  kAnnounceFork = 1,
  // text is the fork ID. The reply follows once all slices are merged. If the connection ends
  // without it, either side knows that the other is lost.
  kReportFork = 2,
  // text is an error that a restart cannot cure.
  kReportFailure = 3,
  // Reply payload: the Slice of clone_id in input_index, or nothing if it is not yet planned.
  kGetSlice = 4,
  // Reply payload: byte_count bytes of input_index from offset `value`, or fewer at its end.
  // byte_count is at most kRawBlockBytes.
  kReadInput = 5,
  // clone_id has passed `value` records of input_index to the program, and received
  // byte_count bytes of it from the parent.
  kReportProgress = 6,
  // Reply payload: the FileVersion of input_index. Carries a descriptor of that file.
  kOpenInput = 7,
  // Reply payload: the ProcessPolicy of the calling process. A refused process gets no reply.
  kGetPolicy = 8,
  // The parent is ready to fork. text is the ID of its previous fork of samples, if any. Reply
  // payload: one sample for each clone of the next such fork, or none for the job's own fork.
  kGetSamples = 9,
  // The parent removes its System V shared memory segment with the ID `value`.
  kRemoveSharedSegment = 10,
  // Once the job is complete, the parent removes the path `text` if it has the inode `value`.
  kRemoveFile = 11,
};

struct Request {
  uint32_t version = kVersion;
  Operation operation{};
  uint64_t request_id = 0;
  uint32_t clone_id = 0;
  uint32_t input_index = 0;
  uint64_t value = 0;
  uint64_t byte_count = 0;
  std::array<char, 1024> text{};

  void SetText(std::string_view new_text) { new_text.copy(text.data(), text.size() - 1); }
  std::string GetText() const { return {text.data(), strnlen(text.data(), text.size())}; }
};

struct Reply {
  uint64_t request_id = 0;
  uint64_t payload_bytes = 0;
};

// Returns a socket that listens on `socket_path`. Here and below, the path can have any length.
absl::StatusOr<UniqueFd> CreateListener(const std::string& socket_path);

// Connects to `socket_path` and sends `request`, with `attached_fd` unless that is negative.
absl::StatusOr<UniqueFd> SendRequest(const std::string& socket_path, const Request& request,
                                     int attached_fd = -1);

// Returns the bytes of a Reply followed by its payload. Stores an attached descriptor in
// `attached_fd` unless that is null.
absl::StatusOr<std::string> ReceiveReply(int connection_fd, UniqueFd* attached_fd = nullptr);

// SendRequest, then ReceiveReply.
absl::StatusOr<std::string> CallCommand(const std::string& socket_path, const Request& request,
                                        int attached_fd = -1);

// Like CallCommand, but returns only the payload.
absl::StatusOr<std::string> FetchPayload(const std::string& socket_path, const Request& request);

// Makes the command fail with `error`, or prints `error` if the command does not answer. Then ends
// the calling process with status 1.
[[noreturn]] void ReportFailureAndExit(const std::string& socket_path, const absl::Status& error);

void PrintError(const absl::Status& error);

// Prints `error` and ends the calling process with status 1.
[[noreturn]] void PrintErrorAndExit(const absl::Status& error);

}  // namespace flockfork::map_protocol
