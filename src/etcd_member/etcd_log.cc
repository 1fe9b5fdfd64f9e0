#include "etcd_member/etcd_log.h"

#include <fcntl.h>
#include <isa-l/crc.h>

#include <fstream>
#include <set>

#include "base/file_io.h"
#include "base/unique_fd.h"
#include "proto/etcd_log.pb.h"

namespace flockfork {
namespace {

using etcd_log::Record;

// A record follows a 64-bit header with its size, and is padded to a multiple of the header's size.
// The header's highest byte has the size of the padding.
constexpr uint64_t kHeaderBytes = 8;
constexpr int kPaddingShift = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr uint64_t kMaxRecordBytes = 10 << 20;
// The first election starts term 2, so only a restore writes a snapshot in this term.
constexpr uint64_t kBootstrapTerm = 1;

uint64_t GetPaddingBytes(uint64_t record_bytes) { return -record_bytes % kHeaderBytes; }

uint64_t ReadRecordSize(std::istream& segment) {
  uint64_t header = 0;
  segment.read(reinterpret_cast<char*>(&header), kHeaderBytes);
  return header % (uint64_t{1} << kPaddingShift);
}

uint32_t ExtendChecksum(uint32_t checksum, std::string& data) {
  return ~crc32_iscsi(reinterpret_cast<unsigned char*>(data.data()), static_cast<int>(data.size()),
                      ~checksum);
}

// Extends `checksum`, which is that of the preceding record, by `data`.
std::string EncodeFrame(Record::Type type, std::string data, uint32_t& checksum) {
  checksum = ExtendChecksum(checksum, data);
  Record record;
  record.set_type(type);
  record.set_data(std::move(data));
  record.set_checksum(checksum);

  uint64_t header = record.ByteSizeLong();
  const uint64_t padding_bytes = GetPaddingBytes(header);
  if (padding_bytes != 0) header |= (kPaddingFlag | padding_bytes) << kPaddingShift;
  return std::string(reinterpret_cast<char*>(&header), kHeaderBytes) + record.SerializeAsString() +
         std::string(padding_bytes, '\0');
}

void ApplyRecord(const Record& record, LogState& state) {
  etcd_log::Metadata metadata;
  etcd_log::Entry entry;
  etcd_log::Snapshot snapshot;
  if (record.type() == Record::METADATA && metadata.ParseFromString(record.data())) {
    state.cluster_id = metadata.cluster_id();
    state.member_id = metadata.member_id();
  } else if (record.type() == Record::ENTRY && entry.ParseFromString(record.data())) {
    state.last_entry = {entry.term(), entry.index()};  // It replaces those from its index on.
    state.is_restored_snapshot = false;
  } else if (record.type() == Record::SNAPSHOT && snapshot.ParseFromString(record.data())) {
    state.last_entry = std::max(state.last_entry, {snapshot.term(), snapshot.index()});
    state.is_restored_snapshot = snapshot.term() == kBootstrapTerm;
  }
}

}  // namespace

std::set<std::filesystem::path> EtcdLog::ListLaterSegments() const {
  std::set<std::filesystem::path> later_paths;
  std::error_code error;
  for (std::filesystem::directory_iterator file(directory_, error), end; file != end;
       file.increment(error)) {
    if (file->path().extension() == ".wal" && file->path() > segment_path_) {
      later_paths.insert(*file);
    }
  }
  return later_paths;
}

bool EtcdLog::IsIntact(const std::filesystem::path& member_directory) {
  EtcdLog log(member_directory);
  for (const std::filesystem::path& path : log.ListLaterSegments()) {
    log.segment_path_ = path;
    log.offset_ = 0;
    log.ReadSegment();
    if (!log.IsAtEndOrTornRecord()) return false;
  }
  return !log.has_gap_;
}

// Segments are preallocated, so a sector that a write has not reached holds zeros.
bool EtcdLog::IsAtEndOrTornRecord() const {
  constexpr uint64_t kSectorBytes = 512;
  std::ifstream segment(segment_path_, std::ios::binary);
  segment.seekg(static_cast<std::streamoff>(offset_));
  const uint64_t record_bytes = ReadRecordSize(segment);
  if (record_bytes == 0 || record_bytes > kMaxRecordBytes) return record_bytes == 0;
  const uint64_t end_offset = offset_ + kHeaderBytes + record_bytes + GetPaddingBytes(record_bytes);
  std::string part;
  for (uint64_t offset = offset_ + kHeaderBytes; offset < end_offset; offset += part.size()) {
    part.resize(std::min(end_offset - offset, kSectorBytes - offset % kSectorBytes));
    if (!segment.read(part.data(), std::ssize(part)) ||
        part.find_first_not_of('\0') == std::string::npos) {
      return true;
    }
  }
  return false;
}

const LogState& EtcdLog::ReadNewRecords() {
  std::set<std::filesystem::path> later_paths = ListLaterSegments();
  // The last segment may have no entry yet.
  while (later_paths.size() > 2) later_paths.erase(later_paths.begin());
  ReadSegment();
  for (const std::filesystem::path& path : later_paths) {
    segment_path_ = path;
    offset_ = 0;
    ReadSegment();
  }
  return state_;
}

void EtcdLog::ReadSegment() {
  std::ifstream segment(segment_path_, std::ios::binary);
  segment.seekg(static_cast<std::streamoff>(offset_));
  while (ReadRecord(segment)) continue;
}

bool EtcdLog::ReadRecord(std::istream& segment) {
  const uint64_t record_bytes = ReadRecordSize(segment);
  if (record_bytes == 0 || record_bytes > kMaxRecordBytes) return false;
  std::string bytes(record_bytes + GetPaddingBytes(record_bytes), '\0');
  Record record;
  if (!segment.read(bytes.data(), std::ssize(bytes)) ||
      !record.ParseFromArray(bytes.data(), static_cast<int>(record_bytes))) {
    return false;
  }
  if (record.type() != Record::CHECKSUM &&
      record.checksum() != ExtendChecksum(checksum_, *record.mutable_data())) {
    return false;
  }
  has_gap_ |= record.type() == Record::CHECKSUM && checksum_ != 0 && record.checksum() != checksum_;
  checksum_ = record.checksum();
  offset_ += kHeaderBytes + bytes.size();
  const uint64_t previous_index = state_.last_entry.index;
  ApplyRecord(record, state_);
  received_snapshot_count_ +=
      record.type() == Record::SNAPSHOT && state_.last_entry.index > previous_index;
  return true;
}

absl::Status EtcdLog::CommitAllEntries(uint64_t alarm_member_id) {
  const LogPosition last_entry = ReadNewRecords().last_entry;
  etcd_log::RaftRequest request;
  request.set_id(1);
  request.mutable_alarm()->set_action(etcd_log::RaftRequest::Alarm::ACTIVATE);
  request.mutable_alarm()->set_member_id(alarm_member_id);
  request.mutable_alarm()->set_type(etcd_log::RaftRequest::Alarm::CORRUPT);
  etcd_log::Entry entry;
  entry.set_term(last_entry.term);
  entry.set_index(last_entry.index + 1);
  entry.set_data(request.SerializeAsString());
  etcd_log::HardState hard_state;
  hard_state.set_term(entry.term());
  hard_state.set_commit_index(entry.index());

  uint32_t checksum = checksum_;
  std::string frames = EncodeFrame(Record::ENTRY, entry.SerializeAsString(), checksum);
  frames += EncodeFrame(Record::HARD_STATE, hard_state.SerializeAsString(), checksum);
  const UniqueFd segment(open(segment_path_.c_str(), O_WRONLY | O_CLOEXEC));
  if (!segment.IsValid() || ftruncate(segment.Get(), static_cast<off_t>(offset_)) != 0) {
    return MakeErrnoError("cannot append to the log in %s", directory_.string());
  }
  return WriteFullyAt(segment.Get(), offset_, std::as_bytes(std::span(frames)));
}

}  // namespace flockfork
