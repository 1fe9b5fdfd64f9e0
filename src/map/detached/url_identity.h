#pragma once

#include <string>

namespace flockfork {

// Returns `url` without its credentials: the user, the password, and the query parameters of a
// signature of S3, CloudFront, Google Cloud Storage or Azure. Every other parameter can select the
// object, so it stays, and the result is a secret.
std::string RemoveUrlSignature(const std::string& url);

}  // namespace flockfork
