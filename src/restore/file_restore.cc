#include "restore/file_restore.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <map>

#include "process/file_identity.h"
#include "process/kernel_time.h"
#include "process/process_socket.h"
#include "protocol/view_inode.h"
#include "restore/memory_restore.h"

namespace flockfork {
namespace {

using proto::OpenFile;

// TFD_IOC_SET_TICKS. linux/timerfd.h conflicts with the C library's headers.
constexpr auto kSetTimerTicks = _IOW('T', 0, uint64_t);
constexpr size_t kMemoryFileChunkBytes = size_t{4} << 20;

absl::StatusOr<UniqueFd> CheckCreated(int fd, const char* call_name) {
  if (fd < 0) return MakeErrnoError("%s failed", call_name);
  return UniqueFd(fd);
}

absl::StatusOr<UniqueFd> DuplicateFd(int fd) {
  return CheckCreated(fcntl(fd, F_DUPFD_CLOEXEC, 0), "duplicating a descriptor");
}

absl::Status FillMemoryFile(const UniqueFd& file, const proto::FileContents& contents,
                            PageSource& pages) {
  std::vector<std::byte> buffer;
  for (uint64_t offset = 0; offset < contents.size_bytes(); offset += kMemoryFileChunkBytes) {
    const size_t size_bytes = std::min(kMemoryFileChunkBytes, contents.size_bytes() - offset);
    buffer.resize(RoundUp(size_bytes, kPageSize));
    FF_RETURN_IF_ERROR(pages.ReadPages(contents.first_page() + offset / kPageSize, buffer));
    if (write(file.Get(), buffer.data(), size_bytes) != static_cast<ssize_t>(size_bytes)) {
      return MakeErrnoError("filling a memory file of %d bytes failed", contents.size_bytes());
    }
  }
  // Only a mapping reaches the rest of the last page.
  if (contents.size_bytes() % kPageSize != 0) {
    void* const page = mmap(nullptr, kPageSize, PROT_WRITE, MAP_SHARED, file.Get(),
                            static_cast<off_t>(RoundDown(contents.size_bytes(), kPageSize)));
    if (page == MAP_FAILED) return MakeErrnoError("mapping the last page of a memory file failed");
    std::ranges::copy(std::span(buffer).last(kPageSize), static_cast<std::byte*>(page));
    munmap(page, kPageSize);
  }
  return absl::OkStatus();
}

absl::StatusOr<UniqueFd> CreateEventCounter(const OpenFile::EventCounter& counter) {
  const int flags = EFD_CLOEXEC | EFD_NONBLOCK | (counter.is_semaphore() ? EFD_SEMAPHORE : 0);
  FF_ASSIGN_OR_RETURN(UniqueFd file, CheckCreated(eventfd(0, flags), "eventfd"));
  if (eventfd_write(file.Get(), counter.count()) != 0)
    return MakeErrnoError("eventfd_write failed");
  return file;
}

absl::StatusOr<UniqueFd> CreateTimer(const OpenFile::Timer& timer) {
  FF_ASSIGN_OR_RETURN(UniqueFd file,
                      CheckCreated(timerfd_create(static_cast<int>(timer.clock_id()), TFD_CLOEXEC),
                                   "timerfd_create"));
  const itimerspec setting = ToItimerspec(timer.setting());
  const uint64_t expiration_count = timer.expiration_count();
  if (timerfd_settime(file.Get(), 0, &setting, nullptr) != 0 ||
      (expiration_count > 0 && ioctl(file.Get(), kSetTimerTicks, &expiration_count) != 0)) {
    return MakeErrnoError("setting a timerfd failed");
  }
  return file;
}

absl::StatusOr<UniqueFd> CreateSignalFd(uint64_t mask) {
  return CheckCreated(static_cast<int>(syscall(SYS_signalfd4, -1, &mask, sizeof mask, SFD_CLOEXEC)),
                      "signalfd");
}

// For st_size 0. O_PATH fails all I/O with EBADF, and a socket cannot be reopened through procfs.
absl::StatusOr<UniqueFd> CreateRevokedFile() {
  FF_ASSIGN_OR_RETURN(const UniqueFd placeholder,
                      CheckCreated(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const std::string path = absl::StrCat("/proc/self/fd/", placeholder.Get());
  return CheckCreated(open(path.c_str(), O_PATH | O_CLOEXEC), "opening a socket with O_PATH");
}

// A guest can have inherited a stateless device from outside a container that has no /dev.
absl::StatusOr<UniqueFd> OpenHostPath(const std::string& path, int flags, FdTable& fd_table) {
  constexpr const char* kDevicePaths[] = {"/dev/null", "/dev/zero", "/dev/full", "/dev/random",
                                          "/dev/urandom"};
  if (std::ranges::count(kDevicePaths, path) == 0) return fd_table.OpenFile(path, flags);
  return CheckCreated(open(path.c_str(), flags | O_CLOEXEC), "opening a device");
}

// The capacity of a socket depends on the sizes of the writes, so it is raised for this one.
bool WriteUnreadData(int fd, const std::string& data) {
  int doubled_capacity_bytes = 0;
  socklen_t option_bytes = sizeof doubled_capacity_bytes;
  getsockopt(fd, SOL_SOCKET, SO_SNDBUF, &doubled_capacity_bytes, &option_bytes);
  const auto set_capacity = [fd](int capacity_bytes) {
    for (const int option : {SO_SNDBUF, SO_SNDBUFFORCE}) {
      setsockopt(fd, SOL_SOCKET, option, &capacity_bytes, sizeof capacity_bytes);
    }
  };
  set_capacity(std::max(doubled_capacity_bytes, static_cast<int>(data.size())));
  const bool is_written = write(fd, data.data(), data.size()) == std::ssize(data);
  set_capacity(doubled_capacity_bytes / 2);
  return is_written;
}

bool IsDirectoryStream(int fd, const OpenFile& description) {
  struct stat status {};
  return description.has_host_path() && description.offset() != 0 && fstat(fd, &status) == 0 &&
         S_ISDIR(status.st_mode);
}

bool CanWriteMemoryFile(const proto::Descriptor& descriptor, uint32_t index) {
  const auto is_writable_mapping = [index](const proto::Mapping& mapping) {
    return mapping.has_memory_file_index() && mapping.memory_file_index() == index &&
           (mapping.protection() & PROT_WRITE) != 0;
  };
  const auto is_writable_file = [index](const OpenFile& file) {
    return file.has_memory_file_index() && file.memory_file_index() == index &&
           (file.status_flags() & O_ACCMODE) != O_RDONLY;
  };
  return std::ranges::any_of(descriptor.mappings(), is_writable_mapping) ||
         std::ranges::any_of(descriptor.open_files(), is_writable_file);
}

absl::Status RestoreFlagsAndOffset(int fd, const OpenFile& description) {
  if (description.has_endpoint() || (description.status_flags() & O_PATH) != 0) {
    return absl::OkStatus();
  }
  const uint32_t packet_flag = description.has_channel_end() ? O_DIRECT : 0;  // See pipe(2).
  const uint32_t flags = description.status_flags() & (O_APPEND | O_NONBLOCK | packet_flag);
  const bool is_seekable = description.has_regular_file() || description.has_host_path() ||
                           description.has_memory_file_index();
  if (fcntl(fd, F_SETFL, flags) != 0 ||
      (is_seekable && description.offset() != 0 &&
       lseek(fd, static_cast<off_t>(description.offset()), SEEK_SET) < 0)) {
    return MakeErrnoError("restoring flags %#o and offset %d failed", flags, description.offset());
  }
  return absl::OkStatus();
}

class FileRestorer {
 public:
  FileRestorer(const proto::Descriptor& descriptor, const HostFiles& host_files, Restorer& restorer,
               FdTable& fd_table)
      : descriptor_(descriptor),
        host_files_(host_files),
        restorer_(restorer),
        fd_table_(fd_table) {}

  absl::Status RestoreMemoryFiles();
  absl::StatusOr<UniqueFd> AllocateMemoryFile(uint64_t size_bytes);
  absl::Status CreateChannels();
  absl::Status InstallFiles();
  absl::Status AddDisarmedEpollTargets();
  absl::Status FillChannels();
  void AddArmedEpollTargets();
  absl::Status ListSecondCopies();

 private:
  int GetChannelFd(const OpenFile& file) const {
    return channels_[file.channel_end().channel_index()][file.channel_end().end_index()].Get();
  }
  uint64_t AddEpollTarget(const OpenFile& set, const OpenFile::EpollSet::Target& target,
                          uint32_t extra_events);
  absl::Status AddDisarmedEpollTarget(const OpenFile& set, const OpenFile::EpollSet::Target& target,
                                      const OpenFile* channel_end);
  absl::StatusOr<UniqueFd> CreateFile(int file_index);
  absl::StatusOr<UniqueFd> OpenPrivateName(const std::string& path, uint64_t inode);
  absl::StatusOr<UniqueFd> CreateEndpoint(OpenFile::Endpoint endpoint) const;

  const proto::Descriptor& descriptor_;
  const HostFiles& host_files_;
  Restorer& restorer_;
  FdTable& fd_table_;
  std::vector<UniqueFd> memory_files_;
  std::vector<std::array<UniqueFd, 2>> channels_;
};

absl::Status FileRestorer::RestoreMemoryFiles() {
  for (const proto::FileContents& contents : descriptor_.memory_files()) {
    FF_ASSIGN_OR_RETURN(memory_files_.emplace_back(), AllocateMemoryFile(contents.size_bytes()));
    FF_RETURN_IF_ERROR(FillMemoryFile(memory_files_.back(), contents, *host_files_.pages));
  }
  for (const proto::Mapping& mapping : descriptor_.mappings()) {
    if (!mapping.has_memory_file_index()) continue;
    FF_ASSIGN_OR_RETURN(const int number,
                        fd_table_.SendFile(memory_files_[mapping.memory_file_index()].Get()));
    AddMappingCalls(mapping, number, restorer_.GetProgram());
    fd_table_.CloseNumber(number);
  }
  return absl::OkStatus();
}

// The clone allocates the pages, so that they are charged to its cgroup and not to the daemon's.
absl::StatusOr<UniqueFd> FileRestorer::AllocateMemoryFile(uint64_t size_bytes) {
  FF_ASSIGN_OR_RETURN(UniqueFd file,
                      CheckCreated(memfd_create("flockfork", MFD_CLOEXEC), "memfd_create"));
  const proto::Credentials& credentials = descriptor_.threads(0).credentials();
  if (fchown(file.Get(), credentials.user_ids(3), credentials.group_ids(3)) != 0) {
    return MakeErrnoError("fchown of a memory file failed");
  }
  if (size_bytes == 0) return file;
  if (ftruncate(file.Get(), static_cast<off_t>(size_bytes)) != 0) {
    return MakeErrnoError("creating a memory file of %d bytes failed", size_bytes);
  }
  FF_ASSIGN_OR_RETURN(const int number, fd_table_.SendFile(file.Get()));
  restorer_.GetProgram().AddCall("fallocate", SYS_fallocate, number, 0, 0, size_bytes);
  fd_table_.CloseNumber(number);
  FF_RETURN_IF_ERROR(restorer_.Run().status());
  return file;
}

absl::Status FileRestorer::CreateChannels() {
  for (const proto::Channel& channel : descriptor_.channels()) {
    const bool is_pipe = channel.socket_type() == 0;
    const uint64_t result_address = restorer_.PushValue(std::array<int, 2>{});
    if (is_pipe) {
      restorer_.GetProgram().AddCall("pipe2", SYS_pipe2, result_address, O_NONBLOCK);
    } else {
      restorer_.GetProgram().AddCall("socketpair", SYS_socketpair, AF_UNIX,
                                     channel.socket_type() | SOCK_NONBLOCK, 0, result_address);
    }
    const std::array<int, 2> numbers = {fd_table_.AllocateNumber(), fd_table_.AllocateNumber()};
    FF_RETURN_IF_ERROR(restorer_.Run().status());
    std::array<UniqueFd, 2>& ends = channels_.emplace_back();
    FF_ASSIGN_OR_RETURN(ends[0], fd_table_.TakeFile(numbers[0]));
    FF_ASSIGN_OR_RETURN(ends[1], fd_table_.TakeFile(numbers[1]));
    if (is_pipe) fcntl(ends[1].Get(), F_SETPIPE_SZ, channel.pipe_capacity_bytes());
  }
  return absl::OkStatus();
}

absl::Status FileRestorer::FillChannels() {
  for (const OpenFile& file : descriptor_.open_files()) {
    if (!file.has_channel_end()) continue;
    // With O_DIRECT, the data of a pipe is one packet.
    fcntl(GetChannelFd(file), F_SETFL, O_NONBLOCK | (file.status_flags() & O_DIRECT));
  }
  for (size_t channel_index = 0; const proto::Channel& channel : descriptor_.channels()) {
    const std::array<UniqueFd, 2>& ends = channels_[channel_index++];
    for (int index = 0; index < 2; ++index) {
      const std::string& data = channel.unread_data(index);
      if (!data.empty() && !WriteUnreadData(ends[1 - index].Get(), data)) {
        return absl::ResourceExhaustedError(absl::StrFormat(
            "%d unread bytes exceed the capacity of a pipe or socket on this host", data.size()));
      }
    }
  }
  for (const OpenFile& file : descriptor_.open_files()) {
    if (file.has_channel_end()) FF_RETURN_IF_ERROR(RestoreFlagsAndOffset(GetChannelFd(file), file));
  }
  return absl::OkStatus();
}

absl::StatusOr<UniqueFd> FileRestorer::CreateEndpoint(OpenFile::Endpoint endpoint) const {
  switch (endpoint) {
    case OpenFile::STANDARD_OUTPUT:
      return DuplicateFd(host_files_.stdout_fd);
    case OpenFile::STANDARD_ERROR:
      return DuplicateFd(host_files_.stderr_fd);
    case OpenFile::FORK_CONNECTION:
      return DuplicateFd(host_files_.connection_fd);
    case OpenFile::CLOSED_CONNECTION: {
      FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateProcessSocketPair());
      return std::move(sockets.remote);
    }
    case OpenFile::REVOKED_FILE:
      return CreateRevokedFile();
    default:
      if (host_files_.stdin_fd >= 0) return DuplicateFd(host_files_.stdin_fd);
      // With access mode 3, reads fail with EBADF instead of reporting a false end of the input.
      return CheckCreated(open("/dev/null", O_ACCMODE | O_CLOEXEC), "opening /dev/null");
  }
}

absl::StatusOr<UniqueFd> FileRestorer::CreateFile(int file_index) {
  const OpenFile& file = descriptor_.open_files(file_index);
  const auto open_flags =
      static_cast<int>(file.status_flags() & (O_ACCMODE | O_PATH | O_DIRECTORY));
  switch (file.kind_case()) {
    case OpenFile::kRegularFile: {
      const OpenFile::RegularFile& regular_file = file.regular_file();
      if (regular_file.is_always_served()) return host_files_.open_served_file(file_index);
      FF_ASSIGN_OR_RETURN(UniqueFd same_file,
                          OpenSameFile(regular_file.path(), regular_file.identity(), fd_table_));
      if (same_file.IsValid() &&
          host_files_.reopened_files->AddFile(same_file.Get(), regular_file, descriptor_.uid())) {
        return same_file;
      }
      return host_files_.open_served_file(file_index);
    }
    case OpenFile::kHostPath:
      return OpenHostPath(file.host_path(), open_flags, fd_table_);
    case OpenFile::kMemoryFileIndex:
      return CheckCreated(
          ReopenFile(memory_files_[file.memory_file_index()].Get(), open_flags & O_ACCMODE)
              .Release(),
          "reopening a memory file");
    case OpenFile::kChannelEnd:
      return DuplicateFd(GetChannelFd(file));
    case OpenFile::kEventCounter:
      return CreateEventCounter(file.event_counter());
    case OpenFile::kTimer:
      return CreateTimer(file.timer());
    case OpenFile::kSignalfdMask:
      return CreateSignalFd(file.signalfd_mask());
    case OpenFile::kEpollSet:
      return CheckCreated(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
    default:
      if (file.revoked_size_bytes() > 0) return host_files_.open_served_file(file_index);
      return CreateEndpoint(file.endpoint());
  }
}

absl::Status FileRestorer::InstallFiles() {
  const auto install_file = [&](int file_index) -> absl::Status {
    FF_ASSIGN_OR_RETURN(const UniqueFd file, CreateFile(file_index));
    OpenFile description = descriptor_.open_files(file_index);
    if (IsDirectoryStream(file.Get(), description)) {
      FF_RETURN_IF_ERROR(host_files_.directory_streams->RestoreOffset(
          file.Get(), description, host_files_.view->IsPrivatePath(description.host_path())));
      description.clear_offset();
    }
    FF_RETURN_IF_ERROR(RestoreFlagsAndOffset(file.Get(), description));
    return fd_table_.InstallFile(file.Get(), description);
  };
  for (int index = 0; index < descriptor_.open_files_size(); ++index) {
    FF_RETURN_IF_ERROR(
        AddContext(install_file(index),
                   absl::StrCat("descriptor ", descriptor_.open_files(index).numbers(0).fd())));
  }
  return absl::OkStatus();
}

// The result is not valid unless `path` leads to that inode through an overlay of the clone.
absl::StatusOr<UniqueFd> FileRestorer::OpenPrivateName(const std::string& path, uint64_t inode) {
  if (!host_files_.view->IsPrivatePath(path)) return UniqueFd();
  absl::StatusOr<UniqueFd> file = fd_table_.OpenFile(path, O_PATH | O_NOFOLLOW);
  if (absl::IsNotFound(file.status())) return UniqueFd();
  FF_RETURN_IF_ERROR(file.status());
  struct stat status {};
  const bool is_same = fstat(file->Get(), &status) == 0 && S_ISREG(status.st_mode) &&
                       GetComparableInode(status.st_ino) == GetComparableInode(inode);
  return is_same ? *std::move(file) : UniqueFd();
}

absl::Status FileRestorer::ListSecondCopies() {
  if (descriptor_.lacks_open_file_lookups()) return absl::OkStatus();
  for (int index = 0; index < descriptor_.open_files_size(); ++index) {
    if (!descriptor_.open_files(index).has_regular_file()) continue;
    const OpenFile::RegularFile& file = descriptor_.open_files(index).regular_file();
    FF_ASSIGN_OR_RETURN(UniqueFd named_file, OpenPrivateName(file.path(), file.identity().inode()));
    if (!named_file.IsValid()) continue;
    host_files_.second_copies->AddDescriptor(
        file.path(), std::move(named_file),
        std::bind_front(host_files_.was_served_file_read, index));
  }
  for (const proto::SharedFile& file : descriptor_.shared_files()) {
    FF_ASSIGN_OR_RETURN(UniqueFd named_file, OpenPrivateName(file.path(), file.inode()));
    if (!named_file.IsValid()) continue;
    UniqueFd memory_file;
    bool is_writable = file.is_writable();
    if (file.has_memory_file_index() && file.memory_file_index() < memory_files_.size()) {
      FF_ASSIGN_OR_RETURN(memory_file, DuplicateFd(memory_files_[file.memory_file_index()].Get()));
      is_writable = CanWriteMemoryFile(descriptor_, file.memory_file_index());
    }
    host_files_.second_copies->AddSharedFile(file.path(), std::move(named_file),
                                             std::move(memory_file), is_writable);
  }
  return absl::OkStatus();
}

// An epoll set identifies a target by its descriptor number too, so the clone must add it. Returns
// the address of the epoll_event.
uint64_t FileRestorer::AddEpollTarget(const OpenFile& set, const OpenFile::EpollSet::Target& target,
                                      uint32_t extra_events) {
  const uint64_t event_address = restorer_.PushValue(
      epoll_event{.events = target.events() | extra_events, .data = {.u64 = target.data()}});
  restorer_.GetProgram().AddCall("epoll_ctl", SYS_epoll_ctl, set.numbers(0).fd(), EPOLL_CTL_ADD,
                                 target.fd(), event_address);
  return event_address;
}

// EPOLL_CTL_ADD always arms EPOLLHUP, and only a report disarms an EPOLLONESHOT target again. So an
// end of a channel, which can hang up later, is made to report. The channels are still empty.
absl::Status FileRestorer::AddDisarmedEpollTarget(const OpenFile& set,
                                                  const OpenFile::EpollSet::Target& target,
                                                  const OpenFile* channel_end) {
  const uint64_t event_address =
      AddEpollTarget(set, target, channel_end != nullptr ? EPOLLIN | EPOLLOUT : 0);
  restorer_.GetProgram().AddOptionalCall(SYS_epoll_wait, set.numbers(0).fd(), event_address, 1, 0);
  if (channel_end == nullptr) return absl::OkStatus();
  if ((channel_end->status_flags() & O_ACCMODE) != O_RDONLY) return restorer_.Run().status();
  const std::array<UniqueFd, 2>& ends = channels_[channel_end->channel_end().channel_index()];
  char byte = 0;
  if (write(ends[1].Get(), &byte, 1) != 1) return MakeErrnoError("writing to a new pipe failed");
  FF_RETURN_IF_ERROR(restorer_.Run().status());
  if (read(ends[0].Get(), &byte, 1) != 1) return MakeErrnoError("reading a new pipe failed");
  return absl::OkStatus();
}

absl::Status FileRestorer::AddDisarmedEpollTargets() {
  std::map<uint32_t, const OpenFile*> channel_ends_by_fd;
  for (const OpenFile& file : descriptor_.open_files()) {
    if (!file.has_channel_end()) continue;
    for (const OpenFile::Number& number : file.numbers()) channel_ends_by_fd[number.fd()] = &file;
  }
  for (const OpenFile& file : descriptor_.open_files()) {
    for (const OpenFile::EpollSet::Target& target : file.epoll_set().targets()) {
      if ((target.events() & EPOLLHUP) != 0) continue;
      FF_RETURN_IF_ERROR(AddDisarmedEpollTarget(file, target, channel_ends_by_fd[target.fd()]));
    }
  }
  return absl::OkStatus();
}

void FileRestorer::AddArmedEpollTargets() {
  for (const OpenFile& file : descriptor_.open_files()) {
    for (const OpenFile::EpollSet::Target& target : file.epoll_set().targets()) {
      if ((target.events() & EPOLLHUP) != 0) AddEpollTarget(file, target, /*extra_events=*/0);
    }
  }
}

}  // namespace

absl::StatusOr<UniqueFd> OpenSameFile(const std::string& path, const proto::FileIdentity& identity,
                                      FdTable& fd_table) {
  if (identity.ByteSizeLong() == 0) return UniqueFd();  // See HidesAttributes.
  absl::StatusOr<UniqueFd> file = fd_table.OpenFile(path, O_RDONLY);
  if (absl::IsNotFound(file.status())) return UniqueFd();
  FF_RETURN_IF_ERROR(file.status());
  FF_ASSIGN_OR_RETURN(const proto::FileIdentity found_identity, GetFileIdentity(file->Get()));
  if (found_identity.SerializeAsString() != identity.SerializeAsString()) return UniqueFd();
  return file;
}

absl::Status RestoreFiles(const proto::Descriptor& descriptor, const HostFiles& host_files,
                          Restorer& restorer, FdTable& fd_table) {
  FileRestorer file_restorer(descriptor, host_files, restorer, fd_table);
  FF_RETURN_IF_ERROR(file_restorer.RestoreMemoryFiles());
  FF_RETURN_IF_ERROR(file_restorer.CreateChannels());
  FF_RETURN_IF_ERROR(file_restorer.InstallFiles());
  FF_RETURN_IF_ERROR(file_restorer.AddDisarmedEpollTargets());
  FF_RETURN_IF_ERROR(file_restorer.FillChannels());
  file_restorer.AddArmedEpollTargets();
  return file_restorer.ListSecondCopies();
}

}  // namespace flockfork
