#include "certificates/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <utility>
#include <vector>

#include "base/random.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

constexpr int kValidityDays = 3650;
constexpr int kClockSkewDays = 1;

using Key = std::shared_ptr<EVP_PKEY>;
using Certificate = std::shared_ptr<X509>;
using Buffer = std::unique_ptr<BIO, decltype(&BIO_free)>;

struct Credentials {
  Key key;
  Certificate certificate;
};

struct Extension {
  int id;
  std::string value;  // In the syntax of x509v3_config(5).
};

absl::Status MakeOpenSslError(const std::string& context) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return absl::InternalError(absl::StrCat(context, ": ", reason != nullptr ? reason : "failed"));
}

bool AddExtensions(X509* certificate, X509* issuer, const std::vector<Extension>& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free);
    if (!extension || !X509_add_ext(certificate, extension.get(), -1)) return false;
  }
  return true;
}

// Generates a key and its certificate. A null `issuer` makes the certificate self-signed.
absl::StatusOr<Credentials> GenerateCredentials(const std::string& common_name,
                                                const std::vector<Extension>& extensions,
                                                const Credentials* issuer) {
  Credentials subject{Key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free),
                      Certificate(X509_new(), X509_free)};
  if (issuer == nullptr) issuer = &subject;
  X509* certificate = subject.certificate.get();
  const bool is_signed =
      subject.key && certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), GenerateRandom<uint64_t>()) &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kClockSkewDays, 0, nullptr) &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                 reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                 -1, 0) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) &&
      X509_set_pubkey(certificate, subject.key.get()) &&
      AddExtensions(certificate, issuer->certificate.get(), extensions) &&
      X509_sign(certificate, issuer->key.get(), EVP_sha256());
  if (!is_signed) return MakeOpenSslError("cannot create the certificate of " + common_name);
  return subject;
}

// Writes the PEM text that `encode` puts into a BIO.
absl::Status WritePem(const std::filesystem::path& path, mode_t mode, auto encode) {
  const Buffer buffer(BIO_new(BIO_s_mem()), BIO_free);
  if (!buffer || !encode(buffer.get())) return MakeOpenSslError("cannot encode " + path.string());
  char* text = nullptr;
  const size_t size_bytes = BIO_get_mem_data(buffer.get(), &text);
  std::filesystem::remove(path);  // An existing file would keep its mode.
  return WriteTextFile(path, {text, size_bytes}, mode);
}

absl::Status WriteCertificate(const std::filesystem::path& path, const Certificate& certificate) {
  return WritePem(path, 0644,
                  [&](BIO* buffer) { return PEM_write_bio_X509(buffer, certificate.get()); });
}

absl::Status WriteKey(const std::filesystem::path& path, const Key& key) {
  return WritePem(path, 0600, [&](BIO* buffer) {
    return PEM_write_bio_PrivateKey(buffer, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

// Reads a PEM file with `decode`, one of OpenSSL's PEM_read_bio functions.
template <typename Object>
absl::StatusOr<std::shared_ptr<Object>> ReadPem(const std::filesystem::path& path, auto decode,
                                                void (*free_object)(Object*)) {
  FF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
  const Buffer buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  std::shared_ptr<Object> object(decode(buffer.get(), nullptr, nullptr, nullptr), free_object);
  if (!object) return MakeOpenSslError("cannot parse " + path.string());
  return object;
}

absl::StatusOr<Credentials> ReadCredentials(const std::filesystem::path& key_path,
                                            const std::filesystem::path& certificate_path) {
  FF_ASSIGN_OR_RETURN(Key key, ReadPem(key_path, PEM_read_bio_PrivateKey, EVP_PKEY_free));
  FF_ASSIGN_OR_RETURN(Certificate certificate,
                      ReadPem(certificate_path, PEM_read_bio_X509, X509_free));
  if (!X509_check_private_key(certificate.get(), key.get())) {
    return MakeOpenSslError(key_path.string() + " is not the key of " + certificate_path.string());
  }
  return Credentials{std::move(key), std::move(certificate)};
}

absl::Status CreateAuthority(const std::filesystem::path& directory) {
  FF_ASSIGN_OR_RETURN(const Credentials authority,
                      GenerateCredentials("Flockfork pool authority",
                                          {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                           {NID_key_usage, "critical,keyCertSign"},
                                           {NID_subject_key_identifier, "hash"}},
                                          /*issuer=*/nullptr));
  std::filesystem::create_directories(directory);
  FF_RETURN_IF_ERROR(WriteKey(directory / kAuthorityKeyName, authority.key));
  return WriteCertificate(directory / kAuthorityCertificateName, authority.certificate);
}

}  // namespace

absl::StatusOr<CertificateAuthority> CertificateAuthority::Open(
    const std::filesystem::path& directory) {
  const std::filesystem::path key_path = directory / kAuthorityKeyName;
  const std::filesystem::path certificate_path = directory / kAuthorityCertificateName;
  if (!std::filesystem::exists(key_path) && !std::filesystem::exists(certificate_path)) {
    FF_RETURN_IF_ERROR(CreateAuthority(directory));
  }
  FF_ASSIGN_OR_RETURN(const Credentials authority, ReadCredentials(key_path, certificate_path));
  return CertificateAuthority(authority.key, authority.certificate);
}

absl::Status CertificateAuthority::IssueCertificate(
    const std::string& host_name, const std::string& address,
    const std::filesystem::path& output_directory) const {
  if (!IsValidHostName(host_name) || !IsUnicastAddress(address)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "invalid host \"%s=%s\": expected a name of 1 to 63 letters, digits, '-', '_' or '.', and "
        "an IPv4 address",
        host_name, address));
  }
  const Credentials authority{key_, certificate_};
  const std::string names = absl::StrFormat("DNS:flockfork,DNS:%s,IP:%s", host_name, address);
  FF_ASSIGN_OR_RETURN(const Credentials host,
                      GenerateCredentials(host_name,
                                          {{NID_basic_constraints, "critical,CA:FALSE"},
                                           {NID_key_usage, "critical,digitalSignature"},
                                           {NID_ext_key_usage, "serverAuth,clientAuth"},
                                           {NID_authority_key_identifier, "keyid"},
                                           {NID_subject_alt_name, names}},
                                          &authority));
  std::filesystem::create_directories(output_directory);
  FF_RETURN_IF_ERROR(WriteKey(output_directory / kHostKeyName, host.key));
  FF_RETURN_IF_ERROR(WriteCertificate(output_directory / kHostCertificateName, host.certificate));
  return WriteCertificate(output_directory / kAuthorityCertificateName, certificate_);
}

absl::Status VerifyCertificate(const DaemonConfig::Tls& tls, Duration time_from_now,
                               const std::string& address) {
  FF_ASSIGN_OR_RETURN(const Credentials host, ReadCredentials(tls.key_path, tls.certificate_path));
  const std::shared_ptr<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  const std::shared_ptr<X509_STORE_CTX> context(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  if (!X509_STORE_load_file(store.get(), tls.ca_path.c_str()) ||
      !X509_STORE_CTX_init(context.get(), store.get(), host.certificate.get(), nullptr)) {
    return MakeOpenSslError("cannot load " + tls.ca_path.string());
  }
  X509_STORE_CTX_set_time(context.get(), 0, std::time(nullptr) + time_from_now / 1s);
  if (!address.empty())
    X509_VERIFY_PARAM_set1_ip_asc(X509_STORE_CTX_get0_param(context.get()), address.c_str());
  if (X509_verify_cert(context.get()) == 1) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s does not verify against %s: %s", tls.certificate_path.string(), tls.ca_path.string(),
      X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get()))));
}

}  // namespace flockfork
