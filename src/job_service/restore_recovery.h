#pragma once

#include "results/data_directory.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

// Each daemon calls this before it serves any call, and repeats it after a failure. It detects a
// restore of etcd by the new cluster ID, and then:
// - confirms this host's replicas of results, because etcd may have lost their commits;
// - ends the jobs that the backup has as unfinished in the state UNKNOWN, without touching their
//   files. They may have succeeded or been killed since, and later jobs may have the same output.
absl::Status RecoverFromEtcdRestore(EtcdClient& etcd, const DataDirectory& directory);

// Returns the error for a fork that has no record. See client/forgotten_fork.h.
absl::Status ExplainMissingFork(EtcdClient& etcd, const std::string& fork_id);

// For a daemon that has seen etcd lose writes, which need not change the cluster ID. Its next run
// then confirms the replicas too.
void NoteEtcdRollback(const DataDirectory& directory);

}  // namespace flockfork
