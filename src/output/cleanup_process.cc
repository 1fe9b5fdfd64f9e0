#include "output/cleanup_process.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <functional>
#include <map>

#include "base/descriptor_limit.h"
#include "base/file_io.h"
#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "base/text_file.h"
#include "output/file_identity.h"

namespace flockfork {
namespace {

struct Request {
  CleanupFunction function = nullptr;     // Its argument is in an attached file.
  std::pair<uint64_t, int64_t> identity;  // From ReadFileIdentity, if `key` is a path.
  DescriptorCondition condition = nullptr;
  DescriptorFunction descriptor_function = nullptr;
  ContentVersion version;
  std::array<char, PATH_MAX + 1> key{};
};

struct DescriptorAction {
  DescriptorCondition condition = nullptr;
  DescriptorFunction function = nullptr;
  UniqueFd fd;
  ContentVersion version;
};

int connection_fd = -1;

void RemoveEntry(const std::string& path, std::pair<uint64_t, int64_t> identity) {
  std::error_code error;
  if (ReadFileIdentity(path) == identity) std::filesystem::remove_all(path, error);
}

void ServeRequests(int fd) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_NAME, "ff-map-cleanup");
  dup2(fd, STDIN_FILENO);
  close_range(STDOUT_FILENO, UINT32_MAX, /*flags=*/0);
  RaiseDescriptorLimit();
  std::map<std::string, std::function<void()>> actions;
  std::map<std::string, DescriptorAction> descriptor_actions;
  Request request;
  for (UniqueFd file; ReceiveAll(STDIN_FILENO, &request, sizeof request, &file) == 0;
       file.Reset()) {
    const std::string key = request.key.data();
    if (request.function != nullptr) {
      actions[key] =
          std::bind_front(request.function, ReadToEnd(file.Get(), key, SSIZE_MAX).value_or(""));
    } else if (request.descriptor_function != nullptr) {
      descriptor_actions[key] = {request.condition, request.descriptor_function,
                                 UniqueFd(file.Release()), request.version};
    } else if (request.identity.first != 0) {
      actions[key] = std::bind_front(RemoveEntry, key, request.identity);
    } else {
      actions.erase(key);
      descriptor_actions.erase(key);
    }
  }
  std::erase_if(descriptor_actions, [](const auto& entry) {
    return !entry.second.condition(entry.first, entry.second.fd.Get());
  });
  for (const auto& [key, action] : actions) action();
  for (const auto& [path, action] : descriptor_actions)
    action.function(path, action.fd.Get(), action.version);
}

void SendRequest(Request request, const std::string& key, int attached_fd = -1) {
  key.copy(request.key.data(), PATH_MAX);
  if (connection_fd >= 0) SendAll(connection_fd, &request, sizeof request, attached_fd);
}

}  // namespace

void StartCleanupProcess() {
  if (connection_fd >= 0) return;
  absl::StatusOr<SocketPair> sockets = CreateSocketPair(SOCK_SEQPACKET);
  const pid_t pid = sockets.ok() ? fork() : -1;
  if (pid < 0) return;
  if (pid == 0) {
    setsid();
    if (fork() == 0) ServeRequests(sockets->remote.Get());
    _exit(EXIT_SUCCESS);
  }
  waitpid(pid, nullptr, /*options=*/0);
  connection_fd = sockets->local.Release();
}

void ScheduleCleanup(const std::filesystem::path& path) {
  SendRequest({.identity = ReadFileIdentity(path)}, path);
}

void ScheduleCleanupCall(const std::string& key, CleanupFunction function,
                         const std::string& argument) {
  const UniqueFd file(memfd_create("cleanup-argument", MFD_CLOEXEC));
  if (WriteFullyAt(file.Get(), 0, std::as_bytes(std::span(argument))).ok()) {
    SendRequest({.function = function}, key, file.Get());
  }
}

void ScheduleDescriptorCall(DescriptorCondition condition, DescriptorFunction function,
                            const std::string& path, int fd, ContentVersion version) {
  SendRequest({.condition = condition, .descriptor_function = function, .version = version}, path,
              fd);
}

void CancelCleanup(const std::string& key) { SendRequest({}, key); }

}  // namespace flockfork
