#include "transport/wire/member_list.h"

#include <algorithm>
#include <span>

#include "transport/peer_context.h"
#include "transport/wire/bytes.h"

namespace flockfork {
namespace {

constexpr size_t kEntryBytes = 6;
constexpr size_t kMaxChangesPerUpdate = 150;
// The log is compacted when it has this many more entries than there are members.
constexpr size_t kMaxObsoleteChangeCount = 512;

void ToggleEntry(Endpoint endpoint, std::vector<Endpoint>& sorted_endpoints) {
  const auto entry = std::ranges::lower_bound(sorted_endpoints, endpoint);
  if (entry != sorted_endpoints.end() && *entry == endpoint) {
    sorted_endpoints.erase(entry);
  } else if (sorted_endpoints.size() < kMaxGroupSize) {
    sorted_endpoints.insert(entry, endpoint);
  }
}

}  // namespace

void MemberListLog::ToggleMember(Endpoint endpoint) {
  ToggleEntry(endpoint, members_);
  changes_.push_back(endpoint);
  if (changes_.size() < members_.size() + kMaxObsoleteChangeCount) return;
  empty_version_ = GetVersion() + 1;
  changes_ = members_;
}

uint32_t MemberListLog::WriteUpdate(uint32_t known_version, proto::MemberListUpdate& update) const {
  const uint32_t base_version = std::clamp(known_version, empty_version_, GetVersion());
  const size_t change_count = std::min<size_t>(GetVersion() - base_version, kMaxChangesPerUpdate);
  Bytes encoded;
  for (const Endpoint entry :
       std::span(changes_).subspan(base_version - empty_version_, change_count)) {
    AppendLittleEndian(encoded, EncodeEndpoint(entry), kEntryBytes);
  }
  update.set_empty_version(empty_version_);
  update.set_base_version(base_version);
  update.set_latest_version(GetVersion());
  update.set_changes(encoded.data(), encoded.size());
  return base_version + change_count;
}

void MemberListReplica::ApplyUpdate(const proto::MemberListUpdate& update) {
  const uint32_t old_version = version_;
  if (version_ < update.empty_version()) {
    members_.clear();
    version_ = update.empty_version();
  }
  uint32_t change_version = update.base_version();
  for (auto entries = std::as_bytes(std::span(update.changes())); entries.size() >= kEntryBytes;
       entries = entries.subspan(kEntryBytes)) {
    if (change_version++ != version_) continue;
    ToggleEntry(DecodeEndpoint(ReadLittleEndian(entries.first(kEntryBytes))), members_);
    ++version_;
  }
  if (version_ != old_version && version_ == update.latest_version()) {
    member_list_ = std::make_shared<std::vector<Endpoint>>(members_);
  }
}

}  // namespace flockfork
