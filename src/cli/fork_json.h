// The JSON that the job commands print. docs/commands.md lists the fields.
#pragma once

#include <nlohmann/json.hpp>

#include "proto/admin.pb.h"

namespace flockfork {

using Json = nlohmann::ordered_json;

// Returns null for a time that has not been recorded.
Json FormatTime(int64_t unix_us);

Json DescribeHost(const proto::HostStatus& host);
Json DescribeForkSummary(const proto::ForkSummary& fork);
Json DescribeFork(const proto::ForkDetails& fork);

// Prints a table of the fields that are not empty, except `members`.
void PrintFields(const Json& object);
// Prints the output of DescribeFork as fields followed by a table of the clones.
void PrintForkTables(const Json& fork);

}  // namespace flockfork
