#include "files/view/fuse_server.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <future>
#include <span>

#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "base/time.h"
#include "process/mounts.h"
#include "system/private_descriptors.h"

namespace flockfork {
namespace {

constexpr Duration kSpinDuration = 100us;

fuse_session* CreateSession(const fuse_lowlevel_ops& operations, void* user_data, int device_fd) {
  char program_name[] = "flockforkd";
  char* argument_list[] = {program_name};
  fuse_args arguments = FUSE_ARGS_INIT(1, argument_list);
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, user_data);
  fuse_opt_free_args(&arguments);
  if (session == nullptr) return nullptr;
  if (fuse_session_mount(session, absl::StrCat("/dev/fd/", device_fd).c_str()) == 0) return session;
  fuse_session_destroy(session);
  return nullptr;
}

absl::StatusOr<UniqueFd> OpenFuseDevice() {
  UniqueFd device(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device.IsValid()) return MakeErrnoError("opening /dev/fuse failed; run modprobe fuse");
  return device;
}

// A process makes its requests in bursts, and waking this thread for each one would double their
// latency.
bool WaitForEvents(std::span<pollfd> entries) {
  for (const TimePoint deadline = Clock::now() + kSpinDuration; Clock::now() < deadline;
       sched_yield()) {
    if (poll(entries.data(), entries.size(), 0) > 0) return true;
  }
  return TEMP_FAILURE_RETRY(poll(entries.data(), entries.size(), -1)) > 0;
}

}  // namespace

absl::StatusOr<std::unique_ptr<FuseServer>> FuseServer::Start(const fuse_lowlevel_ops& operations,
                                                              void* user_data) {
  std::unique_ptr<FuseServer> server(new FuseServer);
  FF_ASSIGN_OR_RETURN(server->connection_, OpenFuseDevice());
  FF_ASSIGN_OR_RETURN(server->mount_, server->CreateMount());
  FF_ASSIGN_OR_RETURN(const UniqueFd device, OpenFuseDevice());
  const uint32_t connection_fd = server->connection_.Get();
  server->wake_event_.Reset(eventfd(0, EFD_CLOEXEC));
  if (!server->wake_event_.IsValid() ||
      ioctl(device.Get(), FUSE_DEV_IOC_CLONE, &connection_fd) != 0) {
    return MakeErrnoError("creating the descriptors of a FUSE server failed");
  }
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_STREAM));
  server->device_socket_ = std::move(sockets.local);
  server->remote_socket_fd_ = sockets.remote.Get();
  server->device_fd_ = device.Get();
  std::promise<bool> is_started;
  std::future<bool> result = is_started.get_future();
  server->thread_ = std::jthread([&operations, user_data, self = server.get(), fd = device.Get(),
                                  is_started = std::move(is_started)]() mutable {
    pthread_setname_np(pthread_self(), "ff-fuse");
    fuse_session* const session =
        IsolateDescriptors({fd, self->wake_event_.Get(), self->remote_socket_fd_})
            ? CreateSession(operations, user_data, fd)
            : nullptr;
    is_started.set_value(session != nullptr);
    if (session != nullptr) self->ServeRequests(session);
  });
  if (!result.get()) return absl::InternalError("starting a FUSE session failed");
  return server;
}

FuseServer::~FuseServer() {
  const absl::MutexLock lock(&mutex_);
  is_stopped_ = true;
  eventfd_write(wake_event_.Get(), 1);
}

absl::StatusOr<UniqueFd> FuseServer::CreateMount() const {
  return CreateDetachedMount("fuse",
                             {absl::StrCat("fd=", connection_.Get()), "rootmode=40000", "user_id=0",
                              "group_id=0", "allow_other"},
                             MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV);
}

absl::StatusOr<FuseReferences> FuseServer::CreateReferences() {
  PostReply([this] {
    if (SendAll(remote_socket_fd_, "", 1, device_fd_) != 0) SendAll(remote_socket_fd_, "", 1);
  });
  FuseReferences references{UniqueFd(fcntl(connection_.Get(), F_DUPFD_CLOEXEC, 0))};
  char byte = 0;
  ReceiveAll(device_socket_.Get(), &byte, sizeof byte, &references.device);
  if (references.connection.IsValid() && references.device.IsValid()) return references;
  return absl::ResourceExhaustedError("cannot duplicate the descriptors of a FUSE server");
}

void FuseServer::PostReply(std::function<void()> send_reply) {
  {
    const absl::MutexLock lock(&mutex_);
    replies_.push_back(std::move(send_reply));
  }
  eventfd_write(wake_event_.Get(), 1);
}

bool FuseServer::SendPostedReplies() {
  eventfd_t count = 0;
  eventfd_read(wake_event_.Get(), &count);
  absl::ReleasableMutexLock lock(&mutex_);
  const std::vector<std::function<void()>> replies = std::exchange(replies_, {});
  const bool is_stopped = is_stopped_;
  lock.Release();
  for (const auto& send_reply : replies) send_reply();
  return !is_stopped;
}

void FuseServer::ServeRequests(fuse_session* session) {
  session_ = session;
  fuse_buf buffer{};
  pollfd entries[] = {{fuse_session_fd(session), POLLIN}, {wake_event_.Get(), POLLIN}};
  while (fuse_session_exited(session) == 0 && WaitForEvents(entries)) {
    if (entries[1].revents != 0 && !SendPostedReplies()) break;
    if (entries[0].revents != 0 && fuse_session_receive_buf(session, &buffer) > 0) {
      fuse_session_process_buf(session, &buffer);
    }
  }
  std::free(buffer.mem);
  fuse_session_unmount(session);
  fuse_session_destroy(session);
}

}  // namespace flockfork
