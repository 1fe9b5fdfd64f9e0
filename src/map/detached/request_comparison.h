#pragma once

#include <string>
#include <vector>

#include "proto/job_request.pb.h"

namespace flockfork {

// Returns one clause for each way in which `current` can give another output than `earlier`. What
// either lacks is no difference. `input_names` name the elements of input_versions.
std::vector<std::string> ListRequestDifferences(const proto::JobRequest& earlier,
                                                const proto::JobRequest& current,
                                                const std::vector<std::string>& input_names);

}  // namespace flockfork
