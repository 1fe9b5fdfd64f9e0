#include "rpc/tls_files.h"

#include <openssl/pem.h>
#include <openssl/x509.h>

#include <memory>

#include "base/status.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, void (*)(Object*)>;

OpenSslPointer<BIO> OpenText(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free_all};
}

absl::Status CheckCertificate(const grpc::SslCredentialsOptions& pem, const TlsFiles& files) {
  const OpenSslPointer<X509> certificate(
      PEM_read_bio_X509(OpenText(pem.pem_cert_chain).get(), nullptr, nullptr, nullptr), X509_free);
  if (certificate == nullptr) {
    return absl::InvalidArgumentError(files.certificate_path + " is not a PEM certificate");
  }
  const OpenSslPointer<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(OpenText(pem.pem_private_key).get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  if (key == nullptr || X509_check_private_key(certificate.get(), key.get()) != 1) {
    return absl::InvalidArgumentError(
        absl::StrCat(files.key_path, " is not the private key of ", files.certificate_path));
  }
  const OpenSslPointer<X509_STORE> authorities(X509_STORE_new(), X509_STORE_free);
  if (X509_STORE_load_file(authorities.get(), files.ca_path.c_str()) != 1) {
    return absl::InvalidArgumentError(files.ca_path + " is not a PEM certificate");
  }
  const OpenSslPointer<X509_STORE_CTX> check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  if (X509_STORE_CTX_init(check.get(), authorities.get(), certificate.get(), nullptr) != 1 ||
      X509_verify_cert(check.get()) != 1) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s is not valid under the authority %s: %s", files.certificate_path, files.ca_path,
        X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get()))));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<grpc::SslCredentialsOptions> LoadTlsFiles(const TlsFiles& files) {
  grpc::SslCredentialsOptions pem;
  FF_ASSIGN_OR_RETURN(pem.pem_root_certs, ReadTextFile(files.ca_path));
  FF_ASSIGN_OR_RETURN(pem.pem_cert_chain, ReadTextFile(files.certificate_path));
  FF_ASSIGN_OR_RETURN(pem.pem_private_key, ReadTextFile(files.key_path));
  if (const absl::Status status = CheckCertificate(pem, files); !status.ok()) {
    return absl::InvalidArgumentError(
        absl::StrCat(status.message(), "; issue one with `flockfork certificates`"));
  }
  return pem;
}

}  // namespace flockfork
