// The JSON that the job commands print. docs/commands.md lists the fields.
#pragma once

#include <nlohmann/json.hpp>

#include "proto/admin.pb.h"

namespace flockfork {

using Json = nlohmann::ordered_json;

Json DescribeHost(const proto::HostStatus& host);
Json DescribeForkSummary(const proto::ForkSummary& fork);
Json DescribeFork(const proto::ForkDetails& fork);

// Prints the output of DescribeFork as fields followed by a table of the clones.
void PrintForkTables(const Json& fork);

}  // namespace flockfork
