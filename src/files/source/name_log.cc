#include "files/source/name_log.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <sys/stat.h>

#include <csignal>
#include <map>
#include <sstream>

#include "base/file_io.h"
#include "base/random.h"
#include "process/kernel_time.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// From a job's file time to the capture of its first fork.
constexpr int64_t kMaxCaptureDelayNs = 600 * kNanosecondsPerSecond;
constexpr int kMaxLogCountPerParent = 64;

struct LogFile {
  std::filesystem::path path;  // Named UID-TIME-PID-RANDOM.
  uid_t owner_uid = 0;
  pid_t parent_pid = 0;
};

// By fork time.
std::multimap<int64_t, LogFile> ListLogFiles(const std::filesystem::path& directory) {
  std::multimap<int64_t, LogFile> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::vector<std::string> parts = absl::StrSplit(entry->path().filename().native(), '-');
    if (parts.size() != 4) continue;
    files.emplace(ParseNumber(parts[1]),
                  LogFile{entry->path(), static_cast<uid_t>(ParseNumber(parts[0])),
                          static_cast<pid_t>(ParseNumber(parts[2]))});
  }
  return files;
}

void DeleteObsoleteLogs(const std::multimap<int64_t, LogFile>& files) {
  std::map<pid_t, int> counts_by_pid;
  for (auto entry = files.rbegin(); entry != files.rend(); ++entry) {
    const LogFile& file = entry->second;
    if (++counts_by_pid[file.parent_pid] > kMaxLogCountPerParent ||
        (kill(file.parent_pid, 0) != 0 && errno == ESRCH)) {
      unlink(file.path.c_str());
    }
  }
}

// An entry's change_time_ns is one since which the name has existed, because a log can be of
// another job. Only a directory needs its inode: a file that replaces another has a new change
// time.
void AddEntry(const std::string& name, const proto::FileAttributes& attributes,
              proto::FileAnswer& record) {
  if (attributes.has_changed()) return;
  const proto::InodeVersion& actual = attributes.version();
  proto::FileAnswer::Entry& entry = *record.add_entries();
  entry.set_name(name);
  entry.set_type(IFTODT(attributes.mode()));
  proto::InodeVersion& version = *entry.mutable_attributes()->mutable_version();
  version.set_change_time_ns(actual.change_time_ns());
  entry.mutable_attributes()->set_is_readable(attributes.is_readable());
  if (!S_ISDIR(attributes.mode())) return;
  version.set_device(actual.device());
  version.set_inode(actual.inode());
  if (actual.birth_time_ns() != 0) version.set_change_time_ns(actual.birth_time_ns());
}

// Whether `actual` can be the FIFO or unreadable file of `earlier` after a write, which sets both
// timestamps. A file server may give no birth time.
bool IsOnlyWritten(const proto::FileAnswer::Entry& earlier, const proto::FileAttributes& actual,
                   int64_t fork_time_ns) {
  const proto::InodeVersion& version = actual.version();
  return earlier.type() == IFTODT(actual.mode()) && version.birth_time_ns() < fork_time_ns &&
         version.change_time_ns() == version.modification_time_ns() &&
         (S_ISFIFO(actual.mode()) || (S_ISREG(actual.mode()) && version.size_bytes() != 0 &&
                                      !earlier.attributes().is_readable()));
}

}  // namespace

NameLog::NameLog(const Options& options, int64_t fork_time_ns, bool is_backdated)
    : fork_time_ns_(fork_time_ns) {
  mkdir(options.directory.c_str(), S_IRWXU);
  const std::multimap<int64_t, LogFile> files = ListLogFiles(options.directory);
  for (const auto& [time_ns, file] : files) {
    if (is_backdated && file.owner_uid == options.owner_uid && time_ns >= fork_time_ns &&
        time_ns - fork_time_ns <= kMaxCaptureDelayNs) {
      LoadLog(file.path);
    }
  }
  DeleteObsoleteLogs(files);
  const std::filesystem::path path =
      options.directory / absl::StrFormat("%d-%d-%d-%x", options.owner_uid, fork_time_ns,
                                          options.parent_pid, GenerateRandom<uint32_t>());
  file_.Reset(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

NameLog::DirectoryId NameLog::GetDirectoryId(const proto::FileQuery& query) {
  const proto::InodeVersion& version = query.expected_version();
  return {version.device(), version.inode(), version.birth_time_ns()};
}

// The last record can be incomplete.
void NameLog::LoadLog(const std::filesystem::path& path) {
  const UniqueFd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  google::protobuf::io::FileInputStream stream(file.Get());
  for (proto::FileAnswer record;
       google::protobuf::util::ParseDelimitedFromZeroCopyStream(&record, &stream, nullptr);
       record.Clear()) {
    auto& entries = entries_by_directory_[GetDirectoryId(record.query())];
    for (const proto::FileAnswer::Entry& entry : record.entries()) {
      const proto::InodeVersion& version = entry.attributes().version();
      if (version.change_time_ns() >= fork_time_ns_) continue;
      proto::FileAnswer::Entry& known = entries.try_emplace(entry.name(), entry).first->second;
      if (known.attributes().version().inode() == 0 && version.inode() != 0) known = entry;
    }
  }
}

// The log need not outlast the machine, since its parent does not.
void NameLog::AppendAnswer(const proto::FileQuery& query, const proto::FileAnswer& answer,
                           bool has_directory_changed) const {
  proto::FileAnswer record;
  if (query.kind() == proto::FileQuery::ATTRIBUTES && answer.has_attributes()) {
    AddEntry(std::filesystem::path(query.path()).filename(), answer.attributes(), record);
  }
  for (const proto::FileAnswer::Entry& entry : answer.entries()) {
    if (entry.has_attributes()) {
      AddEntry(entry.name(), entry.attributes(), record);
    } else if (!has_directory_changed) {
      proto::FileAttributes attributes;
      attributes.set_mode(DTTOIF(entry.type()));
      attributes.set_is_readable(true);  // If it is not, a later write fails the attempt.
      attributes.mutable_version()->set_change_time_ns(query.expected_version().change_time_ns());
      AddEntry(entry.name(), attributes, record);
    }
  }
  if (record.entries().empty() || !query.has_expected_version()) return;
  *record.mutable_query()->mutable_expected_version() = query.expected_version();
  std::ostringstream stream;
  google::protobuf::util::SerializeDelimitedToOstream(record, &stream);
  const std::string bytes = stream.str();
  WriteFully(file_.Get(), std::as_bytes(std::span(bytes))).IgnoreError();
}

const proto::FileAnswer::Entry* NameLog::FindEntry(const proto::FileQuery& query,
                                                   const std::string& name) const {
  const auto directory = entries_by_directory_.find(GetDirectoryId(query));
  if (directory == entries_by_directory_.end()) return nullptr;
  const auto entry = directory->second.find(name);
  return entry == directory->second.end() ? nullptr : &entry->second;
}

RemovalWatch::Names NameLog::ListNames(const proto::FileQuery& query) const {
  RemovalWatch::Names names;
  const auto directory = entries_by_directory_.find(GetDirectoryId(query));
  if (directory == entries_by_directory_.end()) return names;
  for (const auto& [name, entry] : directory->second) names.emplace(name, entry.type() == DT_DIR);
  return names;
}

RemovalWatch::NameState NameLog::GetNameState(const proto::FileQuery& query,
                                              const std::string& name,
                                              const proto::FileAttributes& attributes) const {
  const proto::FileAnswer::Entry* const entry = FindEntry(query, name);
  if (entry == nullptr || IsOnlyWritten(*entry, attributes, fork_time_ns_)) {
    return RemovalWatch::NameState::kNotRemoved;
  }
  return entry->type() == DT_DIR ? RemovalWatch::NameState::kRemovedDirectory
                                 : RemovalWatch::NameState::kRemovedFile;
}

// Another device means an automatic mount, or a change that MountWatch judges.
bool NameLog::IsOtherDirectory(const proto::FileQuery& query, const std::string& name,
                               const proto::FileAttributes& attributes) const {
  const proto::FileAnswer::Entry* const entry = FindEntry(query, name);
  if (entry == nullptr || entry->attributes().version().inode() == 0) return false;
  const proto::InodeVersion& earlier = entry->attributes().version();
  const proto::InodeVersion& actual = attributes.version();
  return actual.change_time_ns() >= fork_time_ns_ && actual.device() == earlier.device() &&
         actual.inode() != earlier.inode();
}

}  // namespace flockfork
