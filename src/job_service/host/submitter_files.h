// The file view of a job's filters, if the parent's files are not the submitter's. See
// journal/map-filters.md.
#pragma once

#include <memory>
#include <string>

#include "cluster/cluster_context.h"
#include "files/generation_files.h"
#include "maintenance/host_context.h"
#include "proto/filter.pb.h"
#include "proto/job_records.pb.h"

namespace flockfork {

// On the submitting host. `credentials` is a result of ReadSubmitterCredentials, so the submitter
// has the daemon's mounts. Returns a serialized proto::SubmitterFiles.
absl::StatusOr<std::string> DescribeSubmitterFiles(const std::string& host_name,
                                                   const std::string& credentials);

// On the submitting host. Returns a serialized proto::FileReply with the answers that a shell needs
// to run another host's programs, so that a detached job survives the loss of this host.
absl::StatusOr<std::string> CaptureStartupFiles(const proto::JobRecord& record,
                                                const proto::JobSpec& spec);

// On a clone's host. Gives `descriptor` the submitter's identity and mounts, and returns the files
// for them. Both contexts must outlive the result.
absl::StatusOr<std::shared_ptr<GenerationFiles>> OpenSubmitterFiles(const ClusterContext& cluster,
                                                                    const HostContext& host,
                                                                    const proto::JobRecord& record,
                                                                    const proto::JobSpec& spec,
                                                                    proto::Descriptor& descriptor);

}  // namespace flockfork
