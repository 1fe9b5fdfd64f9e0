// The protocol between libflockfork and flockforkd on the guest socket, a Unix stream socket.
//
// Each API call opens one connection, sends one Request and its payload, and reads one Reply and
// its payload. The daemon identifies the member by fork_id and the socket's peer credentials, so a
// handle holds no descriptor and survives a restart of the daemon. Integers are little-endian.
#pragma once

#include <cstddef>
#include <cstdint>

namespace flockfork::guest_protocol {

inline constexpr uint32_t kVersion = 4;
inline constexpr char kSocketPathVariable[] = "FLOCKFORK_SOCKET";
inline constexpr char kCloneHostsVariable[] = "FLOCKFORK_CLONE_HOSTS";
inline constexpr char kDefaultSocketPath[] = "/run/flockfork/guest.sock";

inline constexpr uint32_t kParentId = 0;
inline constexpr uint32_t kMaxCloneCount = 256;
inline constexpr uint32_t kMaxAttempts = 100;
inline constexpr uint32_t kMaxCoreCount = 65536;
inline constexpr uint64_t kMaxMemoryBytes = uint64_t{1} << 48;
inline constexpr uint32_t kDefaultTimeoutMs = 5000;
inline constexpr size_t kMaxMessageBytes = size_t{16} << 20;
inline constexpr size_t kMaxHintCount = 65536;
inline constexpr size_t kMaxCloneHostsBytes = 60000;
inline constexpr size_t kMaxFileRuleBytes = 16384;
inline constexpr size_t kMaxErrorTextBytes = 1023;
inline constexpr size_t kForkIdCapacity = 32;  // Includes the terminating NUL.

enum class Operation : uint32_t {
  // Payload: ForkArguments, the scratch and the prefetch AddressRanges, and the clone hosts. Any
  // reply below can be an error instead, which ends the exchange.
  //   1. The daemon replies with a ForkGrant that has only fork_id set. The value
  //      kHasRetainedImage skips step 2.
  //   2. The guest runs RunCheckpointAgent on the connection. With kCallingThread, a child of the
  //      guest does, after it has identified itself by echoing one byte of the daemon. The guest
  //      forks once that byte has arrived.
  //   3. Parent only: the daemon sends an empty reply before it tries to commit. If the connection
  //      breaks before this reply, no commit can happen. If it breaks later, the outcome is
  //      unknown, and the guest repeats kResolveFork until a daemon answers.
  //   4. The daemon replies with the complete ForkGrant, in the parent and in each clone.
  kFork = 1,
  // An empty reply, RunCheckpointAgent, and a reply whose value is the result of ff_check_fork.
  kCheckFork = 30,
  // Reply: the parent's ForkGrant if the fork is committed; otherwise aborts it and fails.
  kResolveFork = 2,
  // Reads member_id. Reply payload: ff_member.
  kGetMember = 3,
  // Payload: the message for member_id.
  kSendMessage = 4,
  // Reads capacity and timeout_ms. Reply: value is the source ID and the payload is the message.
  // With -EMSGSIZE, value is the size of the message. The message leaves the mailbox only once the
  // guest has acknowledged the reply with one byte. offset can be kIsPoll.
  kReceiveMessage = 5,
  // Reads timeout_ms, and the flags below in offset. The guest acknowledges a success as for
  // kReceiveMessage. A reply with the value kArrivalProposal can precede it. The member arrives
  // only
  // if the guest acknowledges that one, after which only the daemon can time the call out.
  kWaitBarrier = 6,
  // Payload: the result. The library sends the contents of a file as chunks instead: payload_bytes
  // is kChunkedPayload, each chunk follows its uint64_t size, and size 0 ends the result. A stream
  // that breaks earlier commits nothing. The daemon may fail before it has read the payload.
  kCommitResult = 7,
  // Reads timeout_ms. Reply: value is the number of clones that succeeded.
  kJoinClones = 8,
  // Reads member_id, offset and capacity. Reply payload: the bytes, at most kMaxMessageBytes, and
  // fewer than that and than capacity only at the end of the result.
  kReadResult = 9,
  kKillClones = 10,
  // Sent by the parent: member 0 becomes final.
  kCloseCluster = 11,
  // Clone only. offset is the address and capacity is the size.
  kPrefetchMemory = 12,
  // Clone only. offset is the descriptor of a seccomp listener. Payload: the rules, each a
  // FileRuleKind and a NUL-terminated string.
  kForbidFileOutput = 13,
  // Sent at the end of exit(3) by a parent with an open handle. offset is the exit status.
  kReportExit = 14,
  // Payload: ff_task_queue_options. Reply payload: ff_task_queue_address.
  kOpenTaskQueue = 15,
  // offset is the ID of a standalone queue, or 0 for the tasks of fork_id. After the reply, the
  // connection carries the calls of base/task_protocol.h.
  kOpenTaskSession = 16,
  // offset is the ID of a standalone queue.
  kCloseTaskQueue = 17,
  // offset is the ID of the standalone queue for which fork_id was made.
  kAttachFork = 18,
  // Reply: value is the number of clone IDs so far.
  kGetCloneCount = 19,
  // Clone only. offset and capacity are its descriptors for the process's standard output and
  // channel. One reply follows the start, and another the exit. Closing the connection kills it.
  kStartProcess = 20,
  // Reads capacity. Reply payload: the text, without a NUL.
  kGetWaitReason = 25,
  // As kReceiveMessage.
  kReceiveUnfencedMessage = 26,
  // Reply: value is the number.
  kGetMinFreeDiskBytes = 27,
  // Clone only. The reply is followed by one byte, to which the file is attached.
  kOpenScratchFile = 31,
  // From the clone's own process. Gives it zeros for the pages of shared memory that it has not
  // fetched. offset is the address and capacity is the size, both page-aligned.
  kZeroUnfetchedPages = 32,
  // Clone only. Reply payload: the path.
  kFindPrivateFile = 39,
  // Clone only. Replies like kOpenScratchFile, with the directory of
  // protocol/map/worker_directory.h.
  kOpenWorkerDirectory = 40,
  // Clone only, which has lost its handle in execve(2). Reply payload: its ForkGrant.
  kGetCloneGrant = 41,
  // Instead of a payload and a Reply, the frames of proto/job_files.proto follow.
  kAccessJobFiles = 50,
};

// The call is one of several that form a longer wait.
inline constexpr uint64_t kIsPoll = 1;
// The guest has acknowledged kArrivalProposal in an earlier call with kIsPoll.
inline constexpr uint64_t kMayHaveArrived = 2;
inline constexpr int64_t kArrivalProposal = 1;
inline constexpr int64_t kHasRetainedImage = 1;

enum class FileRuleKind : char { kTemporaryDirectory = 'T', kLogPattern = 'L', kAdvice = 'A' };

inline constexpr uint64_t kChunkedPayload = UINT64_MAX;

struct Request {
  uint32_t version = kVersion;
  Operation operation{};
  char fork_id[kForkIdCapacity] = {};
  uint32_t member_id = 0;
  int32_t timeout_ms = -1;
  uint64_t offset = 0;
  uint64_t capacity = 0;
  uint64_t payload_bytes = 0;
};

struct Reply {
  int32_t error = 0;  // 0, or a negative errno value; the payload is then the error text.
  uint32_t payload_bytes = 0;
  int64_t value = 0;
};

// Reply::value of an error that the daemon sends before it has read the request, and that can pass.
inline constexpr int64_t kMayRetry = -1;

// The payload of the reply to kStartProcess that follows a successful exit.
struct ProcessUsage {
  uint64_t cpu_us = 0;
  uint64_t clone_peak_memory_bytes = 0;
};

// Each clone's standard output is its result, committed when the clone exits with status 0.
inline constexpr uint32_t kStdoutIsResult = 1;
inline constexpr uint32_t kNoStandby = 2;
inline constexpr uint32_t kDetachDescriptors = 4;
inline constexpr uint32_t kElastic = 8;
inline constexpr uint32_t kCallingThread = 16;
// Not in flockfork.h. For a job that forks again, and for the jobs of a resident parent.
inline constexpr uint32_t kIgnoreDrain = 64;
inline constexpr uint32_t kFileTime = 256;
inline constexpr uint32_t kInitialCloneCount = 512;
// Not in flockfork.h, like the next. The guest does not run between its forks, so the daemon keeps
// its image, and launches that for later calls with this flag.
inline constexpr uint32_t kRetainImage = 1024;
// Captures and retains the image, and launches nothing. The exchange ends with the reply of step 3,
// and the fork_id of step 1 is the ID of the capture.
inline constexpr uint32_t kCaptureOnly = 2048;
// Not in flockfork.h, like the next two. The clones of this elastic fork only run the tasks of a
// standalone queue, so the pool may suspend them. See docs/queue.md.
inline constexpr uint32_t kPreemptible = 1U << 16;
inline constexpr uint32_t kLowPriority = 1U << 17;
inline constexpr uint32_t kHighPriority = 1U << 18;
inline constexpr uint32_t kAllForkFlags = kStdoutIsResult | kNoStandby | kDetachDescriptors |
                                          kElastic | kCallingThread | kIgnoreDrain | kFileTime |
                                          kInitialCloneCount | kRetainImage | kCaptureOnly |
                                          kPreemptible | kLowPriority | kHighPriority;

// Zero fields select the defaults of ff_fork_options and ff_fork_attributes.
struct ForkArguments {
  uint32_t clone_count = 0;
  uint32_t min_clone_count = 0;
  uint32_t max_attempts = 0;
  uint32_t timeout_ms = 0;
  uint32_t flags = 0;
  uint32_t scratch_range_count = 0;
  uint32_t prefetch_range_count = 0;
  uint32_t core_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t queue_timeout_ms = 0;
  uint64_t clone_hosts_bytes = 0;
  int64_t calling_tid = 0;
  int64_t file_time_ns = 0;
  char label[128] = {};
  // The standalone queue from which the clones claim. ID 0 selects the parent's own queue.
  uint64_t task_queue_id = 0;
  char task_host_name[64] = {};
  uint64_t query_trampoline_address = 0;  // See ParentPause.
  uint64_t initial_clone_count = 0;
};

struct ForkGrant {
  char fork_id[kForkIdCapacity] = {};
  uint32_t member_id = 0;
  uint32_t clone_count = 0;
  uint32_t attempt = 0;
  int32_t channel_fd = -1;  // A further process sets it to the descriptor attached to this reply.
  uint32_t is_elastic = 0;  // If 1, clone_count is a lower bound.
  char socket_path[108] = {};  // The guest socket of the member's host.
};

}  // namespace flockfork::guest_protocol
