// `flockfork local fault` and `flockfork local link`. Calls for one node are serialized, also
// across processes.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/status.h"
#include "local/running_pool.h"

namespace flockfork {

struct FaultAction {
  std::string_view name;
  std::string_view description;
  absl::Status (*apply)(const RunningPool& pool, const Node& node);
};

std::span<const FaultAction> GetFaultActions();

// Applies the action called `action_name`. Each action is idempotent, except that `restart`,
// `reboot` and `wipe` start a new daemon each time.
absl::Status InjectFault(const RunningPool& pool, const Node& node, std::string_view action_name);

// An absent value stays as it is.
struct LinkChange {
  std::optional<double> link_mbit;
  std::optional<double> loss_percent;
};

absl::Status ChangeLink(const RunningPool& pool, const Node& node, const LinkChange& change);

}  // namespace flockfork
