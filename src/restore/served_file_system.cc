#include "restore/served_file_system.h"

#define FUSE_USE_VERSION 35
#include <absl/synchronization/mutex.h>
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <future>
#include <map>
#include <thread>

#include "base/condition_variable.h"
#include "process/kernel_time.h"
#include "process/mounts.h"
#include "process/process_socket.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr fuse_ino_t kMissingDirectoryInode = FUSE_ROOT_ID + 1;
constexpr char kMissingDirectoryName[] = "flockfork";
constexpr fuse_ino_t kFirstInode = FUSE_ROOT_ID + 2;
constexpr double kCacheSeconds = 1e9;  // The files never change.

// Runs functions on the thread that it starts, which shares its creator's descriptor table.
class Executor {
 public:
  absl::Status RunTask(std::function<absl::Status()> function) {
    std::packaged_task<absl::Status()> task(std::move(function));
    std::future<absl::Status> result = task.get_future();
    {
      const absl::MutexLock lock(&mutex_);
      task_ = std::move(task);
    }
    task_added_.NotifyOne();
    return result.get();
  }

 private:
  void ServeTasks(const std::stop_token& stop_token) {
    const absl::MutexLock lock(&mutex_);
    while (task_added_.WaitUntil(
        mutex_, TimePoint::max(), stop_token,
        [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return task_.valid(); })) {
      std::exchange(task_, {})();
    }
  }

  absl::Mutex mutex_;
  ConditionVariable task_added_;
  std::packaged_task<absl::Status()> task_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_{[this](const std::stop_token& stop_token) { ServeTasks(stop_token); }};
};

// Gives the calling thread a descriptor table of its own with only `kept_fds` and standard streams.
bool IsolateDescriptors(std::array<int, 3> kept_fds) {
  std::ranges::sort(kept_fds);
  if (close_range(kept_fds.back() + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  for (int first_fd = STDERR_FILENO + 1; const int kept_fd : kept_fds) {
    if (first_fd < kept_fd) close_range(first_fd, kept_fd - 1, 0);
    first_fd = kept_fd + 1;
  }
  return true;
}

absl::StatusOr<UniqueFd> CreateMount(int device_fd) {
  return CreateDetachedMount(
      "fuse",
      {absl::StrCat("fd=", device_fd), "rootmode=40000", "user_id=0", "group_id=0", "allow_other"},
      MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV);
}

}  // namespace

// A process that waits for a FUSE reply cannot be killed until /dev/fuse is closed, and it may be a
// thread of the daemon, which then keeps the daemon's descriptor table open. So the thread that
// serves requests keeps /dev/fuse in a table of its own, and leaves reading pages to the executor.
// That table also has the socket whose closing makes init release its reference to /dev/fuse.
class ServedFileSystem::Server {
 public:
  Server(const proto::Descriptor& descriptor, std::shared_ptr<PageSource> pages,
         std::function<void(const absl::Status&)> on_read_failure)
      : uid_(descriptor.uid()),
        pages_(std::move(pages)),
        on_read_failure_(std::move(on_read_failure)) {
    for (fuse_ino_t inode = kFirstInode; const proto::OpenFile& file : descriptor.open_files()) {
      if (file.has_regular_file()) files_[inode] = file.regular_file();
      ++inode;
    }
  }

  ~Server() {
    eventfd_write(stop_event_.Get(), 1);
    if (thread_.joinable()) thread_.join();
  }

  // The caller closes its `device_fd` and `init_socket_fd` afterwards.
  absl::Status Start(int device_fd, int init_socket_fd) {
    std::promise<bool> is_started;
    std::future<bool> result = is_started.get_future();
    thread_ = std::thread(
        [this, device_fd, init_socket_fd, is_started = std::move(is_started)]() mutable {
          fuse_session* session = CreateSession(device_fd, init_socket_fd);
          session_ = session;
          is_started.set_value(session != nullptr);
          if (session != nullptr) ServeRequests(session);
        });
    return result.get() ? absl::OkStatus() : absl::InternalError("starting a FUSE session failed");
  }

  // The caller must still have the `device_fd` of Start open.
  bool DeleteMissingDirectory() const {
    return fuse_lowlevel_notify_delete(session_, FUSE_ROOT_ID, kMissingDirectoryInode,
                                       kMissingDirectoryName,
                                       sizeof kMissingDirectoryName - 1) == 0;
  }

 private:
  static Server& GetServer(fuse_req_t request) {
    return *static_cast<Server*>(fuse_req_userdata(request));
  }

  fuse_session* CreateSession(int device_fd, int init_socket_fd) {
    static constexpr fuse_lowlevel_ops kOperations = {.lookup = HandleLookup,
                                                      .getattr = HandleGetattr,
                                                      .open = HandleOpen,
                                                      .read = HandleRead,
                                                      .opendir = HandleOpendir};
    if (!stop_event_.IsValid() ||
        !IsolateDescriptors({device_fd, init_socket_fd, stop_event_.Get()})) {
      return nullptr;
    }
    char program_name[] = "flockforkd";
    char* argument_list[] = {program_name};
    fuse_args arguments = FUSE_ARGS_INIT(1, argument_list);
    fuse_session* session = fuse_session_new(&arguments, &kOperations, sizeof kOperations, this);
    fuse_opt_free_args(&arguments);
    if (session == nullptr) return nullptr;
    if (fuse_session_mount(session, absl::StrCat("/dev/fd/", device_fd).c_str()) == 0) {
      return session;
    }
    fuse_session_destroy(session);
    return nullptr;
  }

  void ServeRequests(fuse_session* session) {
    fuse_buf buffer{};
    pollfd entries[] = {{fuse_session_fd(session), POLLIN}, {stop_event_.Get(), POLLIN}};
    while (fuse_session_exited(session) == 0 && TEMP_FAILURE_RETRY(poll(entries, 2, -1)) > 0 &&
           entries[1].revents == 0) {
      if (fuse_session_receive_buf(session, &buffer) > 0)
        fuse_session_process_buf(session, &buffer);
    }
    std::free(buffer.mem);
    fuse_session_unmount(session);
    fuse_session_destroy(session);
  }

  struct stat GetAttributes(fuse_ino_t inode) const {
    struct stat attributes {
      .st_ino = inode, .st_nlink = 1, .st_mode = S_IFDIR | 0500, .st_uid = uid_
    };
    if (const auto file = files_.find(inode); file != files_.end()) {
      attributes.st_mode = S_IFREG | 0400;
      attributes.st_size = static_cast<off_t>(file->second.contents().size_bytes());
      attributes.st_blocks = (attributes.st_size + 511) / 512;
      attributes.st_mtim = ToTimespec(file->second.modification_time_ns());
      attributes.st_ctim = ToTimespec(file->second.identity().change_time_ns());
    }
    return attributes;
  }

  static void HandleLookup(fuse_req_t request, fuse_ino_t /*parent*/, const char* name) {
    const bool is_directory = std::string_view(name) == kMissingDirectoryName;
    const fuse_ino_t inode =
        is_directory ? kMissingDirectoryInode : kFirstInode + ParseNumber(name);
    const fuse_entry_param entry{
        .ino = is_directory || GetServer(request).files_.contains(inode) ? inode : 0,
        .attr = GetServer(request).GetAttributes(inode),
        .attr_timeout = kCacheSeconds,
        .entry_timeout = kCacheSeconds};
    fuse_reply_entry(request, &entry);
  }

  static void HandleGetattr(fuse_req_t request, fuse_ino_t inode, fuse_file_info* /*file*/) {
    const struct stat attributes = GetServer(request).GetAttributes(inode);
    fuse_reply_attr(request, &attributes, kCacheSeconds);
  }

  static void HandleOpen(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file) {
    file->keep_cache = 1;
    file->noflush = 1;  // Closing the file must not wait for the server.
    fuse_reply_open(request, file);
  }

  // Programs such as find(1) open "." without O_DIRECTORY, only to return there. Reading that
  // descriptor fails with ENOSYS.
  static void HandleOpendir(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file) {
    if ((file->flags & O_DIRECTORY) != 0) {
      fuse_reply_err(request, ENOENT);
    } else {
      fuse_reply_open(request, file);
    }
  }

  static void HandleRead(fuse_req_t request, fuse_ino_t inode, size_t size, off_t offset,
                         fuse_file_info* /*file*/) {
    Server& server = GetServer(request);
    // The clone is dead by then, and each further request would wait for the source timeout.
    if (server.has_read_failed_) return static_cast<void>(fuse_reply_err(request, EIO));
    const proto::FileContents& contents = server.files_.at(inode).contents();
    const uint64_t start = std::min<uint64_t>(offset, contents.size_bytes());
    const uint64_t end = std::min(start + size, contents.size_bytes());
    std::vector<std::byte> pages(RoundUp(end, kPageSize) - RoundDown(start, kPageSize));
    const absl::Status status = server.executor_.RunTask([&] {
      absl::Status result =
          server.pages_->ReadPages(contents.first_page() + start / kPageSize, pages);
      if (!result.ok()) server.on_read_failure_(result);
      return result;
    });
    if (status.ok()) {
      fuse_reply_buf(request, reinterpret_cast<char*>(pages.data()) + start % kPageSize,
                     end - start);
    } else {
      server.has_read_failed_ = true;
      fuse_reply_err(request, EIO);
    }
  }

  uid_t uid_;
  std::map<fuse_ino_t, proto::OpenFile::RegularFile> files_;
  std::shared_ptr<PageSource> pages_;
  std::function<void(const absl::Status&)> on_read_failure_;
  fuse_session* session_ = nullptr;
  bool has_read_failed_ = false;  // Used only by thread_.
  Executor executor_;
  UniqueFd stop_event_{eventfd(0, EFD_CLOEXEC)};
  std::thread thread_;
};

ServedFileSystem::ServedFileSystem() = default;
ServedFileSystem::~ServedFileSystem() = default;

absl::StatusOr<std::unique_ptr<ServedFileSystem>> ServedFileSystem::Mount(
    const proto::Descriptor& descriptor, std::shared_ptr<PageSource> pages,
    std::function<void(const absl::Status&)> on_read_failure, UniqueFd& init_socket) {
  const UniqueFd device(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device.IsValid()) return MakeErrnoError("opening /dev/fuse failed; run modprobe fuse");
  std::unique_ptr<ServedFileSystem> file_system(new ServedFileSystem);
  FF_ASSIGN_OR_RETURN(file_system->mount_, CreateMount(device.Get()));
  file_system->server_ =
      std::make_unique<Server>(descriptor, std::move(pages), std::move(on_read_failure));
  FF_RETURN_IF_ERROR(file_system->server_->Start(device.Get(), init_socket.Get()));
  file_system->missing_directory_.Reset(
      openat(file_system->mount_.Get(), kMissingDirectoryName, O_PATH | O_CLOEXEC));
  if (!file_system->missing_directory_.IsValid() ||
      !file_system->server_->DeleteMissingDirectory()) {
    return absl::InternalError("creating a deleted directory on FUSE failed");
  }
  const char byte = 0;
  FF_RETURN_IF_ERROR(SendToProcess(init_socket.Get(), &byte, sizeof byte, device.Get()));
  init_socket.Reset();
  return file_system;
}

absl::StatusOr<UniqueFd> ServedFileSystem::OpenFile(int file_index) const {
  UniqueFd file(openat(mount_.Get(), absl::StrCat(file_index).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsValid()) return MakeErrnoError("opening served file %d failed", file_index);
  return file;
}

}  // namespace flockfork
