#pragma once

#include "base/time.h"
#include "proto/records.pb.h"

namespace flockfork {

class Admission;
class ChannelPool;
class DataDirectory;
class FileService;
class ForkQueue;
class ForkStore;
class HostCgroups;
class HostDirectory;
class HostRegistry;
class Pager;
class ParentHistory;
class ResultService;
class RetainedImages;
struct DaemonConfig;

// The deadline of a store call that its caller repeats, or whose failure it can report.
inline TimePoint GetStoreDeadline() { return Clock::now() + 3s; }

// The services of one daemon. All are thread-safe and live until the process exits.
struct ClusterContext {
  const DaemonConfig& config;
  const proto::HostReference& this_host;
  Admission& admission;
  ChannelPool& channels;
  ForkStore& forks;
  HostDirectory& hosts;
  HostRegistry& registry;
  const DataDirectory& data_directory;
  Pager& pager;
  ParentHistory& parent_history;
  ResultService& results;
  ForkQueue& queue;
  HostCgroups* cgroups = nullptr;             // Null if clones have no limits.
  FileService* files = nullptr;               // Null if clones have the files of this host.
  RetainedImages* retained_images = nullptr;  // Only GuestFork needs it.
};

}  // namespace flockfork
