#include "job_files/job_file_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <numeric>
#include <thread>

#include "base/file_io.h"
#include "base/thread_start.h"

namespace flockfork {
namespace {

constexpr size_t kMaxPublishedFilesPerUser = 16384;

// Some files of procfs and sysfs check the rights of the reader, which would be root.
absl::Status CheckPublishedFile(int fd) {
  struct stat status {};
  struct statfs file_system {};
  if (fstat(fd, &status) != 0 || fstatfs(fd, &file_system) != 0) {
    return MakeErrnoError("cannot inspect the published file");
  }
  if (!S_ISREG(status.st_mode) ||
      (file_system.f_blocks == 0 && file_system.f_type != TMPFS_MAGIC &&
       file_system.f_type != RAMFS_MAGIC && file_system.f_type != FUSE_SUPER_MAGIC)) {
    return absl::InvalidArgumentError(
        "only a regular file outside the kernel's own file systems can be published");
  }
  return absl::OkStatus();
}

absl::Status CheckFileId(uint64_t file_id, bool is_published) {
  if (((file_id & kPublishedJobFileBit) != 0) == is_published) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("file_id=%016x has the wrong top bit", file_id));
}

bool IsLocked(const std::filesystem::path& path) {
  const UniqueFd fd(open(path.c_str(), O_RDWR | O_CLOEXEC));
  return fd.IsValid() && flock(fd.Get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

}  // namespace

JobFileStore::JobFileStore(std::filesystem::path directory, TimePoint now)
    : directory_(std::move(directory)) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    jobs_[entry.path().filename()].expiry_time = now + kDefaultJobFileLifetime;
  }
}

absl::Status JobFileStore::RunOperation(const proto::JobFileRequest& request, TimePoint now,
                                        proto::JobFileReply& reply, UniqueFd& fd) {
  UniqueFd request_fd = std::move(fd);
  if (request.token().size() != kJobTokenBytes) {
    return absl::InvalidArgumentError(absl::StrFormat("the job's token has %d bytes instead of %d",
                                                      request.token().size(), kJobTokenBytes));
  }
  const std::string job_name =
      absl::StrCat(request.owner_uid(), "-", absl::BytesToHexString(request.token()));
  switch (request.operation_case()) {
    case proto::JobFileRequest::kOpenedFileId: {
      FF_ASSIGN_OR_RETURN(fd, OpenFile(job_name, request.opened_file_id(), now));
      return absl::OkStatus();
    }
    case proto::JobFileRequest::kPublishedFileId:
      return PublishFile(job_name, request.published_file_id(), std::move(request_fd), now);
    case proto::JobFileRequest::kRead:
      return ReadExtents(job_name, request.read(), reply);
    case proto::JobFileRequest::kRemoval:
      for (const uint64_t file_id : request.removal().file_ids()) {
        unlink(GetFilePath(job_name, file_id).c_str());
      }
      return absl::OkStatus();
    case proto::JobFileRequest::kLifetimeMs:
      SetLifetime(job_name, request.lifetime_ms() * 1ms, now);
      return absl::OkStatus();
    default:
      return absl::InvalidArgumentError("the request has no known operation");
  }
}

std::filesystem::path JobFileStore::GetFilePath(const std::string& job_name,
                                                uint64_t file_id) const {
  return directory_ / job_name / absl::StrFormat("%016x", file_id);
}

JobFileStore::Job& JobFileStore::ExtendLifetime(const std::string& job_name,
                                                TimePoint expiry_time) {
  Job& job = jobs_[job_name];
  job.expiry_time = std::max(job.expiry_time, expiry_time);
  return job;
}

absl::StatusOr<UniqueFd> JobFileStore::OpenFile(const std::string& job_name, uint64_t file_id,
                                                TimePoint now) {
  FF_RETURN_IF_ERROR(CheckFileId(file_id, /*is_published=*/false));
  const std::filesystem::path path = GetFilePath(job_name, file_id);
  absl::Status status;
  for (const std::filesystem::path& directory : {directory_, path.parent_path()}) {
    if (mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) {
      status.Update(MakeErrnoError("cannot create a job's directory in data_directory"));
    }
  }
  UniqueFd fd(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!fd.IsValid()) status.Update(MakeErrnoError("cannot create a job's file in data_directory"));
  // Last, so that a concurrent deletion of the job cannot leave a directory without an entry.
  const absl::MutexLock lock(&mutex_);
  ExtendLifetime(job_name, now + kDefaultJobFileLifetime);
  FF_RETURN_IF_ERROR(status);
  return fd;
}

absl::Status JobFileStore::PublishFile(const std::string& job_name, uint64_t file_id, UniqueFd fd,
                                       TimePoint now) {
  FF_RETURN_IF_ERROR(CheckFileId(file_id, /*is_published=*/true));
  FF_RETURN_IF_ERROR(CheckPublishedFile(fd.Get()));
  const absl::MutexLock lock(&mutex_);
  Job& job = ExtendLifetime(job_name, now + kDefaultJobFileLifetime);
  if (job.published_files.contains(file_id)) return absl::OkStatus();
  const std::string user_prefix = job_name.substr(0, job_name.find('-') + 1);
  size_t file_count = 0;
  for (auto entry = jobs_.lower_bound(user_prefix);
       entry != jobs_.end() && entry->first.starts_with(user_prefix); ++entry) {
    file_count += entry->second.published_files.size();
  }
  if (file_count >= kMaxPublishedFilesPerUser) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "one user's jobs can read at most %d files of a submitting host at once", file_count));
  }
  job.published_files.emplace(file_id, std::make_shared<UniqueFd>(std::move(fd)));
  return absl::OkStatus();
}

absl::StatusOr<JobFileStore::SharedFd> JobFileStore::OpenForReading(const std::string& job_name,
                                                                    uint64_t file_id) {
  if ((file_id & kPublishedJobFileBit) == 0) {
    UniqueFd fd(open(GetFilePath(job_name, file_id).c_str(), O_RDONLY | O_CLOEXEC));
    if (!fd.IsValid() && (errno == EMFILE || errno == ENFILE || errno == ENOMEM)) {
      return absl::UnavailableError(MakeErrnoError("cannot open a file").message());
    }
    return std::make_shared<UniqueFd>(std::move(fd));
  }
  const absl::MutexLock lock(&mutex_);
  if (const auto job = jobs_.find(job_name); job != jobs_.end()) {
    const auto file = job->second.published_files.find(file_id);
    if (file != job->second.published_files.end()) return file->second;
  }
  return absl::UnavailableError("the job has not published the file to this daemon");
}

absl::Status JobFileStore::ReadExtents(const std::string& job_name,
                                       const proto::JobFileRequest::Read& read,
                                       proto::JobFileReply& reply) {
  const uint64_t total_bytes =
      std::accumulate(read.sizes().begin(), read.sizes().end(), uint64_t{0});
  if (read.offsets_size() != read.file_ids_size() || read.sizes_size() != read.file_ids_size() ||
      total_bytes > kMaxJobFileReadBytes) {
    return absl::InvalidArgumentError("the extents are malformed, or exceed the limit of one read");
  }
  std::string data(total_bytes, '\0');
  size_t data_bytes = 0;
  SharedFd fd;
  for (int index = 0; index < read.file_ids_size(); ++index) {
    const uint64_t file_id = read.file_ids(index);
    if (index == 0 || file_id != read.file_ids(index - 1)) {
      FF_ASSIGN_OR_RETURN(fd, OpenForReading(job_name, file_id));
    }
    const auto buffer = std::span(data).subspan(data_bytes, read.sizes(index));
    const auto byte_count =
        ReadFullyAt(fd->Get(), read.offsets(index), std::as_writable_bytes(buffer));
    if (!byte_count.ok() && (file_id & kPublishedJobFileBit) != 0) {
      return absl::DataLossError(byte_count.status().message());
    }
    if (!byte_count.ok() || (*byte_count < buffer.size() && !read.allows_short_read())) {
      reply.add_missing_file_ids(file_id);
    }
    data_bytes += byte_count.value_or(0);
  }
  data.resize(reply.missing_file_ids().empty() ? data_bytes : 0);
  reply.set_data(std::move(data));
  return absl::OkStatus();
}

void JobFileStore::SetLifetime(const std::string& job_name, Duration lifetime, TimePoint now) {
  absl::ReleasableMutexLock lock(&mutex_);
  if (!jobs_.contains(job_name)) return;
  if (lifetime > 0s) {
    ExtendLifetime(job_name, now + std::min(lifetime, kMaxJobFileLifetime));
    return;
  }
  JobMap::node_type job = jobs_.extract(job_name);
  lock.Release();
  DeleteJob(std::move(job));
}

void JobFileStore::DeleteExpiredJobs(TimePoint now) {
  std::vector<JobMap::node_type> expired_jobs;
  absl::ReleasableMutexLock lock(&mutex_);
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    const auto job = entry++;
    if (job->second.expiry_time <= now && !IsLocked(GetFilePath(job->first, kJobLockFileId))) {
      expired_jobs.push_back(jobs_.extract(job));
    }
  }
  lock.Release();
  for (JobMap::node_type& job : expired_jobs) DeleteJob(std::move(job));
}

std::vector<JobFileStore::StoredFile> JobFileStore::ListFiles() const {
  const auto list_paths = [](const std::filesystem::path& directory) {
    std::vector<std::filesystem::path> paths;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
         entry.increment(error)) {
      paths.push_back(entry->path());
    }
    return paths;
  };
  std::vector<StoredFile> files;
  for (const std::filesystem::path& job_path : list_paths(directory_)) {
    for (const std::filesystem::path& path : list_paths(job_path)) {
      uint64_t file_id = 0;
      struct stat status {};
      if (absl::SimpleHexAtoi(path.filename().string(), &file_id) &&
          file_id > kMaxReservedJobFileId && stat(path.c_str(), &status) == 0 &&
          status.st_size > 0) {
        files.push_back({job_path.filename(), file_id, static_cast<uint64_t>(status.st_size),
                         status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec});
      }
    }
  }
  return files;
}

absl::Status JobFileStore::ExportFile(
    const StoredFile& file,
    const std::function<absl::Status(const proto::JobFileChunk&)>& send_chunk) const {
  constexpr uint64_t kChunkBytes = 2 << 20;
  const UniqueFd fd(open(GetFilePath(file.job_name, file.file_id).c_str(), O_RDONLY | O_CLOEXEC));
  proto::JobFileChunk chunk;
  chunk.set_job_name(file.job_name);
  chunk.set_file_id(file.file_id);
  for (uint64_t offset = 0; offset < file.size_bytes; offset += kChunkBytes) {
    std::string& data = *chunk.mutable_data();
    data.resize(std::min(kChunkBytes, file.size_bytes - offset));
    const auto byte_count = ReadFullyAt(fd.Get(), offset, std::as_writable_bytes(std::span(data)));
    if (byte_count.value_or(0) < data.size()) break;
    chunk.set_offset(offset);
    FF_RETURN_IF_ERROR(send_chunk(chunk));
  }
  return absl::OkStatus();
}

absl::Status JobFileStore::ImportChunk(const proto::JobFileChunk& chunk,
                                       uint64_t min_free_disk_bytes, TimePoint now) {
  if (chunk.job_name().empty() ||
      chunk.job_name().find_first_not_of("0123456789abcdef-") != std::string::npos) {
    return absl::InvalidArgumentError("the chunk's job_name is malformed");
  }
  FF_ASSIGN_OR_RETURN(const UniqueFd fd, OpenFile(chunk.job_name(), chunk.file_id(), now));
  std::error_code error;
  const std::string& data = chunk.data();
  if (std::filesystem::space(directory_, error).available < min_free_disk_bytes + data.size()) {
    return absl::ResourceExhaustedError("data_directory has reached min_free_disk_bytes");
  }
  if (pwrite(fd.Get(), data.data(), data.size(), static_cast<off_t>(chunk.offset())) !=
      std::ssize(data)) {
    return absl::ResourceExhaustedError("cannot write a job's file in data_directory");
  }
  return absl::OkStatus();
}

void JobFileStore::DeleteJob(JobMap::node_type job) const {
  std::error_code error;
  std::filesystem::remove_all(directory_ / job.key(), error);
  auto& files = job.mapped().published_files;
  if (files.empty()) return;
  // close(2) can hang on a network file system.
  TryStartThread([&] { std::thread([closed_files = std::move(files)] {}).detach(); }).IgnoreError();
}

}  // namespace flockfork
