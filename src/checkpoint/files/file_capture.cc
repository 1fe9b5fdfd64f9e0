#include "checkpoint/files/file_capture.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <linux/kcmp.h>
#include <linux/magic.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>

#include "checkpoint/files/checked_source.h"
#include "checkpoint/files/directory_stream.h"
#include "checkpoint/files/timer_capture.h"
#include "checkpoint/refusal.h"
#include "process/kernel_time.h"

namespace flockfork {
namespace {

using proto::OpenFile;

// A detached file that stays readable has a writer, so it is copied during the pause.
constexpr uint64_t kMaxDetachedFileBytes = 256 << 20;

// /dev/null, /dev/zero, /dev/full, /dev/random and /dev/urandom.
bool IsStatelessDevice(const GuestFile& file) {
  constexpr unsigned kMinorNumbers[] = {3, 5, 7, 8, 9};
  return S_ISCHR(file.status.st_mode) && major(file.status.st_rdev) == 1 &&
         std::ranges::count(kMinorNumbers, minor(file.status.st_rdev)) > 0;
}

// Such a file describes the host or the process, and its size says nothing about its contents.
bool IsKernelFile(const GuestFile& file) {
  constexpr int64_t kTypes[] = {PROC_SUPER_MAGIC, SYSFS_MAGIC, CGROUP_SUPER_MAGIC,
                                CGROUP2_SUPER_MAGIC};
  struct statfs file_system {};
  return fstatfs(file.fd.Get(), &file_system) == 0 &&
         std::ranges::count(kTypes, file_system.f_type) > 0;
}

bool HasContents(const GuestFile& file) {
  return S_ISREG(file.status.st_mode) && file.path.starts_with('/') && (file.flags & O_PATH) == 0 &&
         !IsKernelFile(file);
}

// No other host can have such a file, and the descriptor permits no I/O.
bool IsHandleOfLocalObject(const GuestFile& file) {
  return (file.flags & O_PATH) != 0 && (S_ISSOCK(file.status.st_mode) || file.status.st_nlink == 0);
}

bool IsThreadProcFile(const GuestFile& file) {
  return file.path.starts_with("/proc/") && absl::StrContains(file.path, "/task/");
}

bool IsDeletedDirectory(const GuestFile& file) {
  return S_ISDIR(file.status.st_mode) && file.status.st_nlink == 0 &&
         file.path.ends_with(" (deleted)");
}

bool IsHostPath(const GuestFile& file) {
  return IsStatelessDevice(file) ||
         (file.path.starts_with('/') && !file.IsWritable() &&
          (S_ISDIR(file.status.st_mode) || (file.flags & O_PATH) != 0 || IsKernelFile(file)));
}

// Such a file belongs to root while a clone is restored, which is when the clone opens its files.
bool IsPrivateProcFile(const GuestFile& file) {
  return (file.status.st_mode & S_IROTH) == 0 && S_ISREG(file.status.st_mode) &&
         file.IsReadable() && GetFileSystemType(file.fd.Get()) == PROC_SUPER_MAGIC;
}

// From a count of 2 or more, a read takes 1 in semaphore mode and everything otherwise.
bool ProbeSemaphoreMode(int fd, uint64_t count) {
  const bool is_raised = count < 2;
  if (is_raised) eventfd_write(fd, 2);
  eventfd_t value = 0;
  eventfd_read(fd, &value);
  const bool is_semaphore = value == 1;
  if (is_semaphore && is_raised) {
    eventfd_read(fd, &value);
  } else {
    eventfd_write(fd, is_semaphore ? 1 : count);
  }
  return is_semaphore;
}

OpenFile::EventCounter DescribeEventCounter(const GuestFile& file) {
  OpenFile::EventCounter counter;
  counter.set_count(ParseNumber(FindField(file.info, "eventfd-count"), 16));
  const absl::string_view mode = FindField(file.info, "eventfd-semaphore");  // Since Linux 6.5.
  counter.set_is_semaphore(mode.empty() ? ProbeSemaphoreMode(file.fd.Get(), counter.count())
                                        : mode == "1");
  return counter;
}

// The kernel does not record from which number a descriptor was duplicated.
absl::Status CheckDuplicatesAreUnambiguous(const GuestFile& file) {
  const uint32_t last_fd = file.numbers.back().fd();
  if (!file.HasNumber(STDOUT_FILENO) || !file.HasNumber(STDERR_FILENO) ||
      last_fd == STDERR_FILENO) {
    return absl::OkStatus();
  }
  return MakeRefusal(
      "descriptor %d is a duplicate of both standard output and standard error, so it could belong "
      "to the result or to the log; close it before ff_fork, or redirect the two streams "
      "separately",
      last_fd);
}

// The standard input of a clone.
bool IsUnreadableInput(const GuestFile& file) {
  return IsStatelessDevice(file) && (file.flags & O_ACCMODE) == O_ACCMODE;
}

// A terminal is often one description behind all three standard streams, which a clone separates.
void DescribeStandardStreams(const GuestFile& file, proto::Descriptor& descriptor) {
  std::map<OpenFile::Endpoint, OpenFile> descriptions;
  for (const OpenFile::Number& number : file.numbers) {
    OpenFile::Endpoint endpoint = OpenFile::STANDARD_OUTPUT;
    if (number.fd() == STDERR_FILENO || !file.HasNumber(STDOUT_FILENO)) {
      endpoint = OpenFile::STANDARD_ERROR;
    }
    if (number.fd() == STDIN_FILENO) endpoint = OpenFile::UNREADABLE_INPUT;
    descriptions[endpoint].set_endpoint(endpoint);
    *descriptions[endpoint].add_numbers() = number;
  }
  if (descriptions.contains(OpenFile::UNREADABLE_INPUT) && IsStatelessDevice(file)) {
    descriptions[OpenFile::UNREADABLE_INPUT].set_host_path(file.path);
  }
  for (const auto& [endpoint, description] : descriptions)
    *descriptor.add_open_files() = description;
}

// A program that sizes the file before it reads must not take it for empty.
void RevokeFile(const GuestFile& file, OpenFile& description) {
  description.set_endpoint(OpenFile::REVOKED_FILE);
  description.set_revoked_size_bytes(file.status.st_size);
}

absl::Status DetachFile(const GuestFile& file, OpenFile& description) {
  description.set_status_flags(O_RDWR);
  if (S_ISREG(file.status.st_mode) && (file.flags & O_APPEND) != 0) {
    description.set_endpoint(OpenFile::STANDARD_ERROR);
  } else if (HasContents(file)) {
    RevokeFile(file, description);
  } else {
    // Every transfer on an empty epoll set fails, and it is never ready, so event loops stay idle.
    description.mutable_epoll_set();
  }
  return absl::OkStatus();
}

absl::Status RefuseFile(const GuestFile& file) {
  absl::string_view kind = "a kind of file that cannot be forked";
  if (IsDeletedDirectory(file)) kind = "a deleted directory";
  if (S_ISFIFO(file.status.st_mode)) kind = "a pipe to another process";
  if (S_ISSOCK(file.status.st_mode)) kind = "a socket that leads out of the process";
  if (S_ISCHR(file.status.st_mode) || S_ISBLK(file.status.st_mode)) kind = "a device";
  return MakeRefusal("%s is %s; close it before ff_fork", file.GetName(), kind);
}

}  // namespace

bool FileCapture::IsStandardOutput(const GuestFile& file) const {
  return file.IsWritable() && (file.HasNumber(STDOUT_FILENO) || file.HasNumber(STDERR_FILENO)) &&
         !channel_ends_.contains(&file) && !file.HasNumber(connection_fd_);
}

absl::Status FileCapture::ListFiles() {
  FF_ASSIGN_OR_RETURN(files_, ListGuestFiles(guest_.pid));
  listing_time_ = Clock::now();
  if (initial_parent_offsets_.has_value()) current_parent_offsets_ = ReadFileOffsets(parent_pid_);
  for (const GuestFile& file : files_) {
    if (!HasContents(file) || IsStandardOutput(file)) continue;
    FF_ASSIGN_OR_RETURN(source_files_[&file], SourceFile::Open(file.fd.Get(), file.path));
    memory_files_.AddDescriptor(source_files_[&file], file);
  }
  return absl::OkStatus();
}

absl::Status FileCapture::DescribeRegularFile(const GuestFile& file, OpenFile& description) {
  const std::shared_ptr<SourceFile>& source_file = source_files_.at(&file);
  const std::optional<uint32_t> index = memory_files_.FindIndex(*source_file);
  const bool is_detached = index.has_value() ? detaches_shared_state_ : detaches_descriptors_;
  if (file.IsWritable() && is_detached) {
    if (!file.IsReadable() || (file.flags & O_APPEND) != 0 ||
        source_file->GetSize() > kMaxDetachedFileBytes) {
      return DetachFile(file, description);
    }
    description.set_status_flags((file.flags & ~O_ACCMODE) | O_RDONLY);
  }
  if (initial_parent_offsets_.has_value() &&
      HasParentMovedOffset(file, *initial_parent_offsets_, current_parent_offsets_)) {
    RevokeFile(file, description);
    return absl::OkStatus();
  }
  if (index.has_value()) {
    description.set_memory_file_index(*index);
    return absl::OkStatus();
  }
  if (file.IsWritable() && !is_detached) {
    return MakeRefusal(
        "%s is open for writing, so clones would lose their output or overwrite each other's; "
        "close it before ff_fork, or make it a duplicate of standard error",
        file.GetName());
  }
  const uint64_t size_bytes = source_file->GetSize();
  ImageSource source{.bytes = MakeCheckedSource(source_file, source_file, guest_.uid),
                     .is_data_file = true,
                     .version = source_file->GetVersion(),
                     .unchecked_bytes = LimitRemoteReadTime(source_file, *source_file, guest_.uid)};
  const bool is_volatile =
      source_file->IsVolatile() || (source_file->MayHaveRemoteWriter() && !trusts_file_timestamps_);
  OpenFile::RegularFile& regular_file = *description.mutable_regular_file();
  regular_file.set_path(file.path);
  regular_file.set_is_always_served(is_volatile ||
                                    GetFileSystemKind(file.fd.Get()) == FileSystemKind::kInMemory);
  FF_ASSIGN_OR_RETURN(*regular_file.mutable_identity(), GetFileIdentity(file.fd.Get()));
  regular_file.set_modification_time_ns(ToNanoseconds(file.status.st_mtim));
  if (is_volatile) return CopyVolatileFile(file, description);
  *regular_file.mutable_contents() =
      image_.AddServedFile(std::move(source), size_bytes, description.offset());
  return absl::OkStatus();
}

absl::Status FileCapture::CopyVolatileFile(const GuestFile& file, OpenFile& description) {
  const std::shared_ptr<SourceFile>& source = source_files_.at(&file);
  FF_ASSIGN_OR_RETURN(const auto copy, AllocateGrowingCopy(source, file.GetName(), copier_));
  copied_files_.push_back({copy, &description, source});
  return copier_.CopyPart({copy->bytes, {0, copy->size_bytes}, source, 0, file.GetName()});
}

void FileCapture::AddCopiedFiles() {
  for (const auto& [copy, description, source] : copied_files_) {
    // The copy can include writes from after the file's first status.
    if (struct stat status; fstat(source->GetFd(), &status) == 0) {
      description->mutable_regular_file()->set_modification_time_ns(ToNanoseconds(status.st_mtim));
    }
    *description->mutable_regular_file()->mutable_contents() =
        image_.AddServedFile({.bytes = copy->bytes}, copy->size_bytes, description->offset());
  }
}

// Parses lines such as "tfd: 5 events: 19 data: 500000005 pos:0 ino:61af sdev:7".
absl::Status FileCapture::DescribeEpollSet(const GuestFile& file, OpenFile::EpollSet& set) const {
  std::map<uint32_t, uint32_t> target_counts;
  for (const absl::string_view line : absl::StrSplit(file.info, '\n')) {
    if (!absl::StartsWith(line, "tfd:")) continue;
    const std::vector<absl::string_view> words = SplitWords(line.substr(4));
    OpenFile::EpollSet::Target& target = *set.add_targets();
    target.set_fd(ParseNumber(GetWord(words, 0)));
    target.set_events(ParseNumber(GetWord(words, 2), 16));
    target.set_data(ParseNumber(GetWord(words, 4), 16));
    const kcmp_epoll_slot slot{file.numbers.front().fd(), target.fd(),
                               target_counts[target.fd()]++};
    if (syscall(SYS_kcmp, guest_.pid, guest_.pid, KCMP_EPOLL_TFD, target.fd(), &slot) != 0) {
      return MakeRefusal("%s watches a file that is no longer descriptor %d", file.GetName(),
                         target.fd());
    }
    if (target.fd() <= STDERR_FILENO) {
      return MakeRefusal("%s watches descriptor %d, a standard stream, which a clone replaces",
                         file.GetName(), target.fd());
    }
  }
  return absl::OkStatus();
}

absl::Status FileCapture::DescribeKind(const GuestFile& file, OpenFile& description) {
  if (source_files_.contains(&file)) return DescribeRegularFile(file, description);
  if (file.path == "anon_inode:[timerfd]") {
    FF_ASSIGN_OR_RETURN(
        *description.mutable_timer(),
        DescribeTimer(file.info, listing_time_, [&file] { return ReadTimerInfo(file.fd.Get()); }));
    return absl::OkStatus();
  }
  if (detaches_shared_state_ && file.path.starts_with("anon_inode:[event")) {  // eventfd and epoll.
    return DetachFile(file, description);
  }
  if (file.path == "anon_inode:[eventpoll]") {
    return DescribeEpollSet(file, *description.mutable_epoll_set());
  }
  if (file.HasNumber(connection_fd_)) {
    description.set_endpoint(OpenFile::FORK_CONNECTION);
  } else if (channel_ends_.contains(&file)) {
    *description.mutable_channel_end() = channel_ends_.at(&file);
  } else if (IsHandleOfLocalObject(file)) {
    RevokeFile(file, description);
  } else if (IsDaemonConnection(file)) {
    description.set_endpoint(OpenFile::CLOSED_CONNECTION);
  } else if ((guest_.uid != 0 && IsPrivateProcFile(file)) || IsDeletedDirectory(file) ||
             (parent_pid_ != 0 && IsThreadProcFile(file))) {
    return detaches_descriptors_ ? DetachFile(file, description) : RefuseFile(file);
  } else if (IsHostPath(file) && !IsUnreadableInput(file)) {
    description.set_host_path(file.path);
    if (S_ISDIR(file.status.st_mode) && description.offset() != 0 && !IsKernelFile(file)) {
      *description.mutable_directory_stream() =
          DescribeDirectoryStream(file.fd.Get(), static_cast<int64_t>(description.offset()));
    }
  } else if (file.path == "anon_inode:[eventfd]") {
    *description.mutable_event_counter() = DescribeEventCounter(file);
  } else if (file.path == "anon_inode:[signalfd]") {
    description.set_signalfd_mask(ParseNumber(FindField(file.info, "sigmask"), 16));
  } else if (file.HasNumber(STDIN_FILENO) || IsUnreadableInput(file)) {
    description.set_endpoint(OpenFile::UNREADABLE_INPUT);
  } else {
    return detaches_descriptors_ ? DetachFile(file, description) : RefuseFile(file);
  }
  return absl::OkStatus();
}

// Each byte that a clone writes to what its parent knew as standard output must reach its result.
absl::Status FileCapture::CheckResultStream() const {
  const auto output = std::ranges::find_if(
      files_, [](const GuestFile& file) { return file.HasNumber(STDOUT_FILENO); });
  if (output != files_.end() && channel_ends_.contains(&*output)) {
    return MakeRefusal(
        "the process has the other end of its standard output, so the clone's output would not "
        "reach its result; close that end before ff_fork");
  }
  if (output == files_.end() || !IsStandardOutput(*output)) {
    return MakeRefusal(
        "standard output is not open for writing, so the clone's result would be empty; open "
        "descriptor 1 before ff_fork");
  }
  for (const GuestFile& file : files_) {
    if (file.IsWritable() && !IsUnreadableInput(file) && file.numbers.back().fd() > STDERR_FILENO &&
        !IsStandardOutput(file) && file.status.st_dev == output->status.st_dev &&
        file.status.st_ino == output->status.st_ino) {
      return MakeRefusal(
          "%s is the file of standard output, but no duplicate of descriptor 1, so its output "
          "would "
          "not reach the result; close it before ff_fork, or use dup(1)",
          file.GetName());
    }
  }
  return CheckDuplicatesAreUnambiguous(*output);
}

absl::Status FileCapture::DescribeFiles(proto::Descriptor& descriptor) {
  if (!detaches_shared_state_) {
    FF_ASSIGN_OR_RETURN(channel_ends_, DescribeChannels(files_, descriptor));
  }
  if (stdout_is_result_) FF_RETURN_IF_ERROR(CheckResultStream());
  for (const GuestFile& file : files_) {
    if (IsStandardOutput(file)) {
      DescribeStandardStreams(file, descriptor);
      continue;
    }
    OpenFile& description = *descriptor.add_open_files();
    description.mutable_numbers()->Assign(file.numbers.begin(), file.numbers.end());
    description.set_status_flags(file.flags);
    description.set_offset(ParseNumber(FindField(file.info, "pos")));
    FF_RETURN_IF_ERROR(DescribeKind(file, description));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
