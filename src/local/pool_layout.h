// The names, addresses and files of a local pool. Nothing here needs privileges.
//
//   DIRECTORY/pool.json        the pool's size; exists from `up` until `down`
//   DIRECTORY/supervisor.sock  see supervisor.h
//   DIRECTORY/NODE/            certificates, flockforkd.toml, state.json, log, sockets and data/
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

inline constexpr char kPoolVariable[] = "FLOCKFORK_POOL";
inline constexpr int kStoreCount = 3;
inline constexpr int kMaxLocalHostCount = 1020;  // A Linux bridge has at most 1,023 ports.

// A host or an etcd member.
struct Node {
  int index = 0;  // In PoolLayout::GetNodes().
  bool is_store = false;
  std::string name;
  std::string address;
  std::string mac_address;
  std::filesystem::path directory;

  std::filesystem::path GetDataDirectory() const { return directory / "data"; }
  std::filesystem::path GetLogPath() const { return directory / "log"; }
};

// What `link` and `fault` have done to a node.
struct NodeState {
  double link_mbit = 0;  // 0 means no cap.
  double loss_percent = 0;
  bool is_inbound_blocked = false;
  bool is_outbound_blocked = false;
  bool is_multicast_blocked = false;
  bool is_paused = false;

  bool IsIsolated() const { return is_inbound_blocked || is_outbound_blocked; }
};

absl::StatusOr<NodeState> ReadNodeState(const Node& node);
absl::Status WriteNodeState(const Node& node, const NodeState& state);  // Atomic.

// Returns the absolute path in FLOCKFORK_POOL, or an empty path if that is unset or empty.
std::filesystem::path GetPoolDirectory();

// A socket address holds 107 bytes, so a pool whose `directory` has a long path is accessed through
// a symbolic link in /run. Returns the path of that link, or an empty path if none is needed.
std::filesystem::path GetPoolAlias(const std::filesystem::path& directory);

class PoolLayout {
 public:
  // All paths of the layout use the alias of `directory`, if it needs one.
  PoolLayout(const std::filesystem::path& directory, int host_count,
             std::vector<std::string> host_directories = {});

  // Returns NotFound if `directory` holds no pool.
  static absl::StatusOr<PoolLayout> Load(const std::filesystem::path& directory);
  absl::Status Save() const;
  // Deletes the pool's files. The directory and other files in it stay.
  void RemoveFiles() const;

  const std::filesystem::path& GetDirectory() const { return directory_; }
  std::filesystem::path GetSupervisorSocketPath() const { return directory_ / "supervisor.sock"; }
  // See host_directories.h.
  const std::vector<std::string>& GetHostDirectories() const { return host_directories_; }

  const std::vector<Node>& GetNodes() const { return nodes_; }  // Hosts first, then stores.
  std::vector<Node> GetHosts() const { return {nodes_.begin(), nodes_.end() - kStoreCount}; }
  std::vector<Node> GetStores() const { return {nodes_.end() - kStoreCount, nodes_.end()}; }
  absl::StatusOr<Node> FindNode(const std::string& name) const;
  // `selection` is "all", for every host, or names separated by commas.
  absl::StatusOr<std::vector<Node>> SelectNodes(const std::string& selection) const;

 private:
  std::filesystem::path directory_;
  std::vector<std::string> host_directories_;
  std::vector<Node> nodes_;
};

}  // namespace flockfork
