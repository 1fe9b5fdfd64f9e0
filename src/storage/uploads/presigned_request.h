#pragma once

#include <absl/time/time.h>

#include "base/time.h"
#include "storage/http/http_client.h"

namespace flockfork {

// Signs `request`, an S3 request without a query or a body, in its URL. The server refuses it once
// its own clock has passed `server_time` + `lifetime`. libcurl signs only with the current time.
void PresignS3Request(HttpRequest& request, const proto::StorageCredentials& credentials,
                      absl::Time server_time, Duration lifetime);

}  // namespace flockfork
