#include "guest/fork_arguments.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <string_view>

#include "guest/last_error.h"

namespace flockfork::guest {
namespace {

static_assert(FF_FORK_STDOUT_IS_RESULT == guest_protocol::kStdoutIsResult);
static_assert(FF_FORK_NO_STANDBY == guest_protocol::kNoStandby);
static_assert(FF_FORK_DETACH_DESCRIPTORS == guest_protocol::kDetachDescriptors);
static_assert(FF_FORK_ELASTIC == guest_protocol::kElastic);
static_assert(FF_FORK_CALLING_THREAD == guest_protocol::kCallingThread);

int ValidateOptions(const ff_fork_options& options) {
  if (options.clone_count == 0) {
    return SetLastError(-EINVAL, "ff_fork: clone_count must be at least 1");
  }
  if (options.min_clone_count > options.clone_count) {
    return SetLastError(-EINVAL, "ff_fork: min_clone_count=%u exceeds clone_count=%u",
                        options.min_clone_count, options.clone_count);
  }
  // As in fork(2), a limit on the number of processes gives EAGAIN.
  const uint32_t required_count =
      options.min_clone_count != 0 ? options.min_clone_count : options.clone_count;
  if (required_count > guest_protocol::kMaxCloneCount) {
    return SetLastError(-EAGAIN,
                        "ff_fork: %u clones are required, but a fork uses at most %u hosts",
                        required_count, guest_protocol::kMaxCloneCount);
  }
  if (options.max_attempts > guest_protocol::kMaxAttempts) {
    return SetLastError(-EINVAL, "ff_fork: max_attempts=%u exceeds the limit of %u",
                        options.max_attempts, guest_protocol::kMaxAttempts);
  }
  return 0;
}

size_t MeasureCloneHosts(const char* clone_hosts) {
  size_t size_bytes = 0;
  VisitCloneHosts(clone_hosts, [&](std::string_view part) { size_bytes += part.size(); });
  return size_bytes;
}

int ValidateAttributes(const ff_fork_attributes& attributes) {
  constexpr uint32_t kLibraryFlags =
      FF_FORK_CANCELLABLE | FF_FORK_KEEP_PROCESS_ID | kMayReplaceProcessId;
  if ((attributes.flags & ~(guest_protocol::kAllForkFlags | kLibraryFlags)) != 0) {
    return SetLastError(-EINVAL, "ff_fork: flags=%#x has an unknown bit", attributes.flags);
  }
  if ((attributes.flags & FF_FORK_CALLING_THREAD) != 0 &&
      (attributes.flags & FF_FORK_KEEP_PROCESS_ID) != 0) {
    return SetLastError(-EINVAL,
                        "ff_fork: FF_FORK_KEEP_PROCESS_ID excludes FF_FORK_CALLING_THREAD, whose "
                        "clones are copies of a fork(2) child");
  }
  if (attributes.task_queue != nullptr && attributes.task_queue->queue_id == 0) {
    return SetLastError(-EINVAL,
                        "ff_fork: the queue's address is not a result of ff_open_task_queue");
  }
  if (MeasureCloneHosts(attributes.clone_hosts) > guest_protocol::kMaxCloneHostsBytes) {
    return SetLastError(-EINVAL, "ff_fork: clone_hosts exceeds the limit of %zu bytes",
                        guest_protocol::kMaxCloneHostsBytes);
  }
  return 0;
}

}  // namespace

int ValidateForkCall(const ff_fork_options& options, const ff_fork_attributes& attributes) {
  const int error = ValidateOptions(options);
  return error != 0 ? error : ValidateAttributes(attributes);
}

guest_protocol::ForkArguments MakeForkArguments(const ff_fork_options& options,
                                                const ff_fork_attributes& attributes) {
  guest_protocol::ForkArguments arguments{
      .clone_count = std::min(options.clone_count, guest_protocol::kMaxCloneCount),
      .min_clone_count = options.min_clone_count,
      .max_attempts = options.max_attempts,
      .flags = attributes.flags & guest_protocol::kAllForkFlags,
      .core_count = attributes.core_count,
      .memory_bytes = attributes.memory_bytes,
      .queue_timeout_ms = attributes.queue_timeout_ms};
  arguments.calling_tid = gettid();
  if ((attributes.flags & FF_FORK_FILE_TIME) != 0) arguments.file_time_ns = attributes.file_time_ns;
  if ((attributes.flags & FF_FORK_INITIAL_CLONE_COUNT) != 0) {
    arguments.initial_clone_count = attributes.initial_clone_count;
  }
  arguments.clone_hosts_bytes = MeasureCloneHosts(attributes.clone_hosts);
  if (attributes.label != nullptr) {
    std::strncpy(arguments.label, attributes.label, sizeof arguments.label - 1);
  }
  if (const ff_task_queue_address* queue = attributes.task_queue; queue != nullptr) {
    arguments.task_queue_id = queue->queue_id;
    std::memcpy(arguments.task_host_name, queue->host_name, sizeof queue->host_name);
  }
  return arguments;
}

}  // namespace flockfork::guest
