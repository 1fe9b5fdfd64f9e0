#include "local/pool_layout.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text_file.h"

namespace flockfork {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeState, link_mbit, loss_percent, is_inbound_blocked,
                                   is_outbound_blocked, is_multicast_blocked, is_paused)

namespace {

constexpr int kFormatVersion = 1;  // Covers every file of the pool and the supervisor's protocol.
constexpr char kPoolFileName[] = "pool.json";
constexpr char kStateFileName[] = "state.json";
constexpr int kHostsPerSubnet = 250;
constexpr size_t kMaxDirectoryBytes = 85;  // Leaves room for "/host1019/guest.sock" in sun_path.

absl::Status ReplaceJsonFile(const std::filesystem::path& path, const nlohmann::json& value) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  FF_RETURN_IF_ERROR(WriteTextFile(temporary_path, value.dump(2) + "\n"));
  std::filesystem::rename(temporary_path, path);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<NodeState> ReadNodeState(const Node& node) {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(node.directory / kStateFileName));
  return nlohmann::json::parse(text).get<NodeState>();
}

absl::Status WriteNodeState(const Node& node, const NodeState& state) {
  return ReplaceJsonFile(node.directory / kStateFileName, state);
}

std::filesystem::path GetPoolDirectory() {
  const char* directory = std::getenv(kPoolVariable);
  if (directory == nullptr || *directory == '\0') return {};
  return std::filesystem::absolute(directory).lexically_normal();
}

std::filesystem::path GetPoolAlias(const std::filesystem::path& directory) {
  // Every spelling of the directory must select the same alias.
  const std::string path =
      std::filesystem::weakly_canonical(directory / kPoolFileName).parent_path();
  if (path.size() <= kMaxDirectoryBytes) return {};
  return absl::StrFormat("/run/flockfork-pool-%016x", std::hash<std::string>()(path));
}

PoolLayout::PoolLayout(const std::filesystem::path& directory, int host_count,
                       std::vector<std::string> host_directories)
    : directory_(GetPoolAlias(directory)), host_directories_(std::move(host_directories)) {
  if (directory_.empty()) {
    const bool is_short = directory.native().size() <= kMaxDirectoryBytes;
    directory_ = is_short ? directory : std::filesystem::weakly_canonical(directory);
  }
  const auto add_node = [&](bool is_store, int number, int third_octet, int fourth_octet) {
    const std::string name = absl::StrCat(is_store ? "store" : "host", number);
    nodes_.push_back(
        {.index = static_cast<int>(nodes_.size()),
         .is_store = is_store,
         .name = name,
         .address = absl::StrFormat("10.70.%d.%d", third_octet, fourth_octet),
         .mac_address = absl::StrFormat("02:00:0a:46:%02x:%02x", third_octet, fourth_octet),
         .directory = directory_ / name});
  };
  for (int number = 0; number < host_count; ++number) {
    add_node(/*is_store=*/false, number, 1 + number / kHostsPerSubnet,
             1 + number % kHostsPerSubnet);
  }
  for (int number = 0; number < kStoreCount; ++number) {
    add_node(/*is_store=*/true, number, 0, 10 + number);
  }
}

absl::StatusOr<PoolLayout> PoolLayout::Load(const std::filesystem::path& directory) {
  const absl::StatusOr<std::string> text = ReadTextFile(directory / kPoolFileName);
  if (absl::IsNotFound(text.status())) {
    return absl::NotFoundError(
        absl::StrFormat("%s=%s holds no local pool; start one with `flockfork local up --hosts N`",
                        kPoolVariable, directory.string()));
  }
  FF_RETURN_IF_ERROR(text.status());
  const nlohmann::json pool = nlohmann::json::parse(*text, nullptr, /*allow_exceptions=*/false);
  const int version = pool.is_object() ? pool.value("format_version", 0) : 0;
  if (version != kFormatVersion) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s has format_version %d, but this release reads version %d; stop the pool with the "
        "release that started it",
        (directory / kPoolFileName).string(), version, kFormatVersion));
  }
  return PoolLayout(directory, pool.at("host_count").get<int>(),
                    pool.value("host_directories", std::vector<std::string>()));
}

absl::Status PoolLayout::Save() const {
  return ReplaceJsonFile(directory_ / kPoolFileName, {{"format_version", kFormatVersion},
                                                      {"host_count", nodes_.size() - kStoreCount},
                                                      {"host_directories", host_directories_}});
}

void PoolLayout::RemoveFiles() const {
  for (const Node& node : nodes_) std::filesystem::remove_all(node.directory);
  std::filesystem::remove(GetSupervisorSocketPath());
  std::filesystem::remove(directory_ / kPoolFileName);
}

absl::StatusOr<Node> PoolLayout::FindNode(const std::string& name) const {
  const auto node = std::ranges::find(nodes_, name, &Node::name);
  if (node != nodes_.end()) return *node;
  return absl::NotFoundError(
      absl::StrFormat("the local pool has no host \"%s\"; it has host0 to host%d", name,
                      nodes_.size() - kStoreCount - 1));
}

absl::StatusOr<std::vector<Node>> PoolLayout::SelectNodes(const std::string& selection) const {
  if (selection == "all") return GetHosts();
  std::vector<Node> nodes;
  for (const absl::string_view name : absl::StrSplit(selection, ',')) {
    FF_ASSIGN_OR_RETURN(nodes.emplace_back(), FindNode(std::string(name)));
  }
  return nodes;
}

}  // namespace flockfork
