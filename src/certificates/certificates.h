// The pool's certificate authority, and the files that one host needs to join the pool.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string>

#include "base/status.h"
#include "config/daemon_config.h"

namespace flockfork {

inline constexpr char kAuthorityCertificateName[] = "ca.crt";
inline constexpr char kAuthorityKeyName[] = "ca.key";
inline constexpr char kHostCertificateName[] = "host.crt";
inline constexpr char kHostKeyName[] = "host.key";

class CertificateAuthority {
 public:
  // Loads the authority in `directory`, or creates one there if it has none.
  static absl::StatusOr<CertificateAuthority> Open(const std::filesystem::path& directory);

  // Writes a new key, its certificate and the authority's certificate to `output_directory`. The
  // certificate serves a daemon or an etcd member, as server and as client. Its names are
  // `host_name`, the IPv4 `address`, and "flockfork", which is the one that daemons verify.
  absl::Status IssueCertificate(const std::string& host_name, const std::string& address,
                                const std::filesystem::path& output_directory) const;

 private:
  CertificateAuthority(std::shared_ptr<EVP_PKEY> key, std::shared_ptr<X509> certificate)
      : key_(std::move(key)), certificate_(std::move(certificate)) {}

  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

// Checks that the key in `tls` belongs to its certificate, and that the certificate is signed by
// its authority and will be valid `time_from_now`. It must name `address` unless that is empty.
absl::Status VerifyCertificate(const DaemonConfig::Tls& tls, Duration time_from_now,
                               const std::string& address = "");

}  // namespace flockfork
