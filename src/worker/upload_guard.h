#pragma once

#include "flockfork.h"
#include "proto/map_output.pb.h"

namespace flockfork {

// Has a thread abort job.attached_upload(), if that is set, once the submitting host is lost. Each
// call replaces the upload and the credentials of the previous one. Thread-safe.
void GuardUpload(ff_cluster* cluster, const proto::JobSettings& job);

}  // namespace flockfork
