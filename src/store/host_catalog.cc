#include "store/host_catalog.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <openssl/sha.h>

#include <map>

#include "proto/index.pb.h"
#include "store/etcd/etcd_requests.h"
#include "store/image_listings.h"
#include "store/schema.h"

namespace flockfork {
namespace {

// Far longer than a fork can be without a coordinator before the janitor ends it.
constexpr std::chrono::seconds kShutdownKeyTtl = 10min;

absl::Status MakeHostNotFoundError(const std::string& host_name) {
  return absl::NotFoundError(
      absl::StrCat("the pool has no host \"", host_name, "\"; `flockfork hosts` lists its hosts"));
}

// Returns the name under which `platform` is stored.
absl::StatusOr<std::string> StorePlatform(EtcdClient& etcd, const std::string& platform,
                                          TimePoint deadline) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(platform.data()), platform.size(), digest.data());
  const std::string name =
      absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size() / 2});
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(kPlatformPrefix + name, 0);
  *request.add_on_success() = MakePut(kPlatformPrefix + name, platform);
  FF_RETURN_IF_ERROR(etcd.RunTransaction(request, deadline).status());
  return name;
}

}  // namespace

// The two keys of one host. The revision of an absent key is 0.
struct HostCatalog::HostEntries {
  // Returns a transaction that runs only if neither key has changed.
  etcd::TxnRequest StartUpdate(const std::string& host_name) const {
    etcd::TxnRequest request;
    *request.add_comparisons() =
        RequireRevision(kKnownHostPrefix + host_name, known.mod_revision());
    *request.add_comparisons() = RequireRevision(kLiveHostPrefix + host_name, live.mod_revision());
    return request;
  }

  absl::StatusOr<bool> IsDraining() const {
    if (known.mod_revision() == 0) return false;
    FF_ASSIGN_OR_RETURN(const auto record, DecodeRecord<proto::HostRecord>(known));
    return record.is_draining();
  }

  etcd::KeyValue known;
  etcd::KeyValue live;
};

absl::StatusOr<HostCatalog::HostEntries> HostCatalog::ReadHost(const std::string& host_name,
                                                               TimePoint deadline) {
  etcd::TxnRequest request;
  *request.add_on_success() = MakeRead(MakeKeyRead(kKnownHostPrefix + host_name));
  *request.add_on_success() = MakeRead(MakeKeyRead(kLiveHostPrefix + host_name));
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  return HostEntries{GetFirstEntry(result.response, 0), GetFirstEntry(result.response, 1)};
}

absl::Status HostCatalog::CheckFormatVersion(TimePoint deadline) {
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(kPoolKey, 0);
  *request.add_on_success() = MakeRecordPut(kPoolKey, proto::PoolRecord());
  *request.add_on_failure() = MakeRead(MakeKeyRead(kPoolKey));
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  if (result.response.succeeded()) return absl::OkStatus();
  return DecodeRecord<proto::PoolRecord>(GetFirstEntry(result.response, 0)).status();
}

absl::Status HostCatalog::RecordShutdown(const proto::HostReference& host, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const int64_t lease_id, etcd_.GrantLease(kShutdownKeyTtl, deadline));
  return RunOperations(etcd_, {MakePut(GetShutdownKey(host), "", lease_id)}, deadline).status();
}

absl::Status HostCatalog::PublishHost(proto::HostRecord record, int64_t lease_id,
                                      TimePoint deadline) {
  const std::string& host_name = record.host().name();
  FF_ASSIGN_OR_RETURN(*record.mutable_platform(),
                      StorePlatform(etcd_, record.platform(), deadline));
  while (true) {
    FF_ASSIGN_OR_RETURN(const HostEntries entries, ReadHost(host_name, deadline));
    if (entries.live.lease_id() == lease_id) return absl::OkStatus();
    if (entries.known.mod_revision() != 0) {
      FF_ASSIGN_OR_RETURN(const auto previous, DecodeRecord<proto::HostRecord>(entries.known));
      if (entries.live.mod_revision() != 0 &&
          (previous.host().address() != record.host().address() ||
           previous.host().control_port() != record.host().control_port())) {
        return absl::AlreadyExistsError(
            absl::StrFormat("the daemon at %s is already registered as \"%s\"; give each host its "
                            "own host_name",
                            previous.host().address(), host_name));
      }
      record.set_is_draining(previous.is_draining());
    }
    etcd::TxnRequest request = entries.StartUpdate(host_name);
    *request.add_on_success() = MakeRecordPut(kKnownHostPrefix + host_name, record);
    *request.add_on_success() = MakeRecordPut(kLiveHostPrefix + host_name, record, lease_id);
    FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
    if (!result.response.succeeded()) continue;
    // The previous run's lease would keep its coordinator keys for up to 3 s more.
    if (entries.live.lease_id() != 0) {
      etcd_.RevokeLease(entries.live.lease_id(), deadline).IgnoreError();
    }
    return absl::OkStatus();
  }
}

absl::StatusOr<std::vector<KnownHost>> HostCatalog::ListHosts(TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const auto reads,
                      RunOperations(etcd_,
                                    {MakeRead(MakePrefixRead(kLiveHostPrefix)),
                                     MakeRead(MakePrefixRead(kKnownHostPrefix)),
                                     MakeRead(MakePrefixRead(kPlatformPrefix)),
                                     MakeRead(MakePrefixRead(kImageListingPrefix))},
                                    deadline));
  absl::flat_hash_map<std::string, const etcd::KeyValue*> live_entries;
  for (const etcd::KeyValue& entry : reads.at(0).range().entries()) {
    live_entries[entry.key()] = &entry;
  }
  std::map<std::string, std::string> platforms;
  for (const etcd::KeyValue& entry : reads.at(2).range().entries())
    platforms[entry.key()] = entry.value();
  const PoolImageListings images(reads.at(3).range());
  std::vector<KnownHost> hosts;
  for (const etcd::KeyValue& entry : reads.at(1).range().entries()) {
    KnownHost& host = hosts.emplace_back();
    const std::string host_name = entry.key().substr(std::strlen(kKnownHostPrefix));
    const etcd::KeyValue* live_entry = live_entries[kLiveHostPrefix + host_name];
    host.is_up = live_entry != nullptr;
    FF_ASSIGN_OR_RETURN(host.record,
                        DecodeRecord<proto::HostRecord>(host.is_up ? *live_entry : entry));
    host.record.set_platform(platforms[kPlatformPrefix + host.record.platform()]);
    images.CopyToRecord(host.record);
  }
  return hosts;
}

absl::StatusOr<bool> HostCatalog::IsDraining(const std::string& host_name, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const HostEntries entries, ReadHost(host_name, deadline));
  return entries.IsDraining();
}

absl::StatusOr<etcd::Comparison> HostCatalog::RequireNoDrain(const std::string& host_name,
                                                             TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const HostEntries entries, ReadHost(host_name, deadline));
  FF_ASSIGN_OR_RETURN(const bool is_draining, entries.IsDraining());
  if (is_draining) return absl::AbortedError(absl::StrCat("host ", host_name, " is draining"));
  return RequireRevision(kKnownHostPrefix + host_name, entries.known.mod_revision());
}

absl::Status HostCatalog::SetDraining(const std::string& host_name, bool is_draining,
                                      TimePoint deadline) {
  while (true) {
    FF_ASSIGN_OR_RETURN(const HostEntries entries, ReadHost(host_name, deadline));
    if (entries.known.mod_revision() == 0) return MakeHostNotFoundError(host_name);
    FF_ASSIGN_OR_RETURN(auto record, DecodeRecord<proto::HostRecord>(entries.known));
    if (record.is_draining() == is_draining) return absl::OkStatus();
    record.set_is_draining(is_draining);
    etcd::TxnRequest request = entries.StartUpdate(host_name);
    *request.add_on_success() = MakeRecordPut(entries.known.key(), record);
    *request.add_on_success() = MakePut(kLastDrainKey, host_name);
    *request.add_on_success() = MakeDelete(kSuccessorPrefix + host_name);
    if (entries.live.mod_revision() != 0) {
      FF_ASSIGN_OR_RETURN(record, DecodeRecord<proto::HostRecord>(entries.live));
      record.set_is_draining(is_draining);
      *request.add_on_success() =
          MakeRecordPut(entries.live.key(), record, entries.live.lease_id());
    }
    FF_RETURN_IF_ERROR(etcd_.RunTransaction(request, deadline).status());
  }
}

std::vector<std::string> DecodeSuccessors(const std::string& value) {
  return absl::StrSplit(value, ',', absl::SkipEmpty());
}

absl::StatusOr<std::vector<std::string>> HostCatalog::ReadSuccessors(const std::string& host_name,
                                                                     TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range,
                      etcd_.ReadRange(MakeKeyRead(kSuccessorPrefix + host_name), deadline));
  return DecodeSuccessors(range.entries().empty() ? "" : range.entries(0).value());
}

absl::Status HostCatalog::SetSuccessors(const std::string& host_name,
                                        const std::vector<std::string>& successor_names,
                                        TimePoint deadline) {
  constexpr std::chrono::hours kSuccessorTtl(24);  // For the jobs that ran during the drain.
  FF_ASSIGN_OR_RETURN(const HostEntries entries, ReadHost(host_name, deadline));
  if (entries.known.mod_revision() == 0) return MakeHostNotFoundError(host_name);
  FF_ASSIGN_OR_RETURN(const auto record, DecodeRecord<proto::HostRecord>(entries.known));
  if (!record.is_draining()) return absl::AbortedError("the host is not draining");
  FF_ASSIGN_OR_RETURN(const int64_t lease_id, etcd_.GrantLease(kSuccessorTtl, deadline));
  etcd::TxnRequest request = entries.StartUpdate(host_name);
  *request.add_on_success() =
      MakePut(kSuccessorPrefix + host_name, absl::StrJoin(successor_names, ","), lease_id);
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  return result.response.succeeded() ? absl::OkStatus()
                                     : absl::AbortedError("the host's record has changed");
}

absl::Status HostCatalog::ForgetHost(const std::string& host_name, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const HostEntries entries, ReadHost(host_name, deadline));
  if (entries.known.mod_revision() == 0) return MakeHostNotFoundError(host_name);
  if (entries.live.mod_revision() == 0) {
    etcd::TxnRequest request = entries.StartUpdate(host_name);
    *request.add_on_success() = MakeDelete(entries.known.key());
    FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
    if (result.response.succeeded()) return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("host ", host_name, " is up; drain it and stop its daemon first"));
}

absl::StatusOr<proto::HostReference> HostCatalog::FindHost(const std::string& host_name,
                                                           TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const HostEntries entries, ReadHost(host_name, deadline));
  if (entries.known.mod_revision() == 0) return MakeHostNotFoundError(host_name);
  FF_ASSIGN_OR_RETURN(const auto record, DecodeRecord<proto::HostRecord>(entries.known));
  return record.host();
}

absl::StatusOr<int64_t> HostCatalog::CountLiveHosts(TimePoint deadline) {
  etcd::RangeRequest request = MakePrefixRead(kLiveHostPrefix);
  request.set_count_only(true);
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range, etcd_.ReadRange(request, deadline));
  return range.count();
}

absl::StatusOr<bool> HostCatalog::ClaimJanitorRole(const std::string& host_name, int64_t lease_id,
                                                   TimePoint deadline) {
  // Every daemon calls this periodically, so the usual case must not involve the leader.
  etcd::RangeRequest read = MakeKeyRead(kJanitorKey);
  read.set_serializable(true);
  FF_ASSIGN_OR_RETURN(const etcd::RangeResponse range, etcd_.ReadRange(read, deadline));
  if (!range.entries().empty()) return range.entries(0).lease_id() == lease_id;
  etcd::TxnRequest request;
  *request.add_comparisons() = RequireRevision(kJanitorKey, 0);
  *request.add_on_success() = MakePut(kJanitorKey, host_name, lease_id);
  FF_ASSIGN_OR_RETURN(const auto result, etcd_.RunTransaction(request, deadline));
  return result.response.succeeded();
}

absl::Status HostCatalog::ResignJanitorRole(int64_t lease_id, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const auto range, etcd_.ReadRange(MakeKeyRead(kJanitorKey), deadline));
  if (range.entries().empty() || range.entries(0).lease_id() != lease_id) return absl::OkStatus();
  return RunOperationIf(etcd_, RequireRevision(kJanitorKey, range.entries(0).mod_revision()),
                        MakeDelete(kJanitorKey), deadline)
      .status();
}

}  // namespace flockfork
