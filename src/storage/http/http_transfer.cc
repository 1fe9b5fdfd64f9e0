#include "storage/http/http_transfer.h"

#include <absl/strings/str_split.h>
#include <netdb.h>
#include <netinet/tcp.h>

#include "base/unique_fd.h"
#include "storage/url.h"

namespace flockfork {
namespace {

constexpr size_t kMaxBufferedBodyBytes = size_t{16} << 20;
constexpr CurlLong kTransferBufferBytes = 512 << 10;
constexpr CurlLong kMaxRedirectCount = 10;
// libcurl reports the progress this often. A much longer interval shows that this process was
// paused or got no CPU, which says nothing about the connection.
constexpr Duration kPollInterval = 1s;
constexpr Duration kMaxPollInterval = 1500ms;
// Megabytes in the send buffer would make a slow upload look fast, and then stalled.
constexpr int kMaxUnsentBytes = 256 << 10;

// Sends no packet.
bool HasRoute(const curl_sockaddr& address) {
  const UniqueFd fd(socket(address.family, SOCK_DGRAM | SOCK_CLOEXEC, /*protocol=*/0));
  return connect(fd.Get(), &address.addr, address.addrlen) == 0;
}

HttpTransfer& GetTransfer(void* context) { return *static_cast<HttpTransfer*>(context); }

}  // namespace

HttpTransfer::HttpTransfer(const CurlLibrary& curl, HttpConnection& connection,
                           const HttpRequest& request, const StorageAccess& access,
                           const HttpTimeouts& timeouts, std::set<std::string> allowed_addresses)
    : curl_(curl),
      connection_(connection),
      request_(request),
      access_(access),
      timeouts_(timeouts),
      allowed_addresses_(std::move(allowed_addresses)) {}

HttpTransfer::~HttpTransfer() {
  // curl_easy_reset keeps the cookies, and in libcurl 7.88 leaks the list of their files.
  SetOption(CURLOPT_COOKIEFILE, nullptr);
  curl_.reset_handle(connection_.handle.get());
  SetOption(CURLOPT_NOSIGNAL, CurlLong{1});  // For curl_easy_cleanup.
  curl_.free_list(header_list_);
}

void HttpTransfer::RunTransfer() {
  connection_.address.clear();
  SetRequestOptions();
  SetConnectionOptions();
  SetCallbacks();
  code_ = curl_.perform_transfer(connection_.handle.get());
  if (is_complete_) {
    code_ = CURLE_OK;
  } else if (code_ == CURLE_ABORTED_BY_CALLBACK) {
    code_ = has_slow_connection_ ? CURLE_PARTIAL_FILE : CURLE_OPERATION_TIMEDOUT;
  } else if (code_ == CURLE_OK && !has_final_headers_) {
    // libcurl takes the end of a connection inside the headers for the end of the reply.
    code_ = CURLE_PARTIAL_FILE;
  }
  const std::string& peer = connection_.address;
  response_.has_private_server = peer.starts_with("127.") || peer.starts_with("::1:") ||
                                 !peer.starts_with(state_.pool_address_prefix);
  if (!access_.stop_token.stop_requested()) RecordOutcome();
}

std::string HttpTransfer::DescribeFailure() const {
  if (!abort_cause_.empty()) return abort_cause_;
  // libcurl quotes a proxy that it cannot parse, with its password.
  if (absl::StartsWith(error_text_.data(), "Unsupported proxy")) {
    return "http_proxy, https_proxy or all_proxy is not a supported URL; percent-encode its "
           "password";
  }
  return error_text_[0] != '\0' ? error_text_.data() : curl_.describe_error(code_);
}

std::span<const std::string> HttpTransfer::GetSkippedAddresses() const {
  if (code_ != CURLE_COULDNT_CONNECT || !connect_times_.empty()) return {};
  return skipped_addresses_;
}

// A router's ICMP message gives the same error number.
bool HttpTransfer::HasNoNetwork() const {
  return GetNumber(CURLINFO_OS_ERRNO) == ENETUNREACH && !has_route_;
}

int HttpTransfer::GetProxyStatus() const { return GetNumber(CURLINFO_HTTP_CONNECTCODE); }

int HttpTransfer::GetNumber(CURLINFO name) const {
  CurlLong number = 0;
  curl_.get_info(connection_.handle.get(), name, &number);
  return static_cast<int>(number);
}

void HttpTransfer::AddHeader(const std::string& line) {
  header_list_ = curl_.append_to_list(header_list_, line.c_str());
  FF_CHECK(header_list_ != nullptr);
}

void HttpTransfer::SetRequestOptions() {
  SetOption(CURLOPT_URL, request_.url.c_str());
  SetOption(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
  SetOption(CURLOPT_NOBODY, CurlLong{request_.method == "HEAD"});
  SetOption(CURLOPT_USERAGENT, "flockfork");
  SetOption(CURLOPT_PATH_AS_IS, CurlLong{request_.IsS3()});
  SetOption(CURLOPT_FOLLOWLOCATION, CurlLong{!request_.IsS3()});
  SetOption(CURLOPT_MAXREDIRS, kMaxRedirectCount);
  if (!request_.IsS3()) SetOption(CURLOPT_COOKIEFILE, "");  // Enables cookies, and reads no file.
  for (const std::string& line : request_.headers) AddHeader(line);
  if (request_.method == "PUT" || request_.method == "POST") {
    SetOption(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request_.body.size()));
    SetOption(CURLOPT_POSTFIELDS, request_.body.empty() ? "" : request_.body.data());
    AddHeader("Content-Type: application/octet-stream");
  }
  const proto::StorageCredentials& credentials = access_.credentials;
  if (request_.IsS3() && !request_.is_presigned && !credentials.access_key_id().empty()) {
    SetOption(CURLOPT_AWS_SIGV4, absl::StrCat("aws:amz:", request_.s3_region, ":s3").c_str());
    SetOption(CURLOPT_USERNAME, credentials.access_key_id().c_str());
    SetOption(CURLOPT_PASSWORD, credentials.secret_access_key().c_str());
    if (!credentials.session_token().empty()) {
      AddHeader("x-amz-security-token: " + credentials.session_token());
    }
  }
  SetOption(CURLOPT_HTTPHEADER, header_list_);
}

// An empty value too overrides the environment, which in a worker is the parent's.
void HttpTransfer::SelectProxy(const std::string& url) {
  const proto::StorageCredentials& credentials = access_.credentials;
  const bool is_https = absl::StartsWithIgnoreCase(url, "https:");
  SetOption(CURLOPT_PROXY,
            (is_https ? credentials.https_proxy() : credentials.http_proxy()).c_str());
}

void HttpTransfer::SetConnectionOptions() {
  const proto::StorageCredentials& credentials = access_.credentials;
  SetOption(CURLOPT_NOSIGNAL, CurlLong{1});
  SetOption(CURLOPT_PROTOCOLS_STR, "http,https");
  SetOption(CURLOPT_DNS_SHUFFLE_ADDRESSES, CurlLong{1});
  SetOption(CURLOPT_CONNECTTIMEOUT_MS, CurlLong{timeouts_.connect / 1ms});
  const CurlLong keepalive_seconds = std::max<CurlLong>(1, timeouts_.silent_host / 8s);
  SetOption(CURLOPT_TCP_KEEPALIVE, CurlLong{1});
  SetOption(CURLOPT_TCP_KEEPIDLE, keepalive_seconds);
  SetOption(CURLOPT_TCP_KEEPINTVL, keepalive_seconds);
  SetOption(CURLOPT_BUFFERSIZE, kTransferBufferBytes);
  SetOption(CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
  SelectProxy(request_.url);
  SetOption(CURLOPT_SUPPRESS_CONNECT_HEADERS, CurlLong{1});
  SetOption(CURLOPT_NOPROXY, credentials.no_proxy().c_str());
  const std::string& certificates = credentials.ca_certificates();
  const std::string& certificate_path = state_.certificate_path;
  if (certificates.empty() && certificate_path.empty()) return;
  SetOption(CURLOPT_CAPATH, nullptr);
  SetOption(CURLOPT_CAINFO, certificates.empty() ? certificate_path.c_str() : nullptr);
  curl_blob blob{const_cast<char*>(certificates.data()), certificates.size(), CURL_BLOB_COPY};
  if (!certificates.empty()) SetOption(CURLOPT_CAINFO_BLOB, &blob);
}

void HttpTransfer::SetCallbacks() {
  const curl_opensocket_callback create_socket = [](void* context, curlsocktype,
                                                    curl_sockaddr* address) {
    return GetTransfer(context).CreateSocket(*address);
  };
  const curl_prereq_callback begin_request = [](void* context, char* host, char*, int port, int) {
    GetTransfer(context).BeginRequest(absl::StrCat(host, ":", port));
    return CURL_PREREQFUNC_OK;
  };
  const curl_write_callback receive_header = [](char* data, size_t, size_t size, void* context) {
    GetTransfer(context).ReceiveHeader({data, size});
    return size;
  };
  const curl_write_callback receive_body = [](char* data, size_t, size_t size, void* context) {
    return GetTransfer(context).ReceiveBody({data, size}) ? size : 0;
  };
  const curl_xferinfo_callback check_progress = [](void* context, curl_off_t response_bytes,
                                                   curl_off_t, curl_off_t, curl_off_t sent_bytes) {
    return GetTransfer(context).CheckProgress(response_bytes, sent_bytes) ? 0 : 1;
  };
  SetOption(CURLOPT_ERRORBUFFER, error_text_.data());
  SetOption(CURLOPT_OPENSOCKETFUNCTION, create_socket);
  SetOption(CURLOPT_PREREQFUNCTION, begin_request);
  SetOption(CURLOPT_HEADERFUNCTION, receive_header);
  SetOption(CURLOPT_WRITEFUNCTION, receive_body);
  SetOption(CURLOPT_XFERINFOFUNCTION, check_progress);
  SetOption(CURLOPT_NOPROGRESS, CurlLong{0});
  for (const CURLoption option : {CURLOPT_OPENSOCKETDATA, CURLOPT_PREREQDATA, CURLOPT_HEADERDATA,
                                  CURLOPT_WRITEDATA, CURLOPT_XFERINFODATA}) {
    SetOption(option, this);
  }
}

// After CURL_SOCKET_BAD, libcurl continues with the name's next address.
curl_socket_t HttpTransfer::CreateSocket(const curl_sockaddr& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(&address.addr, address.addrlen, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  const std::string name = absl::StrCat(host.data(), ":", port.data());
  const bool is_in_pool =
      state_.create_pool_socket != nullptr && name.starts_with(state_.pool_address_prefix);
  if (is_in_pool || HasRoute(address)) {
    has_route_ = true;
    const absl::MutexLock lock(&state_.mutex);
    if (!state_.penalties.HasPenalty(name, Clock::now())) {
      has_tried_address_without_penalty_ = true;
    } else if (!allowed_addresses_.contains(name)) {
      skipped_addresses_.push_back(name);
      return CURL_SOCKET_BAD;
    }
    connect_times_[name] = Clock::now();
  }
  const int fd = is_in_pool
                     ? state_.create_pool_socket()
                     : socket(address.family, address.socktype | SOCK_CLOEXEC, address.protocol);
  // libcurl has no option for these. The timeout also limits the unanswered keepalive probes.
  const auto timeout_ms = static_cast<int>(timeouts_.silent_host / 1ms);
  setsockopt(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
  setsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof kMaxUnsentBytes);
  return fd;
}

void HttpTransfer::BeginRequest(const std::string& address) {
  connection_.address = address;
  connect_times_.erase(address);
  RecordUnreachedAddresses();
  connect_times_.clear();
  skipped_addresses_.clear();
  RecordProgress();
}

void HttpTransfer::ReceiveHeader(std::string_view line) {
  if (line.starts_with("HTTP/")) {
    response_ = {GetNumber(CURLINFO_RESPONSE_CODE)};
    response_.has_frames = !line.starts_with("HTTP/1");
    has_final_headers_ = false;
    RecordProgress();
    return;
  }
  if (line != "\r\n" && line != "\n") {
    const std::pair<std::string, std::string> field =
        absl::StrSplit(std::string(line), absl::MaxSplits(':', 1));
    response_.headers[absl::AsciiStrToLower(field.first)] =
        std::string(absl::StripAsciiWhitespace(field.second));
    return;
  }
  const std::string location = response_.GetHeader("location");
  const bool is_followed =
      !request_.IsS3() && response_.status_code / 100 == 3 && !location.empty();
  has_final_headers_ = response_.status_code >= 200 && !is_followed;
  if (!is_followed) return;
  if (IsHttpUrl(location)) SelectProxy(location);
  connection_.address.clear();  // It has not caused a later failure.
}

bool HttpTransfer::ReceiveBody(std::string_view bytes) {
  const TimePoint start_time = progress_time_ = Clock::now();
  if (response_.IsSuccess() && request_.consume_body != nullptr) {
    is_complete_ = !request_.consume_body(response_, response_.body_bytes, bytes);
  } else {
    is_complete_ = response_.body.append(bytes).size() > kMaxBufferedBodyBytes;
  }
  response_.body_bytes += bytes.size();
  ExcludeTime(Clock::now() - start_time);
  return !is_complete_;
}

bool HttpTransfer::CheckProgress(uint64_t response_bytes, uint64_t sent_bytes) {
  const TimePoint now = Clock::now();
  if (now - poll_time_ > kMaxPollInterval) ExcludeTime(now - poll_time_ - kPollInterval);
  poll_time_ = now;
  if (std::exchange(sent_bytes_, sent_bytes) != sent_bytes) progress_time_ = now;
  const Duration timeout = timeouts_.slow_reply.value_or(timeouts_.stall);
  if (now - progress_time_ > timeout) {
    abort_cause_ = absl::StrFormat("the server has not answered for %.0f s", ToSeconds(timeout));
  } else if (ShouldReplaceConnection(response_bytes, now)) {
    has_slow_connection_ = true;
    abort_cause_ = "the connection is too slow";
  }
  return abort_cause_.empty() && !access_.stop_token.stop_requested();
}

// CURLOPT_LOW_SPEED_LIMIT would also count the waits for the reply and for `consume_body`.
bool HttpTransfer::ShouldReplaceConnection(uint64_t response_bytes, TimePoint now) {
  const uint64_t transferred_bytes = GetTransferredBytes();
  if (transferred_bytes == 0 || (!IsUpload() && request_.method != "GET")) return false;
  if (!body_start_time_.has_value()) body_start_time_ = window_start_time_ = now;
  if (now - window_start_time_ < timeouts_.rate_window) return false;
  const uint64_t window_bytes =
      transferred_bytes - std::min(transferred_bytes, window_start_bytes_);
  const double rate = static_cast<double>(window_bytes) / ToSeconds(now - window_start_time_);
  window_start_time_ = now;
  window_start_bytes_ = transferred_bytes;
  const uint64_t size_bytes =
      IsUpload() ? request_.body.size()
                 : (response_bytes > 0 ? response_bytes : request_.resumable_bytes);
  if (size_bytes <= transferred_bytes) return false;
  const absl::MutexLock lock(&state_.mutex);
  return SelectRate(state_.servers[connection_.origin])
      .DecideReplacement(rate, size_bytes - transferred_bytes,
                         request_.resumable_bytes > 0 ? 0 : transferred_bytes);
}

RateEstimate& HttpTransfer::SelectRate(ServerHistory& server) const {
  return IsUpload() ? server.upload_rate : server.download_rate;
}

void HttpTransfer::ExcludeTime(Duration duration) {
  const TimePoint now = Clock::now();
  for (TimePoint* const time : {&poll_time_, &progress_time_, &window_start_time_}) {
    *time = std::min(*time + duration, now);
  }
  if (body_start_time_.has_value()) body_start_time_ = std::min(*body_start_time_ + duration, now);
}

void HttpTransfer::RecordProgress() {
  const TimePoint now = Clock::now();
  latency_ = std::max(latency_, now - std::exchange(progress_time_, now));
}

void HttpTransfer::RecordUnreachedAddresses() {
  const TimePoint now = Clock::now();
  const absl::MutexLock lock(&state_.mutex);
  for (const auto& [address, start_time] : connect_times_) {
    state_.penalties.RecordFailure(address, now - start_time, now);
  }
}

void HttpTransfer::RecordOutcome() {
  RecordUnreachedAddresses();
  if (response_.status_code == 0) return;
  const TimePoint now = Clock::now();
  connection_.reply_time = now;
  const absl::MutexLock lock(&state_.mutex);
  ServerHistory& server = state_.servers[connection_.origin];
  server.has_answered = true;
  if (!timeouts_.slow_reply.has_value())
    server.latency = std::max(latency_, server.latency * 3 / 4);
  if (code_ == CURLE_OK && body_start_time_.has_value()) {
    has_slow_connection_ =
        SelectRate(server).RecordTransfer(GetTransferredBytes(), now - *body_start_time_);
  }
}

}  // namespace flockfork
