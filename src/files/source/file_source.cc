#include "files/source/file_source.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <deque>

#include "checkpoint/files/fanotify_group.h"
#include "files/file_lookup.h"
#include "files/operating_system.h"
#include "process/mounts.h"
#include "protocol/view_inode.h"

namespace flockfork {
namespace {

// A smaller block costs less than the call to a holder.
constexpr size_t kMinRelayedBytes = size_t{32} << 10;

constexpr Duration kPendingQueryTimeout = 30s;
constexpr size_t kMaxTreeEntryCount = 4096;
// By st_size, which is about 32 bytes for each name. The rest of the image's space is for files.
constexpr uint64_t kMaxWholeDirectoryBytes = uint64_t{4} << 20;

// What a shell, a dynamic linker or mkstemp(3) looks for. With these answers, a clone on a host
// with the parent's packages can run programs after the loss of the parent's host.
constexpr const char* kCommonDirectories[] = {
    "/dev/shm",       "/etc/alternatives", "/etc/selinux",    "/tmp",
    "/usr/local/bin", "/usr/local/lib",    "/usr/local/sbin", "/var/tmp"};
constexpr const char* kCommonFiles[] = {
    "/etc/alternatives/awk", "/etc/group",         "/etc/ld.so.cache", "/etc/locale.alias",
    "/etc/localtime",        "/etc/nsswitch.conf", "/etc/passwd",      "/etc/selinux/config"};

// The parent writes these at its own later imports, and Python works without them.
bool IsChangedPythonCache(const std::string& path, const proto::FileAttributes& attributes) {
  return attributes.has_changed() && IsPythonCache(path);
}

bool NeedsData(const proto::FileRequest::Item& item, const proto::FileResult& result) {
  return item.query().kind() == proto::FileQuery::BLOCK && item.needs_data() &&
         result.has_answer() && result.answer().error_number() == 0;
}

}  // namespace

FileSource::FileSource(std::shared_ptr<FileOrigin> origin, const proto::Descriptor& descriptor)
    : origin_(std::move(origin)),
      startup_directories_(std::begin(kCommonDirectories), std::end(kCommonDirectories)) {
  // The clones' hosts probably share a network file system, whose indexes are slow to read.
  const auto add_path = [&](const std::string& path, std::vector<std::string>& paths) {
    const bool is_remote = std::ranges::any_of(descriptor.mounts(), [&](const proto::Mount& mount) {
      return !mount.network_key().empty() && IsWithin(path, mount.mount_point()) &&
             (path != mount.mount_point() || &paths == &startup_directories_);
    });
    if (!is_remote) paths.push_back(path);
  };
  add_path(descriptor.working_directory(), startup_directories_);
  add_path(descriptor.executable_path(), startup_paths_);
  // Each restore looks these up.
  for (const auto& library : descriptor.loaded_libraries())
    add_path(library.path(), startup_paths_);
  for (const auto& file : descriptor.shared_files()) add_path(file.path(), startup_paths_);
  for (const proto::OpenFile& file : descriptor.open_files()) {
    if (file.has_regular_file()) add_path(file.regular_file().path(), startup_paths_);
    if (file.has_directory_stream()) add_path(file.host_path(), startup_directories_);
  }
  for (const proto::Mount& mount : descriptor.mounts())
    add_path(mount.mount_point(), startup_paths_);
}

void FileSource::AddMountListings(const MountTable& mounts) {
  for (const auto& [path, mount] : mounts.GetMounts()) {
    if (IsLocalDataMount(mount)) startup_directories_.push_back(path);
  }
}

void FileSource::ListDirectoryTrees(const std::vector<std::string>& paths,
                                    const MountTable& mounts) {
  const auto resolve = std::bind_front(&FileSource::ResolveAnswer, this);
  const auto is_local = [&](const std::string& path) {
    return IsLocalDataMount(mounts.FindMount(path));
  };
  std::deque<FileNode> queue;
  for (const std::string& path : paths) {
    if (!path.starts_with('/') || !is_local(path)) continue;
    const absl::StatusOr<FileNode> node = LookUpPath(resolve, path);
    if (node.ok() && node->error_number == 0) queue.push_back(*node);
  }
  absl::flat_hash_set<std::string> listed_paths;
  for (size_t entry_count = 0; !queue.empty() && entry_count < kMaxTreeEntryCount;
       queue.pop_front()) {
    const FileNode& directory = queue.front();
    if (!S_ISDIR(directory.attributes->mode()) || !listed_paths.insert(directory.path).second) {
      continue;
    }
    const auto index = resolve(MakeQuery(proto::FileQuery::INDEX, directory));
    ++entry_count;
    if (!index.ok()) continue;
    for (const proto::FileAnswer::Entry& entry : (*index)->entries()) {
      const std::string path = JoinPath(directory.path, entry.name());
      if (++entry_count > kMaxTreeEntryCount && !entry.has_attributes()) break;
      if (!is_local(path)) continue;
      const absl::StatusOr<FileNode> node = LookUpName(resolve, directory, entry.name());
      if (node.ok() && node->error_number == 0) queue.push_back(*node);
    }
  }
}

void FileSource::ListWholeDirectories(const std::vector<std::string>& paths,
                                      const MountTable& mounts) {
  const auto resolve = std::bind_front(&FileSource::ResolveAnswer, this);
  absl::flat_hash_set<std::string> listed_paths;
  uint64_t total_bytes = 0;
  for (const std::string& path : paths) {
    if (!path.starts_with('/') || !IsLocalDataMount(mounts.FindMount(path))) continue;
    const absl::StatusOr<FileNode> directory = LookUpPath(resolve, path);
    if (!directory.ok() || directory->error_number != 0 ||
        !S_ISDIR(directory->attributes->mode()) || !listed_paths.insert(directory->path).second) {
      continue;
    }
    const auto index = resolve(MakeQuery(proto::FileQuery::INDEX, *directory));
    if (!index.ok() || (*index)->error_number() != EOVERFLOW ||
        total_bytes + directory->GetSize() > kMaxWholeDirectoryBytes) {
      continue;
    }
    const auto listing = resolve(MakeQuery(proto::FileQuery::LISTING, *directory));
    if (listing.ok()) total_bytes += (*listing)->ByteSizeLong();
  }
}

uint64_t FileSource::GetViewInode(uint64_t device, uint64_t inode) {
  const absl::MutexLock lock(&mutex_);
  const uint64_t prefix =
      inode_prefixes_.try_emplace({device, inode >> kViewInodeBits}, inode_prefixes_.size())
          .first->second;
  return prefix << kViewInodeBits | GetComparableInode(inode);
}

void FileSource::CompleteAttributes(const proto::FileQuery& query,
                                    proto::FileAttributes& attributes) {
  const proto::InodeVersion& version = attributes.version();
  attributes.set_view_inode(GetViewInode(version.device(), version.inode()));
  if (query.has_changed()) attributes.set_has_changed(true);
}

void FileSource::CompleteAnswer(const proto::FileQuery& query, proto::FileAnswer& answer) {
  *answer.mutable_query() = query;
  if (answer.has_attributes()) CompleteAttributes(query, *answer.mutable_attributes());
  if (IsChangedPythonCache(query.path(), answer.attributes())) answer.set_error_number(ENOENT);
  auto& entries = *answer.mutable_entries();
  for (proto::FileAnswer::Entry& entry : entries) {
    entry.set_inode(GetViewInode(query.expected_version().device(), entry.inode()));
    if (entry.has_attributes()) CompleteAttributes(query, *entry.mutable_attributes());
  }
  const auto is_hidden = [&](const proto::FileAnswer::Entry& entry) {
    return IsChangedPythonCache(JoinPath(query.path(), entry.name()), entry.attributes());
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_hidden), entries.end());
}

absl::StatusOr<FileClient::Result> FileSource::ResolveQuery(const proto::FileQuery& query,
                                                            bool needs_data) {
  const std::string key = GetQueryKey(query);
  {
    const absl::MutexLock lock(&mutex_);
    const auto claim_query = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return pending_keys_.insert(key).second;
    };
    if (!query_ended_.WaitUntil(mutex_, Clock::now() + kPendingQueryTimeout, claim_query)) {
      return absl::UnavailableError("the file system does not respond");
    }
  }
  const absl::Cleanup end_query = [&] {
    const absl::MutexLock lock(&mutex_);
    pending_keys_.erase(key);
    query_ended_.NotifyAll();
  };
  if (const proto::FileAnswer* const answer = answers_.FindAnswer(query); answer && !needs_data) {
    return FileClient::Result{answer};
  }
  FF_ASSIGN_OR_RETURN(proto::FileResult result, origin_->AnswerQuery(query));
  const std::string digest = result.answer().digest();
  CompleteAnswer(query, *result.mutable_answer());
  FF_ASSIGN_OR_RETURN(const proto::FileAnswer* const answer,
                      answers_.AddAnswer(std::move(*result.mutable_answer())));
  // A write through a mapping can leave the timestamps as they are.
  if (answer->digest() != digest) return MakeChangedFileError(query.path());
  return FileClient::Result{answer, std::move(*result.mutable_data())};
}

// A requester stores its blocks only once it has all. With one lock for the whole request, it waits
// only for earlier requests, so no two wait for each other.
void FileSource::AssignHolders(const proto::FileRequest& request, proto::FileReply& reply) {
  const absl::MutexLock lock(&mutex_);
  const TimePoint now = Clock::now();
  for (const std::string& name : request.failed_holder_names()) holders_.ExcludeHost(name, now);
  for (int index = 0; proto::FileResult & result : *reply.mutable_results()) {
    const proto::FileRequest::Item& item = request.items(index++);
    if (!NeedsData(item, result) ||
        item.query().expected_version().size_bytes() < kMinRelayedBytes) {
      continue;
    }
    auto holder = holders_.AssignHolder(result.answer().digest(), request.requester(), now);
    if (holder.has_value() && request.accepts_holders())
      *result.mutable_holder() = *std::move(holder);
  }
}

proto::FileResult FileSource::CreateResult(const proto::FileQuery& query, bool needs_data) {
  absl::StatusOr<FileClient::Result> resolved = ResolveQuery(query, needs_data);
  if (!resolved.ok()) return ToFileResult(resolved.status());
  proto::FileResult result;
  *result.mutable_answer() = *resolved->answer;
  if (needs_data || !resolved->data.empty()) result.set_data(std::move(resolved->data));
  return result;
}

proto::FileReply FileSource::AnswerQueries(const proto::FileRequest& request) {
  proto::FileReply reply;
  for (const proto::FileRequest::Item& item : request.items()) {
    *reply.add_results() = CreateResult(item.query(), /*needs_data=*/false);
  }
  AssignHolders(request, reply);
  for (int index = 0; proto::FileResult & result : *reply.mutable_results()) {
    const proto::FileRequest::Item& item = request.items(index++);
    if (!NeedsData(item, result) || result.has_holder()) {
      result.clear_data();
    } else if (!result.has_data()) {
      result = CreateResult(item.query(), /*needs_data=*/true);
    }
  }
  return reply;
}

absl::StatusOr<const proto::FileAnswer*> FileSource::ResolveAnswer(const proto::FileQuery& query) {
  FF_ASSIGN_OR_RETURN(const FileClient::Result result, ResolveQuery(query, /*needs_data=*/false));
  return result.answer;
}

void FileSource::AnswerStartupQueries() {
  const auto resolve = std::bind_front(&FileSource::ResolveAnswer, this);
  proto::FileQuery system_query;
  system_query.set_kind(proto::FileQuery::OPERATING_SYSTEM);
  resolve(system_query).IgnoreError();
  std::vector<std::string> paths = ListHostSockets();
  paths.insert(paths.end(), startup_paths_.begin(), startup_paths_.end());
  for (const std::string& path : paths) LookUpPath(resolve, path).IgnoreError();
  const auto resolve_contents = [&](const std::string& path, mode_t type, auto kind) {
    const absl::StatusOr<FileNode> node = LookUpPath(resolve, path);
    if (!node.ok() || node->error_number != 0 || (node->attributes->mode() & S_IFMT) != type)
      return;
    resolve(MakeQuery(kind, *node)).IgnoreError();
  };
  for (const auto& path : startup_directories_)
    resolve_contents(path, S_IFDIR, proto::FileQuery::INDEX);
  for (const char* path : kCommonFiles) resolve_contents(path, S_IFREG, proto::FileQuery::BLOCK);
}

proto::AnswerLogReply FileSource::ReadAnswerLog(uint64_t first_index) {
  absl::call_once(startup_flag_, &FileSource::AnswerStartupQueries, this);
  return answers_.ReadLog(first_index);
}

}  // namespace flockfork
