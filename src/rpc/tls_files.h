#pragma once

#include <absl/status/statusor.h>
#include <grpcpp/security/credentials.h>

#include <string>

namespace flockfork {

// Paths of PEM files.
struct TlsFiles {
  std::string ca_path;
  std::string certificate_path;
  std::string key_path;
};

// Fails if a file is unreadable, or if the certificate is expired, does not match the key or is not
// signed by the authority. gRPC would report each of these only as a failed handshake.
absl::StatusOr<grpc::SslCredentialsOptions> LoadTlsFiles(const TlsFiles& files);

}  // namespace flockfork
