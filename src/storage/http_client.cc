#include "storage/http_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/synchronization/mutex.h>
#include <netdb.h>

#include <array>
#include <set>

#include "base/random.h"
#include "base/sleep.h"
#include "base/unique_fd.h"
#include "storage/curl_library.h"
#include "storage/url.h"

namespace flockfork {
namespace {

using CurlLong = long;  // NOLINT(google-runtime-int)

constexpr Duration kRetryTimeout = 120s;
constexpr Duration kSlowRequestTimeout = 600s;
constexpr Duration kFirstContactTimeout = 2s;
// Doubles after each stall, so that a server that is always slow still succeeds.
constexpr Duration kFirstStallTimeout = 10s;
constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr size_t kMaxBufferedBodyBytes = size_t{16} << 20;
constexpr CurlLong kTransferBufferBytes = 512 << 10;
constexpr CurlLong kMaxRedirectCount = 10;

struct ClientState {
  absl::Mutex mutex;
  std::vector<CURL*> idle_handles ABSL_GUARDED_BY(mutex);        // Each keeps its connection open.
  std::set<std::string> reached_origins ABSL_GUARDED_BY(mutex);  // Their servers have answered.
  std::string certificate_path;
  std::string pool_address_prefix;
  std::function<int()> create_pool_socket;
};

ClientState& GetClientState() {
  static auto* const state = new ClientState;
  return *state;
}

bool IsTemporaryStatus(int status_code) {
  return status_code == 408 || status_code == 429 || status_code == 500 ||
         (status_code >= 502 && status_code <= 504);
}

bool IsConnectionFailure(CURLcode code) {
  return code == CURLE_COULDNT_CONNECT || code == CURLE_COULDNT_RESOLVE_HOST ||
         code == CURLE_COULDNT_RESOLVE_PROXY || code == CURLE_SSL_CONNECT_ERROR;
}

bool IsInterruption(CURLcode code) {
  return code == CURLE_ABORTED_BY_CALLBACK || code == CURLE_OPERATION_TIMEDOUT ||
         code == CURLE_PARTIAL_FILE || code == CURLE_GOT_NOTHING || code == CURLE_SEND_ERROR ||
         code == CURLE_RECV_ERROR || code == CURLE_HTTP2 || code == CURLE_HTTP2_STREAM;
}

// Returns the scheme and the authority.
std::string GetOrigin(const std::string& url) {
  return url.substr(0, url.find_first_of("/?#", url.find("//") + 2));
}

void RecordReachedServer(const std::string& url) {
  ClientState& state = GetClientState();
  const absl::MutexLock lock(&state.mutex);
  state.reached_origins.insert(GetOrigin(url));
}

bool HasReachedServer(const std::string& url) {
  ClientState& state = GetClientState();
  const absl::MutexLock lock(&state.mutex);
  return state.reached_origins.contains(GetOrigin(url));
}

// Sends no packet.
bool HasRoute(const curl_sockaddr& address) {
  const UniqueFd fd(socket(address.family, SOCK_DGRAM | SOCK_CLOEXEC, /*protocol=*/0));
  return connect(fd.Get(), &address.addr, address.addrlen) == 0;
}

// `context` is a bool, which it sets if this host has a route to `address`.
curl_socket_t CreateSocket(void* context, curlsocktype /*purpose*/, curl_sockaddr* address) {
  const ClientState& state = GetClientState();
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(&address->addr, address->addrlen, text.data(), text.size(), nullptr, 0,
              NI_NUMERICHOST);
  const bool is_in_pool = state.create_pool_socket != nullptr &&
                          absl::StartsWith(text.data(), state.pool_address_prefix);
  *static_cast<bool*>(context) |= is_in_pool || HasRoute(*address);
  return is_in_pool ? state.create_pool_socket()
                    : socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
}

// One attempt of a request.
class Transfer {
 public:
  Transfer(const CurlLibrary& curl, const HttpRequest& request, const StorageAccess& access,
           Duration stall_timeout)
      : curl_(curl), request_(request), access_(access), stall_timeout_(stall_timeout) {
    ClientState& state = GetClientState();
    const absl::MutexLock lock(&state.mutex);
    if (state.idle_handles.empty()) state.idle_handles.push_back(curl_.create_handle());
    handle_ = state.idle_handles.back();
    state.idle_handles.pop_back();
  }
  Transfer(const Transfer&) = delete;
  ~Transfer() {
    if (handle_ == nullptr) return;
    curl_.reset_handle(handle_);
    curl_.free_list(header_list_);
    ClientState& state = GetClientState();
    const absl::MutexLock lock(&state.mutex);
    state.idle_handles.push_back(handle_);
  }

  CURLcode RunTransfer() {
    if (handle_ == nullptr) return CURLE_OUT_OF_MEMORY;
    SetRequestOptions();
    SetConnectionOptions();
    SetCallbacks();
    const CURLcode code = curl_.perform_transfer(handle_);
    const char* address = nullptr;
    curl_.get_info(handle_, CURLINFO_PRIMARY_IP, &address);
    const std::string_view peer = address == nullptr ? "" : address;
    response_.has_private_server = peer.starts_with("127.") || peer == "::1" ||
                                   !peer.starts_with(GetClientState().pool_address_prefix);
    if (is_complete_) return CURLE_OK;
    // libcurl takes the end of a connection inside the headers for the end of the reply.
    return code == CURLE_OK && !has_final_headers_ ? CURLE_PARTIAL_FILE : code;
  }

  HttpResponse& GetResponse() { return response_; }

  // A router's ICMP message gives the same error number.
  bool HasNoNetwork() const {
    CurlLong error_number = 0;
    curl_.get_info(handle_, CURLINFO_OS_ERRNO, &error_number);
    return error_number == ENETUNREACH && !has_route_;
  }

  // libcurl reports this with the code of a broken connection.
  bool IsRefusedByProxy() const {
    CurlLong status_code = 0;
    curl_.get_info(handle_, CURLINFO_HTTP_CONNECTCODE, &status_code);
    return status_code >= 300 && !IsTemporaryStatus(static_cast<int>(status_code));
  }

  std::string DescribeFailure(CURLcode code) const {
    if (code == CURLE_ABORTED_BY_CALLBACK) {
      return absl::StrFormat("the server has not answered for %.0f s", ToSeconds(stall_timeout_));
    }
    // libcurl quotes a proxy that it cannot parse, with its password.
    if (absl::StartsWith(error_text_.data(), "Unsupported proxy")) {
      return "http_proxy, https_proxy or all_proxy is not a supported URL; percent-encode its "
             "password";
    }
    return error_text_[0] != '\0' ? error_text_.data() : curl_.describe_error(code);
  }

 private:
  template <typename Value>
  void SetOption(CURLoption option, Value value) {
    curl_.set_option(handle_, option, value);
  }

  void AddHeader(const std::string& line) {
    header_list_ = curl_.append_to_list(header_list_, line.c_str());
    FF_CHECK(header_list_ != nullptr);
  }

  void SetRequestOptions() {
    SetOption(CURLOPT_URL, request_.url.c_str());
    SetOption(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
    SetOption(CURLOPT_NOBODY, CurlLong{request_.method == "HEAD"});
    SetOption(CURLOPT_USERAGENT, "flockfork");
    SetOption(CURLOPT_PATH_AS_IS, CurlLong{request_.is_s3});
    SetOption(CURLOPT_FOLLOWLOCATION, CurlLong{!request_.is_s3});
    SetOption(CURLOPT_MAXREDIRS, kMaxRedirectCount);
    for (const std::string& line : request_.headers) AddHeader(line);
    if (request_.method == "PUT" || request_.method == "POST") {
      SetOption(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request_.body.size()));
      SetOption(CURLOPT_POSTFIELDS, request_.body.empty() ? "" : request_.body.data());
      AddHeader("Content-Type: application/octet-stream");
    }
    const proto::StorageCredentials& credentials = access_.credentials;
    if (request_.is_s3 && !request_.is_presigned && !credentials.access_key_id().empty()) {
      SetOption(CURLOPT_AWS_SIGV4, absl::StrCat("aws:amz:", credentials.region(), ":s3").c_str());
      SetOption(CURLOPT_USERNAME, credentials.access_key_id().c_str());
      SetOption(CURLOPT_PASSWORD, credentials.secret_access_key().c_str());
      if (!credentials.session_token().empty()) {
        AddHeader("x-amz-security-token: " + credentials.session_token());
      }
    }
    SetOption(CURLOPT_HTTPHEADER, header_list_);
  }

  // An empty value too overrides the environment, which in a worker is the parent's.
  void SelectProxy(const std::string& url) {
    const proto::StorageCredentials& credentials = access_.credentials;
    const bool is_https = absl::StartsWithIgnoreCase(url, "https:");
    SetOption(CURLOPT_PROXY,
              (is_https ? credentials.https_proxy() : credentials.http_proxy()).c_str());
  }

  void SetConnectionOptions() {
    const proto::StorageCredentials& credentials = access_.credentials;
    SetOption(CURLOPT_NOSIGNAL, CurlLong{1});
    SetOption(CURLOPT_PROTOCOLS_STR, "http,https");
    SetOption(CURLOPT_BUFFERSIZE, kTransferBufferBytes);
    SetOption(CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
    SelectProxy(request_.url);
    SetOption(CURLOPT_SUPPRESS_CONNECT_HEADERS, CurlLong{1});
    SetOption(CURLOPT_NOPROXY, credentials.no_proxy().c_str());
    const std::string& certificates = credentials.ca_certificates();
    const std::string& certificate_path = GetClientState().certificate_path;
    if (certificates.empty() && certificate_path.empty()) return;
    SetOption(CURLOPT_CAPATH, nullptr);
    SetOption(CURLOPT_CAINFO, certificates.empty() ? certificate_path.c_str() : nullptr);
    curl_blob blob{const_cast<char*>(certificates.data()), certificates.size(), CURL_BLOB_COPY};
    if (!certificates.empty()) SetOption(CURLOPT_CAINFO_BLOB, &blob);
  }

  void SetCallbacks() {
    SetOption(CURLOPT_ERRORBUFFER, error_text_.data());
    SetOption(CURLOPT_OPENSOCKETFUNCTION, &CreateSocket);
    SetOption(CURLOPT_OPENSOCKETDATA, &has_route_);
    SetOption(CURLOPT_HEADERFUNCTION, &ReceiveHeader);
    SetOption(CURLOPT_WRITEFUNCTION, &ReceiveBody);
    SetOption(CURLOPT_XFERINFOFUNCTION, &CheckProgress);
    SetOption(CURLOPT_NOPROGRESS, CurlLong{0});
    for (const CURLoption option : {CURLOPT_HEADERDATA, CURLOPT_WRITEDATA, CURLOPT_XFERINFODATA}) {
      SetOption(option, this);
    }
  }

  void FinishHeaders() {
    const std::string location = response_.GetHeader("location");
    const bool is_followed =
        !request_.is_s3 && response_.status_code / 100 == 3 && !location.empty();
    has_final_headers_ = response_.status_code >= 200 && !is_followed;
    if (is_followed && IsHttpUrl(location)) SelectProxy(location);
  }

  static size_t ReceiveHeader(char* data, size_t /*unit_bytes*/, size_t size, void* context) {
    auto& transfer = *static_cast<Transfer*>(context);
    const absl::string_view line(data, size);
    if (absl::StartsWith(line, "HTTP/")) {
      CurlLong status_code = 0;
      transfer.curl_.get_info(transfer.handle_, CURLINFO_RESPONSE_CODE, &status_code);
      transfer.response_ = {static_cast<int>(status_code)};
      transfer.response_.has_frames = !absl::StartsWith(line, "HTTP/1");
      transfer.has_final_headers_ = false;
      return size;
    }
    if (line == "\r\n" || line == "\n") {
      transfer.FinishHeaders();
      return size;
    }
    const std::pair<absl::string_view, absl::string_view> field =
        absl::StrSplit(line, absl::MaxSplits(':', 1));
    transfer.response_.headers[absl::AsciiStrToLower(field.first)] =
        std::string(absl::StripAsciiWhitespace(field.second));
    return size;
  }

  static size_t ReceiveBody(char* data, size_t /*unit_bytes*/, size_t size, void* context) {
    auto& transfer = *static_cast<Transfer*>(context);
    HttpResponse& response = transfer.response_;
    if (response.IsSuccess() && transfer.request_.consume_body != nullptr) {
      transfer.is_complete_ =
          !transfer.request_.consume_body(response, response.body_bytes, {data, size});
    } else {
      transfer.is_complete_ = response.body.append(data, size).size() > kMaxBufferedBodyBytes;
    }
    response.body_bytes += size;
    transfer.progress_time_ = Clock::now();
    return transfer.is_complete_ ? 0 : size;
  }

  static int CheckProgress(void* context, curl_off_t /*response_bytes*/,
                           curl_off_t /*received_bytes*/, curl_off_t /*request_bytes*/,
                           curl_off_t sent_bytes) {
    auto& transfer = *static_cast<Transfer*>(context);
    const TimePoint now = Clock::now();
    if (std::exchange(transfer.sent_bytes_, sent_bytes) != sent_bytes)
      transfer.progress_time_ = now;
    return static_cast<int>(transfer.access_.stop_token.stop_requested() ||
                            now - transfer.progress_time_ > transfer.stall_timeout_);
  }

  const CurlLibrary& curl_;
  const HttpRequest& request_;
  const StorageAccess& access_;
  const Duration stall_timeout_;
  CURL* handle_ = nullptr;
  curl_slist* header_list_ = nullptr;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  HttpResponse response_;
  curl_off_t sent_bytes_ = 0;
  TimePoint progress_time_ = Clock::now();
  bool has_route_ = false;
  bool has_final_headers_ = false;
  bool is_complete_ = false;  // The caller needs no further bytes.
};

}  // namespace

absl::StatusOr<HttpResponse> SendHttpRequest(const HttpRequest& request,
                                             const StorageAccess& access) {
  const absl::StatusOr<CurlLibrary>& curl = LoadCurlLibrary();
  FF_RETURN_IF_ERROR(curl.status());
  std::optional<TimePoint> first_failure_time;
  uint64_t max_body_bytes = 0;
  Duration stall_timeout = kFirstStallTimeout;
  for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    Transfer transfer(*curl, request, access, stall_timeout);
    const CURLcode code = transfer.RunTransfer();
    HttpResponse& response = transfer.GetResponse();
    if (response.status_code != 0) RecordReachedServer(request.url);
    if (code != CURLE_OK && response.IsSuccess() && response.body_bytes > max_body_bytes) {
      max_body_bytes = response.body_bytes;
      first_failure_time.reset();  // A long download can break several times.
    }
    first_failure_time = first_failure_time.value_or(Clock::now());
    const Duration retry_time = Clock::now() - *first_failure_time;
    if (code == CURLE_OK) {
      if (!IsTemporaryStatus(response.status_code) &&
          (request.is_temporary_error == nullptr || !request.is_temporary_error(response))) {
        return std::move(response);
      }
      if (retry_time > kRetryTimeout) return std::move(response);
    } else {
      const bool is_server_unknown = IsConnectionFailure(code) && !HasReachedServer(request.url) &&
                                     (request.is_first_contact || transfer.HasNoNetwork());
      const Duration retry_timeout = request.is_slow && code == CURLE_ABORTED_BY_CALLBACK
                                         ? kSlowRequestTimeout
                                         : kRetryTimeout;
      if ((!IsConnectionFailure(code) && !IsInterruption(code)) || transfer.IsRefusedByProxy() ||
          retry_time > (is_server_unknown ? kFirstContactTimeout : retry_timeout)) {
        return absl::UnavailableError(transfer.DescribeFailure(code));
      }
      if (code == CURLE_ABORTED_BY_CALLBACK) stall_timeout *= 2;
    }
    // Jitter keeps the hosts of a job from repeating their requests together.
    if (!SleepUnlessStopped(delay * (256 + GenerateRandom<uint8_t>()) / 512, access.stop_token)) {
      return absl::CancelledError("the request was cancelled");
    }
  }
}

absl::Status MakeResponseError(const HttpResponse& response, const std::string& message) {
  return IsTemporaryStatus(response.status_code) ? absl::UnavailableError(message)
                                                 : absl::FailedPreconditionError(message);
}

void SetDefaultCertificatePath(const std::string& path) {
  GetClientState().certificate_path = path;
}

void SetPoolNetwork(const std::string& address_prefix, std::function<int()> create_socket) {
  GetClientState().pool_address_prefix = address_prefix;
  GetClientState().create_pool_socket = std::move(create_socket);
}

}  // namespace flockfork
