#include "etcd_member/member_files.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <fstream>

#include "base/file_io.h"
#include "base/random.h"
#include "base/text_file.h"
#include "etcd_member/position_copy_path.h"

namespace flockfork {
namespace {

constexpr char kFounderMarkerName[] = "founder";
constexpr char kFailedStartsName[] = "failed-starts";
constexpr char kAddressName[] = "address";
constexpr char kIdentityName[] = "directory-identity";

absl::Status UpdateTextFile(const std::filesystem::path& path, const std::string& text) {
  return ReadTextFile(path).value_or("") == text ? absl::OkStatus() : WriteTextFile(path, text);
}

bool IsOnTmpfs(const std::filesystem::path& path) {
  struct statfs file_system {};
  return statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

// Any user can create a file in /dev/shm, but only its owner can replace it.
bool IsOwnRegularFile(const std::filesystem::path& path) {
  struct stat attributes {};
  return lstat(path.c_str(), &attributes) == 0 && S_ISREG(attributes.st_mode) &&
         attributes.st_uid == geteuid() && attributes.st_nlink == 1;
}

absl::Status OverwriteFile(const std::filesystem::path& path, int flags, const std::string& text) {
  const UniqueFd file(open(path.c_str(), O_WRONLY | O_CLOEXEC | flags, 0600));
  if (!file.IsValid()) return MakeErrnoError("cannot open %s", path.string());
  return WriteFully(file.Get(), std::as_bytes(std::span(text)));
}

}  // namespace

MemberFiles::MemberFiles(const DaemonConfig& config)
    : name_(config.address),
      directory_(config.data_directory / "etcd"),
      position_path_(GetPositionPath(config.runtime_directory, name_)),
      position_copy_path_(GetPositionCopyPath(config.runtime_directory, name_)) {
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id_;
}

bool MemberFiles::HasWriteAheadLog() const {
  return std::filesystem::exists(GetMemberDirectory() / "wal");
}

MemberReport MemberFiles::CreateReport(const LogState& log) const {
  MemberReport report{.name = name_, .log = log};
  std::ifstream(directory_ / kFounderMarkerName) >> report.init_id >> report.init_revision >>
      report.init_term;
  if (log.cluster_id == 0) return report;
  // Such a marker was left by `store init` before the data was copied into the directory.
  if (report.init_revision == 0) report.init_id = 0;
  const std::optional<RecordedLog> recorded = ReadRecordedLog();
  const std::string address = ReadTextFile(directory_ / kAddressName).value_or("");
  if (IsDataCopied()) {
    report.rollback_evidence = "is a copy";
  } else if (!address.empty() && address != name_) {
    report.rollback_evidence = "is from the address " + address;
  } else if (recorded.has_value()) {
    const bool has_same_ids =
        log.cluster_id == recorded->log.cluster_id && log.member_id == recorded->log.member_id;
    report.is_current = has_same_ids && log.last_entry >= recorded->log.last_entry;
    if (!report.is_current && (!has_same_ids || log.last_entry < recorded->durable_entry)) {
      report.rollback_evidence = "lacks entries that this member has written";
    }
  }
  if (!report.is_current && log.is_restored_snapshot) {
    report.rollback_evidence = "is a restored snapshot";
  }
  return report;
}

absl::StatusOr<UniqueFd> MemberFiles::LockMember() const {
  std::filesystem::create_directories(position_path_.parent_path());
  UniqueFd lock(open(position_path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!lock.IsValid()) return MakeErrnoError("cannot open %s", position_path_.string());
  // An etcd that 0.4.0 has started holds only its own lock, on the database.
  const UniqueFd database(open((GetMemberDirectory() / "snap/db").c_str(), O_RDONLY | O_CLOEXEC));
  const bool is_database_open =
      flock(database.Get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  if (!is_database_open && flock(lock.Get(), LOCK_EX | LOCK_NB) == 0) return lock;
  return absl::FailedPreconditionError(absl::StrFormat(
      "the etcd member in %s is running; stop flockfork-store first", directory_.string()));
}

// A copy of the directory has another inode number or, if that is reused, another creation time.
std::string MemberFiles::GetDirectoryIdentity() const {
  struct statx attributes {};
  statx(AT_FDCWD, directory_.c_str(), 0, STATX_INO | STATX_BTIME, &attributes);
  return absl::StrFormat("%d %d.%09d\n", attributes.stx_ino, attributes.stx_btime.tv_sec,
                         attributes.stx_btime.tv_nsec);
}

absl::Status MemberFiles::RecordDirectoryIdentity() const {
  std::filesystem::create_directories(directory_);
  std::filesystem::permissions(directory_, std::filesystem::perms::owner_all);
  FF_RETURN_IF_ERROR(UpdateTextFile(directory_ / kAddressName, name_));
  return UpdateTextFile(directory_ / kIdentityName, GetDirectoryIdentity());
}

bool MemberFiles::IsOriginalDirectory() const {
  return ReadTextFile(directory_ / kIdentityName).value_or("") == GetDirectoryIdentity();
}

int MemberFiles::ReadFailedStartCount() const {
  int count = 0;
  std::ifstream(GetMemberDirectory() / kFailedStartsName) >> count;
  return count;
}

// The write fails if the member has no data yet.
void MemberFiles::WriteFailedStartCount(int count) const {
  WriteTextFile(GetMemberDirectory() / kFailedStartsName, absl::StrCat(count)).IgnoreError();
}

bool MemberFiles::IsDataCopied() const {
  const std::string identity = ReadTextFile(directory_ / kIdentityName).value_or("");
  return !identity.empty() && identity != GetDirectoryIdentity();
}

absl::Status MemberFiles::RecordCurrentLog(const RecordedLog& record) const {
  const auto& [log, durable_entry] = record;
  // One write of a constant size, so that a killed process leaves a complete record.
  const std::string text =
      absl::StrFormat("%s %020d %020d %020d %020d %020d %020d %020d\n", boot_id_,
                      GetUnixMicroseconds(), log.cluster_id, log.member_id, log.last_entry.term,
                      log.last_entry.index, durable_entry.term, durable_entry.index);
  if (!IsOnTmpfs(position_path_)) {
    const bool has_copy = IsOwnRegularFile(position_copy_path_);
    if (!has_copy) remove(position_copy_path_.c_str());
    FF_RETURN_IF_ERROR(OverwriteFile(position_copy_path_, has_copy ? 0 : O_CREAT | O_EXCL, text));
  }
  return OverwriteFile(position_path_, 0, text);
}

std::optional<RecordedLog> MemberFiles::ReadRecordedLog() const {
  const std::optional<RecordedLog> record = ReadPositionFile(position_path_);
  if (!record.has_value() || IsOnTmpfs(position_path_)) return record;
  if (!IsOwnRegularFile(position_copy_path_)) return std::nullopt;
  return ReadPositionFile(position_copy_path_);
}

std::optional<RecordedLog> MemberFiles::ReadPositionFile(const std::filesystem::path& path) const {
  std::ifstream file(path);
  std::string boot_id;
  RecordedLog record;
  auto& [log, durable_entry] = record;
  int64_t write_unix_us = 0;
  file >> boot_id >> write_unix_us >> log.cluster_id >> log.member_id >> log.last_entry.term >>
      log.last_entry.index >> durable_entry.term >> durable_entry.index;
  // A record that was restored with the data has a later change time.
  struct stat attributes {};
  const bool is_original = stat(path.c_str(), &attributes) == 0 &&
                           absl::TimeFromTimespec(attributes.st_ctim) <
                               absl::FromUnixMicros(write_unix_us) + absl::Milliseconds(500);
  return file && is_original && boot_id == boot_id_ ? std::optional(record) : std::nullopt;
}

absl::Status MemberFiles::WriteFounderMarker(int64_t snapshot_revision,
                                             uint64_t snapshot_term) const {
  return WriteTextFile(directory_ / kFounderMarkerName,
                       absl::StrCat(GenerateRandom<uint64_t>() | 1, " ", snapshot_revision, " ",
                                    snapshot_term, "\n"));
}

absl::Status MemberFiles::RemoveFounderMarker() const {
  if (!std::filesystem::remove(directory_ / kFounderMarkerName)) return absl::OkStatus();
  const UniqueFd directory(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (fsync(directory.Get()) == 0) return absl::OkStatus();
  return MakeErrnoError("cannot fsync %s", directory_.string());
}

void MemberFiles::DiscardData() const {
  if (!std::filesystem::exists(GetMemberDirectory())) return;
  const std::filesystem::path discarded_path = directory_ / "discarded-member";
  spdlog::warn("moving this member's former data to {}", discarded_path.string());
  std::filesystem::remove_all(discarded_path);
  std::filesystem::rename(GetMemberDirectory(), discarded_path);
}

}  // namespace flockfork
