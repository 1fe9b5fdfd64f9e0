#include "storage/credential_source.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "storage/aws_profile.h"
#include "storage/s3_request.h"
#include "storage/url.h"

namespace flockfork {
namespace {

// A task keeps the keys with which it was queued, so they are renewed early.
constexpr absl::Duration kRenewalMargin = absl::Minutes(15);
constexpr absl::Duration kMinRenewalInterval = absl::Seconds(1);
// From the start of a renewal, how long callers wait for it with valid and with expired keys.
constexpr absl::Duration kRenewalWaitTimeout = absl::Seconds(2);
constexpr absl::Duration kExpiredRenewalWaitTimeout = absl::Seconds(15);
constexpr absl::Duration kRenewalTimeout = absl::Minutes(2);
constexpr absl::Duration kRenewalPollInterval = absl::Milliseconds(5);

// Also true for the child of another process, as in the cleanup process.
bool HasExited(pid_t pid) {
  siginfo_t info{};
  return waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid != 0;
}

// These values become parts of a request's headers.
absl::Status CheckS3Settings(const proto::StorageCredentials& credentials) {
  if (credentials.access_key_id().empty() != credentials.secret_access_key().empty()) {
    return absl::InvalidArgumentError(
        "the credentials are incomplete; set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  if (!std::ranges::all_of(credentials.access_key_id() + credentials.session_token(),
                           absl::ascii_isgraph)) {
    return absl::InvalidArgumentError(
        "AWS_ACCESS_KEY_ID and AWS_SESSION_TOKEN must contain no space or control character");
  }
  if (!IsRegionName(credentials.region())) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "AWS_REGION is \"%s\", which is not a region's name", credentials.region()));
  }
  if (credentials.endpoint_url().empty() || IsHttpUrl(credentials.endpoint_url())) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError("AWS_ENDPOINT_URL must start with http:// or https://");
}

std::string GetJsonText(const nlohmann::json& object, const char* key) {
  const auto entry = object.find(key);
  return entry != object.end() && entry->is_string() ? entry->get<std::string>() : "";
}

}  // namespace

void RemoveCredentialVariables() {
  for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"}) {
    unsetenv(name);
  }
}

absl::StatusOr<std::shared_ptr<CredentialSource>> CredentialSource::Load(
    const std::vector<std::string>& names) {
  auto source = std::make_shared<CredentialSource>();
  if (std::ranges::none_of(names, IsUrl)) return source;
  const absl::MutexLock lock(&source->mutex_);
  proto::StorageCredentials& credentials = source->credentials_;
  for (const std::string& name : names) {
    if (IsHttpUrl(name)) credentials.add_urls(name);
  }
  credentials.set_http_proxy(ReadFirstVariable({"http_proxy", "all_proxy", "ALL_PROXY"}));
  credentials.set_https_proxy(
      ReadFirstVariable({"https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"}));
  credentials.set_no_proxy(ReadFirstVariable({"no_proxy", "NO_PROXY"}));
  if (std::ranges::any_of(names, IsS3Url)) FF_RETURN_IF_ERROR(source->LoadS3Settings());
  if (credentials.urls().empty() && credentials.endpoint_url().starts_with("http:")) return source;
  const std::string certificate_path =
      ReadFirstVariable({"AWS_CA_BUNDLE", "CURL_CA_BUNDLE", "SSL_CERT_FILE"});
  if (!certificate_path.empty()) {
    FF_ASSIGN_OR_RETURN(*credentials.mutable_ca_certificates(), ReadTextFile(certificate_path));
  }
  return source;
}

proto::StorageCredentials CredentialSource::GetCredentials() {
  const absl::MutexLock lock(&mutex_);
  if (renewal_.has_value()) RenewKeys();  // Its keys can be old by now.
  if (!renewal_.has_value() && absl::Now() >= renewal_time_) RenewKeys();
  return credentials_;
}

// After a failure, the old keys serve until the server reports their expiry.
void CredentialSource::RenewKeys() {
  if (!renewal_.has_value()) {
    renewal_start_time_ = absl::Now();
    absl::StatusOr<StartedProgram> program = StartProgram({"sh"}, process_command_);
    if (!program.ok()) return UpdateKeys(program.status()).IgnoreError();
    renewal_ = *std::move(program);
  }
  const absl::Duration timeout =
      absl::Now() < expiry_time_ ? kRenewalWaitTimeout : kExpiredRenewalWaitTimeout;
  while (!HasExited(renewal_->pid) && absl::Now() < renewal_start_time_ + timeout) {
    absl::SleepFor(kRenewalPollInterval);
  }
  if (!HasExited(renewal_->pid)) {
    if (absl::Now() < renewal_start_time_ + kRenewalTimeout) return;
    kill(renewal_->pid, SIGKILL);
  }
  const absl::StatusOr<std::string> output = WaitForProgram(*renewal_);
  renewal_.reset();
  // A command that fails slowly must not delay every call.
  if (!UpdateKeys(output).ok()) renewal_time_ = absl::Now() + kMinRenewalInterval;
}

absl::Status CredentialSource::LoadS3Settings() {
  FF_ASSIGN_OR_RETURN(AwsProfile profile, ReadAwsProfile());
  profile.try_emplace("region", "us-east-1");
  const std::string region = ReadFirstVariable({"AWS_REGION", "AWS_DEFAULT_REGION"});
  credentials_.set_region(region.empty() ? profile["region"] : region);
  const std::string endpoint_url = ReadFirstVariable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  credentials_.set_endpoint_url(endpoint_url.empty() ? profile["endpoint_url"] : endpoint_url);
  if (!ReadFirstVariable({"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}).empty()) {
    credentials_.set_access_key_id(ReadFirstVariable({"AWS_ACCESS_KEY_ID"}));
    credentials_.set_secret_access_key(ReadFirstVariable({"AWS_SECRET_ACCESS_KEY"}));
    credentials_.set_session_token(ReadFirstVariable({"AWS_SESSION_TOKEN"}));
  } else if (profile.contains("role_arn") || profile.contains("sso_account_id")) {
    return absl::InvalidArgumentError(
        "the AWS profile needs a role or single sign-on; select a profile with "
        "`credential_process = aws configure export-credentials --profile NAME`");
  } else if (profile.contains("credential_process") && !profile.contains("aws_access_key_id")) {
    process_command_ = profile["credential_process"];
    renewal_start_time_ = absl::Now();
    // As an argument, the command would appear in an error's message.
    return AddContext(UpdateKeys(RunProgram({"sh"}, process_command_)),
                      "the AWS profile's credential_process failed");
  } else {
    credentials_.set_access_key_id(profile["aws_access_key_id"]);
    credentials_.set_secret_access_key(profile["aws_secret_access_key"]);
    credentials_.set_session_token(profile["aws_session_token"]);
  }
  return CheckS3Settings(credentials_);
}

absl::Status CredentialSource::UpdateKeys(const absl::StatusOr<std::string>& output) {
  renewal_time_ = renewal_start_time_ + kMinRenewalInterval;
  FF_RETURN_IF_ERROR(output.status());
  const auto reply = nlohmann::json::parse(*output, nullptr, /*allow_exceptions=*/false);
  proto::StorageCredentials credentials = credentials_;
  credentials.set_access_key_id(GetJsonText(reply, "AccessKeyId"));
  credentials.set_secret_access_key(GetJsonText(reply, "SecretAccessKey"));
  credentials.set_session_token(GetJsonText(reply, "SessionToken"));
  if (credentials.access_key_id().empty() || credentials.secret_access_key().empty()) {
    return absl::InvalidArgumentError("it must print JSON with AccessKeyId and SecretAccessKey");
  }
  FF_RETURN_IF_ERROR(CheckS3Settings(credentials));
  credentials_ = std::move(credentials);
  if (absl::ParseTime(absl::RFC3339_full, GetJsonText(reply, "Expiration"), &expiry_time_,
                      nullptr)) {
    const absl::Duration lifetime = expiry_time_ - renewal_start_time_;
    renewal_time_ = std::max(renewal_time_, expiry_time_ - std::min(kRenewalMargin, lifetime / 2));
  } else {
    renewal_time_ = absl::InfiniteFuture();
  }
  return absl::OkStatus();
}

}  // namespace flockfork
