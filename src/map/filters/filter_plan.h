// What the submitting host determines about --input-filter and --output-filter.
#pragma once

#include <string>
#include <vector>

#include "genomics/profiles/profile_evaluation.h"
#include "proto/filter.pb.h"
#include "proto/map.pb.h"

namespace flockfork {

// The filters get the environment of this process, without its storage credentials. An empty
// command is no filter.
absl::StatusOr<proto::FilterPlan> PlanFilters(const std::string& job_id,
                                              const std::string& input_command,
                                              const std::string& output_command,
                                              const ProfileOptions& profile_options);

struct JobFilter {
  const char* option_name;
  bool is_output_filter;
  proto::FilterPlan::Traits traits;
};

// Returns those that no profile vouches for, in the order of the data.
std::vector<JobFilter> ListUnvouchedFilters(const proto::FilterPlan& plan);

// Returns `program` with the merged files of the filters.
proto::ProgramDescription AddFilterFiles(const proto::FilterPlan& plan,
                                         proto::ProgramDescription program);

// Returns the stages of each task that contributes to the job's output.
proto::TaskFilters SelectTaskFilters(const proto::FilterPlan& plan,
                                     const proto::ProgramDescription& program);

}  // namespace flockfork
