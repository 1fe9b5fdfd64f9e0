#include "files/source/reader_pool.h"

#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <filesystem>
#include <thread>

#include "base/installation.h"
#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "files/answer_table.h"
#include "files/block_cache.h"
#include "files/file_lookup.h"
#include "files/operating_system.h"
#include "files/source/change_times.h"
#include "files/source/removed_names.h"
#include "files/system_files.h"
#include "process/mounts.h"
#include "protocol/framing.h"

namespace flockfork {
namespace {

constexpr int kMaxReaderCount = 8;
constexpr Duration kQueryTimeout = 30s;
constexpr size_t kMaxResultBytes = size_t{60} << 20;

proto::FileReaderSetup DescribeParent(const proto::Descriptor& descriptor) {
  proto::FileReaderSetup setup;
  *setup.mutable_credentials() = descriptor.threads(0).credentials();
  if (descriptor.confinement().has_user_namespace()) {
    *setup.mutable_user_namespace() = descriptor.confinement().user_namespace();
  }
  return setup;
}

}  // namespace

class ReaderPool::Reader {
 public:
  // A process that waits for a FUSE server outlasts SIGKILL.
  ~Reader() {
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    std::thread([pid = pid_] { TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0)); }).detach();
  }

  absl::Status StartProcess(const proto::FileReaderSetup& setup, const FileRoots& roots) {
    FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_STREAM));
    socket_ = std::move(sockets.local);
    std::string path = GetLibraryDirectory() / "flockfork/flockfork-file-reader";
    char* const arguments[] = {path.data(), nullptr};
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, sockets.remote.Get(), STDIN_FILENO);
    const int error_number =
        posix_spawn(&pid_, path.c_str(), &actions, nullptr, arguments, environ);
    posix_spawn_file_actions_destroy(&actions);
    if (error_number != 0) return absl::ErrnoToStatus(error_number, "cannot start " + path);
    sockets.remote.Reset();

    FF_RETURN_IF_ERROR(SendFrame(socket_.Get(), setup));
    for (const auto& [directory_path, fd] : roots.directories) {
      SendAll(socket_.Get(), "", 1, fd.Get());
    }
    if (setup.has_user_namespace()) SendAll(socket_.Get(), "", 1, roots.user_namespace.Get());
    return absl::OkStatus();
  }

  absl::Status CallProcess(const proto::FileQuery& query, proto::FileResult& result) const {
    FF_RETURN_IF_ERROR(SendFrame(socket_.Get(), query));
    return ReceiveFrame(socket_.Get(), result, kMaxResultBytes, kQueryTimeout);
  }

  bool HasStarted() const { return pid_ != 0; }

 private:
  pid_t pid_ = 0;
  UniqueFd socket_;
};

ReaderPool::ReaderPool(std::shared_ptr<const FileRoots> roots, const proto::Descriptor& descriptor,
                       ProcessLister list_processes,
                       std::optional<NameLog::Options> name_log_options)
    : ReaderPool(std::move(roots), DescribeParent(descriptor)) {
  list_processes_ = std::move(list_processes);
  name_log_options_ = std::move(name_log_options);
}

ReaderPool::ReaderPool(std::shared_ptr<const FileRoots> roots, proto::FileReaderSetup setup)
    : roots_(std::move(roots)), setup_(std::move(setup)) {
  setup_.clear_directory_paths();
  for (const auto& [path, fd] : roots_->directories) setup_.add_directory_paths(path);
  setup_.set_fork_time_ns(roots_->fork_time_ns);
}

ReaderPool::~ReaderPool() = default;

absl::StatusOr<std::unique_ptr<ReaderPool::Reader>> ReaderPool::AcquireReader() {
  const absl::MutexLock lock(&mutex_);
  const auto has_room = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return busy_count_ < kMaxReaderCount;
  };
  if (!reader_released_.WaitUntil(mutex_, Clock::now() + kQueryTimeout, has_room)) {
    return absl::UnavailableError("a file system of the parent does not respond");
  }
  ++busy_count_;
  if (idle_readers_.empty()) return std::make_unique<Reader>();
  std::unique_ptr<Reader> reader = std::move(idle_readers_.back());
  idle_readers_.pop_back();
  return reader;
}

void ReaderPool::ReleaseReader(std::unique_ptr<Reader> reader) {
  const absl::MutexLock lock(&mutex_);
  --busy_count_;
  if (reader != nullptr) idle_readers_.push_back(std::move(reader));
  reader_released_.NotifyOne();
}

void ReaderPool::StartRemovalWatch() {
  if (roots_->mount_watch == nullptr) return;
  absl::call_once(removal_watch_flag_, [this] {
    const MountTable& mounts = roots_->mount_watch->GetInitialMounts();
    removal_watch_.emplace(roots_->directories.at("/").Get(), mounts);
    overlay_snapshot_.emplace(mounts, roots_->fork_time_ns);
  });
}

void ReaderPool::StartWatches() {
  if (roots_->mount_watch == nullptr) return;
  const MountTable& mounts = roots_->mount_watch->GetInitialMounts();
  StartRemovalWatch();
  if (name_log_options_.has_value()) {
    name_log_.emplace(*name_log_options_, roots_->fork_time_ns, roots_->is_backdated);
  }
  mapped_write_watch_.emplace(list_processes_ != nullptr ? list_processes_() : std::vector<pid_t>(),
                              mounts, setup_);
}

absl::Status ReaderPool::CheckMount(const proto::FileQuery& query) const {
  if (roots_->mount_watch == nullptr || roots_->directories.contains(query.path())) {
    return absl::OkStatus();
  }
  // A mount point itself keeps its name.
  const std::string path = query.kind() == proto::FileQuery::ATTRIBUTES
                               ? std::filesystem::path(query.path()).parent_path().native()
                               : query.path();
  const auto base = std::find_if(roots_->directories.rbegin(), roots_->directories.rend(),
                                 [&](const auto& entry) { return IsWithin(path, entry.first); });
  const absl::StatusOr<bool> has_other_mount =
      roots_->mount_watch->HasOtherMount(path, base->first, roots_->superblock_ids);
  if (!has_other_mount.ok()) return absl::UnavailableError(has_other_mount.status().message());
  return *has_other_mount ? MakeChangedFileError(query.path()) : absl::OkStatus();
}

absl::Status ReaderPool::ApplyRemovalWatch(const proto::FileQuery& query,
                                           proto::FileAnswer& answer) const {
  const std::string handle = std::exchange(*answer.mutable_directory_handle(), {});
  if (handle.empty() || !removal_watch_.has_value()) return absl::OkStatus();
  if (answer.error_number() == EACCES) {
    return removal_watch_->HasAttributeChange(handle) ? MakeChangedFileError(query.path())
                                                      : absl::OkStatus();
  }
  const auto get_state = [&](const std::string& name, const proto::FileAttributes& attributes) {
    const RemovalWatch::NameState logged_state =
        name_log_.has_value() ? name_log_->GetNameState(query, name, attributes)
                              : RemovalWatch::NameState::kNotRemoved;
    return std::max(logged_state, removal_watch_->GetNameState(handle, name));
  };
  if (query.kind() == proto::FileQuery::ATTRIBUTES) return CheckLookup(query, answer, get_state);
  std::optional<RemovalWatch::Names> names = removal_watch_->ListRemovedNames(handle);
  if (names.has_value() && name_log_.has_value()) names->merge(name_log_->ListNames(query));
  return AddRemovedNames(query, names, get_state, answer);
}

// No watch covers the overlay of a parent that is a clone.
absl::Status ReaderPool::ApplyWhiteouts(const proto::FileQuery& query,
                                        proto::FileAnswer& answer) const {
  if (!overlay_snapshot_.has_value() || query.kind() == proto::FileQuery::BLOCK) {
    return absl::OkStatus();
  }
  const bool is_lookup = query.kind() == proto::FileQuery::ATTRIBUTES;
  if (!is_lookup && answer.error_number() != 0) return absl::OkStatus();
  const std::string path =
      is_lookup ? std::filesystem::path(query.path()).parent_path().native() : query.path();
  const MountEntry& mount = roots_->mount_watch->GetInitialMounts().FindMount(path);
  if (mount.file_system_type != "overlay") return absl::OkStatus();
  const std::string entry_name = is_lookup ? std::filesystem::path(query.path()).filename() : "";
  if (is_lookup && entry_name.empty()) return absl::OkStatus();
  const std::optional<RemovalWatch::Names> names = overlay_snapshot_->ListRemovedNames(
      query.expected_version().device(), RebasePath(path, mount.mount_point, mount.root),
      entry_name);
  const auto get_state = [&](const std::string& name, const proto::FileAttributes& /*attributes*/) {
    if (!names.has_value()) return RemovalWatch::NameState::kRemovedFile;
    const auto entry = names->find(name);
    if (entry == names->end()) return RemovalWatch::NameState::kNotRemoved;
    return entry->second ? RemovalWatch::NameState::kRemovedDirectory
                         : RemovalWatch::NameState::kRemovedFile;
  };
  return is_lookup ? CheckLookup(query, answer, get_state)
                   : AddRemovedNames(query, names, get_state, answer);
}

// If the parent is a clone, its first write in a directory gives that a new birth time.
bool ReaderPool::IsCopiedSinceFork(const std::string& path,
                                   const proto::FileAttributes& attributes) const {
  const proto::InodeVersion& version = attributes.version();
  if (!S_ISDIR(attributes.mode()) || version.birth_time_ns() < roots_->fork_time_ns ||
      roots_->mount_watch == nullptr) {
    return false;
  }
  const MountEntry& mount = roots_->mount_watch->GetInitialMounts().FindMount(path);
  return mount.file_system_type == "overlay" &&
         IsCopiedDirectory(version.device(), RebasePath(path, mount.mount_point, mount.root),
                           version.birth_time_ns());
}

void ReaderPool::ApplyRenameWatch(const std::string& path,
                                  proto::FileAttributes& attributes) const {
  if (attributes.has_changed() && IsCopiedSinceFork(path, attributes)) {
    attributes.set_has_changed(false);
  }
  if (attributes.handle().empty()) return;
  std::optional<bool> was_renamed;
  if (roots_->mount_watch != nullptr) {
    was_renamed = roots_->rename_watch.WasRenamed(
        roots_->mount_watch->GetInitialMounts().FindMount(path), attributes.handle());
  }
  if (was_renamed.has_value() && (*was_renamed || !roots_->is_backdated)) {
    attributes.set_has_changed(*was_renamed);
  }
  attributes.clear_handle();
}

absl::Status ReaderPool::CompleteAttributes(const proto::FileQuery& query, const std::string& path,
                                            proto::FileAttributes& attributes) const {
  const bool is_closed = !attributes.is_readable() && (attributes.mode() & S_IXOTH) == 0;
  const bool is_file = S_ISREG(attributes.mode());
  const bool is_old = attributes.version().birth_time_ns() < roots_->fork_time_ns;
  if ((is_file || is_closed) && is_old && !attributes.handle().empty() &&
      removal_watch_.has_value() && !IsTransientFile(path) &&
      removal_watch_->HasAttributeChange(attributes.handle())) {
    return MakeChangedFileError(path);
  }
  if (!is_file) ApplyRenameWatch(path, attributes);
  const bool is_entry = query.kind() == proto::FileQuery::ATTRIBUTES || path != query.path();
  if (name_log_.has_value() && is_entry && !roots_->directories.contains(path) &&
      name_log_->IsOtherDirectory(query, std::filesystem::path(path).filename(), attributes)) {
    attributes.set_has_changed(true);
  }
  return absl::OkStatus();
}

// Finds the writes that the reader's comparison of timestamps has missed.
absl::Status ReaderPool::CheckBlock(const proto::FileQuery& query,
                                    proto::FileResult& result) const {
  if (result.answer().has_attributes()) {
    RecordChangeTime(query.expected_version(),
                     result.answer().attributes().version().change_time_ns());
    result.mutable_answer()->clear_attributes();
  }
  const bool has_changed =
      HasChangeTimeSince(query.expected_version(), roots_->fork_time_ns) ||
      (mapped_write_watch_.has_value() && mapped_write_watch_->HasChanged(query, result.data()));
  return has_changed ? MakeChangedFileError(query.path()) : absl::OkStatus();
}

absl::StatusOr<proto::FileResult> ReaderPool::AnswerQuery(const proto::FileQuery& query) {
  proto::FileResult result;
  if (query.kind() == proto::FileQuery::OPERATING_SYSTEM) {
    result.mutable_answer()->set_digest(GetOperatingSystemDigest(roots_->fork_time_ns));
    return result;
  }
  if (query.kind() == proto::FileQuery::SYSTEM_FILES) {
    // Equal queries run one after another, so a wait would make this host look lost.
    const std::optional<std::string> digest =
        SystemFiles::GetInstance().WaitForDigest(Clock::now(), roots_->fork_time_ns);
    // Unlike Unavailable, this ends the client's call, and shows that this host is up.
    if (!digest.has_value()) return absl::OutOfRangeError("the walk of /usr has not ended");
    result.mutable_answer()->set_digest(*digest);
    return result;
  }
  absl::call_once(watch_flag_, &ReaderPool::StartWatches, this);
  FF_ASSIGN_OR_RETURN(result, CallReader(query));
  FF_RETURN_IF_ERROR(CheckMount(query));
  proto::FileAnswer& answer = *result.mutable_answer();
  if (result.has_data()) {
    FF_RETURN_IF_ERROR(CheckBlock(query, result));
    answer.set_digest(ComputeDigest(result.data()));
  }
  if (answer.has_attributes()) {
    FF_RETURN_IF_ERROR(CompleteAttributes(query, query.path(), *answer.mutable_attributes()));
  }
  for (proto::FileAnswer::Entry& entry : *answer.mutable_entries()) {
    if (!entry.has_attributes()) continue;
    const std::string path = JoinPath(query.path(), entry.name());
    if (!CompleteAttributes(query, path, *entry.mutable_attributes()).ok())
      entry.clear_attributes();
  }
  const bool has_directory_changed = !answer.directory_handle().empty();
  FF_RETURN_IF_ERROR(ApplyRemovalWatch(query, answer));
  FF_RETURN_IF_ERROR(ApplyWhiteouts(query, answer));
  if (answer.has_attributes()) answer.mutable_attributes()->clear_handle();
  for (proto::FileAnswer::Entry& entry : *answer.mutable_entries()) {
    if (entry.has_attributes()) entry.mutable_attributes()->clear_handle();
  }
  if (name_log_.has_value()) name_log_->AppendAnswer(query, answer, has_directory_changed);
  return result;
}

absl::StatusOr<proto::FileResult> ReaderPool::CallReader(const proto::FileQuery& query) {
  FF_ASSIGN_OR_RETURN(std::unique_ptr<Reader> reader, AcquireReader());
  proto::FileResult result;
  absl::Status status;
  if (!reader->HasStarted()) status = reader->StartProcess(setup_, *roots_);
  if (status.ok()) status = reader->CallProcess(query, result);
  ReleaseReader(status.ok() ? std::move(reader) : nullptr);
  if (!status.ok()) {
    return absl::UnavailableError(absl::StrCat("flockfork-file-reader: ", status.message()));
  }
  const absl::Status error = GetResultStatus(result);
  if (error.ok()) return result;
  if (absl::IsDataLoss(error) || absl::IsOutOfRange(error)) return error;
  return absl::UnavailableError(error.message());
}

}  // namespace flockfork
