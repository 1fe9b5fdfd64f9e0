// Relates two generations of one parent when neither need be a base of the other. A queue starts
// forks in any order, and a host can miss many of them.
#pragma once

#include <optional>
#include <string>

#include "memory/equal_runs.h"
#include "proto/image.pb.h"

namespace flockfork {

proto::ImageDelta::Base EncodeDeltaBase(const std::string& generation_id, const EqualRuns& runs);

// `delta` describes a new generation, and `held_delta` the generation `held_id`. Returns pages of
// the new one that equal pages of the held one, because `held_delta` says so or both equal a page
// of a common base.
std::optional<proto::ImageDelta::Base> DeriveIndirectDelta(const std::string& generation_id,
                                                           const proto::ImageDelta& delta,
                                                           const std::string& held_id,
                                                           const proto::ImageDelta& held_delta);

}  // namespace flockfork
