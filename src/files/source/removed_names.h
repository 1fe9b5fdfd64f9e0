// Keeps a reader's answer from showing the absence of something that existed at the fork instant.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/status.h"
#include "files/source/removal_watch.h"
#include "proto/files.pb.h"

namespace flockfork {

// `attributes` are those of the file that has the name now, and empty without one.
using NameStateFunction = absl::FunctionRef<RemovalWatch::NameState(
    const std::string& name, const proto::FileAttributes& attributes)>;

// For an ATTRIBUTES query. Fails if the name has been removed, unless its successor is a file whose
// every use fails the attempt.
absl::Status CheckLookup(const proto::FileQuery& query, const proto::FileAnswer& answer,
                         NameStateFunction get_state);

// For an INDEX or LISTING query. Lists each such name without attributes, so that its use needs an
// ATTRIBUTES query. `removed_names` is a result of RemovalWatch::ListRemovedNames.
absl::Status AddRemovedNames(const proto::FileQuery& query,
                             const std::optional<RemovalWatch::Names>& removed_names,
                             NameStateFunction get_state, proto::FileAnswer& answer);

}  // namespace flockfork
