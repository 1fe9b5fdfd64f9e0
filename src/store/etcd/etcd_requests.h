// Builders of etcd requests.
#pragma once

#include <string>

#include "store/etcd/etcd_client.h"

namespace flockfork {

// etcd's default for --max-txn-ops.
inline constexpr int kMaxTransactionOperations = 128;

// A transaction of this size takes no further operation. The rest of the 1.5 MiB that is etcd's
// default for --max-request-bytes is for the operation that crosses it.
inline constexpr size_t kFullTransactionBytes = size_t{512} << 10;

// Returns the first key after all those that start with `prefix`, whose last byte is ASCII.
std::string GetPrefixEnd(std::string prefix);

etcd::RangeRequest MakeKeyRead(const std::string& key);
etcd::RangeRequest MakePrefixRead(const std::string& prefix);

etcd::Operation MakeRead(etcd::RangeRequest range);
etcd::Operation MakeCountRead(const std::string& prefix);
etcd::Operation MakePut(const std::string& key, std::string value, int64_t lease_id = 0);
// A write that passes through etcd's log, changes nothing and is possible in a full database.
etcd::Operation MakeBarrier();
etcd::Operation MakeDelete(const std::string& key);
etcd::Operation MakePrefixDelete(const std::string& prefix);

// `revision` 0 requires that `key` is absent.
etcd::Comparison RequireRevision(const std::string& key, int64_t revision);
etcd::Comparison RequireKey(const std::string& key);

// Returns the first entry of read number `index` of a transaction, or an entry with revision 0.
const etcd::KeyValue& GetFirstEntry(const etcd::TxnResponse& response, int index);

// Reads `prefix` in pages, which need not have the same revision.
absl::StatusOr<std::vector<etcd::KeyValue>> ReadAllEntries(EtcdClient& etcd,
                                                           const std::string& prefix,
                                                           TimePoint deadline);

// Reads `prefix` in pages of one revision. `entries_per_page` 0 means no limit.
absl::StatusOr<etcd::RangeResponse> ReadPrefixSnapshot(EtcdClient& etcd, const std::string& prefix,
                                                       int entries_per_page, Duration page_timeout);

// Returns whether `condition` held, and so `operation` was run.
absl::StatusOr<bool> RunOperationIf(EtcdClient& etcd, etcd::Comparison condition,
                                    etcd::Operation operation, TimePoint deadline);

// Runs `operations` in as few transactions as possible. Returns one response for each.
absl::StatusOr<std::vector<etcd::OperationResponse>> RunOperations(
    EtcdClient& etcd, std::vector<etcd::Operation> operations, TimePoint deadline);

}  // namespace flockfork
