// Compares URLs. RedactUrl cannot serve for that, since a query can select the content.
#pragma once

#include <string>

namespace flockfork {

// Returns `url` without what changes when it is signed again: the password, and the parameters of a
// signature of S3, CloudFront, Google Cloud Storage or Azure. The result is still a secret. Returns
// a path or an S3 URL unchanged.
std::string RemoveUrlSignature(const std::string& url);

// Returns whether the S3 or HTTP `url` can name the object `s3_url` on some server.
bool MayNameS3Object(const std::string& url, const std::string& s3_url);

}  // namespace flockfork
