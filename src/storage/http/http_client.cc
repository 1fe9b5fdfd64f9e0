#include "storage/http/http_client.h"

#include "base/random.h"
#include "base/sleep.h"
#include "storage/http/http_transfer.h"

namespace flockfork {
namespace {

constexpr Duration kFirstContactTimeout = 2s;
constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kMaxAssumedLatency = 20s;
// A connection that has had a reply within this time needs no probe.
constexpr Duration kReplyValidity = 5s;
// Of four mirrors behind one address, this many connections miss one once in a million times.
constexpr int kMaxWrongServerCount = 50;
constexpr int kMaxDoublingCount = 6;
constexpr size_t kMaxIdleConnectionCount = 64;

bool IsTemporaryStatus(int status_code) {
  return status_code == 408 || status_code == 429 || status_code == 500 ||
         (status_code >= 502 && status_code <= 504);
}

bool IsConnectionFailure(CURLcode code) {
  return code == CURLE_COULDNT_CONNECT || code == CURLE_COULDNT_RESOLVE_HOST ||
         code == CURLE_COULDNT_RESOLVE_PROXY || code == CURLE_SSL_CONNECT_ERROR;
}

bool IsInterruption(CURLcode code) {
  return code == CURLE_OPERATION_TIMEDOUT || code == CURLE_PARTIAL_FILE ||
         code == CURLE_GOT_NOTHING || code == CURLE_SEND_ERROR || code == CURLE_RECV_ERROR ||
         code == CURLE_HTTP2 || code == CURLE_HTTP2_STREAM;
}

// Returns the scheme and the authority.
std::string GetOrigin(const std::string& url) {
  return url.substr(0, url.find_first_of("/?#", url.find("//") + 2));
}

ServerHistory GetServerHistory(const std::string& origin) {
  HttpClientState& state = GetHttpClientState();
  const absl::MutexLock lock(&state.mutex);
  return state.servers[origin];
}

HttpConnection CreateConnection(const CurlLibrary& curl, const std::string& origin) {
  HttpConnection connection{{curl.create_handle(), curl.delete_handle}, origin};
  FF_CHECK(connection.handle != nullptr);
  return connection;
}

std::optional<HttpConnection> TakeIdleConnection(const std::string& origin) {
  HttpClientState& state = GetHttpClientState();
  const absl::MutexLock lock(&state.mutex);
  const auto entry = std::ranges::find(state.idle_connections, origin, &HttpConnection::origin);
  if (entry == state.idle_connections.end()) return std::nullopt;
  HttpConnection connection = std::move(*entry);
  state.idle_connections.erase(entry);
  return connection;
}

void KeepConnection(HttpConnection connection) {
  HttpClientState& state = GetHttpClientState();
  const absl::MutexLock lock(&state.mutex);
  state.penalties.RecordSuccess(connection.address);
  state.idle_connections.push_front(std::move(connection));
  if (state.idle_connections.size() > kMaxIdleConnectionCount) state.idle_connections.pop_back();
}

// With `closes_others`, it also closes the idle connections to that address.
void DiscardConnection(HttpConnection connection, Duration lost_time, bool closes_others) {
  if (connection.address.empty()) return;
  HttpClientState& state = GetHttpClientState();
  const absl::MutexLock lock(&state.mutex);
  state.penalties.RecordFailure(connection.address, lost_time, Clock::now());
  std::erase_if(state.idle_connections, [&](const HttpConnection& other) {
    return closes_others && other.address == connection.address;
  });
}

// The attempts of one request.
class HttpCall {
 public:
  HttpCall(const CurlLibrary& curl, const HttpRequest& request, const StorageAccess& access)
      : curl_(curl), request_(request), access_(access) {}

  absl::StatusOr<HttpResponse> RunAttempts() {
    std::optional<HttpConnection> idle_connection = TakeIdleConnection(origin_);
    while (true) {
      HttpConnection connection = idle_connection.has_value()
                                      ? *std::exchange(idle_connection, std::nullopt)
                                      : CreateConnection(curl_, origin_);
      const TimePoint start_time = Clock::now();
      std::unique_ptr<HttpTransfer> transfer = RunAttempt(connection);
      const bool is_broken = transfer->GetCode() != CURLE_OK || transfer->HasSlowConnection();
      has_bad_reply_ = false;
      Result result =
          transfer->GetCode() == CURLE_OK ? JudgeReply(*transfer) : JudgeFailure(*transfer);
      transfer.reset();
      if (access_.stop_token.stop_requested() && is_broken) break;
      if (is_broken || has_bad_reply_) {
        DiscardConnection(std::move(connection), Clock::now() - start_time, is_broken);
      } else {
        KeepConnection(std::move(connection));
      }
      if (result.has_value()) return *std::move(result);
      // Jitter keeps the hosts of a job from repeating their requests together.
      const Duration delay = retry_delay_ * (256 + GenerateRandom<uint8_t>()) / 512;
      if (!SleepUnlessStopped(delay, access_.stop_token)) break;
    }
    return absl::CancelledError("the request was cancelled");
  }

 private:
  using Result = std::optional<absl::StatusOr<HttpResponse>>;  // Nothing asks for a retry.

  // The first timeout may be the fault of one address. Later ones double the limits, so that a
  // server that is always slow still succeeds.
  HttpTimeouts SelectTimeouts(const HttpRequest& request) const {
    const Duration latency = std::min(GetServerHistory(origin_).latency, kMaxAssumedLatency);
    const int factor = 1 << std::clamp(timeout_count_ - 1, 0, kMaxDoublingCount);
    HttpTimeouts timeouts = request.timeouts;
    // A server synchronizes its disk before it confirms a change.
    if (request.method != "GET" && request.method != "HEAD") timeouts.stall *= 2;
    timeouts.connect = std::max(timeouts.connect * factor, 2 * latency);
    timeouts.stall = std::max(timeouts.stall * factor, 2 * latency);
    return timeouts;
  }

  // If all addresses of a name have a penalty, it uses the one with the smallest.
  std::unique_ptr<HttpTransfer> RunTransfer(HttpConnection& connection,
                                            const HttpRequest& request) const {
    for (std::set<std::string> allowed_addresses;;) {
      auto transfer = std::make_unique<HttpTransfer>(curl_, connection, request, access_,
                                                     SelectTimeouts(request), allowed_addresses);
      transfer->RunTransfer();
      if (transfer->GetSkippedAddresses().empty()) return transfer;
      HttpClientState& state = GetHttpClientState();
      const absl::MutexLock lock(&state.mutex);
      allowed_addresses.insert(state.penalties.SelectAddress(transfer->GetSkippedAddresses()));
    }
  }

  // A server that never answers cannot be told from one that works on a slow request. So such a
  // request goes only to an address that has just answered another one.
  std::unique_ptr<HttpTransfer> RunAttempt(HttpConnection& connection) {
    if (request_.timeouts.slow_reply.has_value() &&
        (connection.address.empty() || Clock::now() - connection.reply_time > kReplyValidity)) {
      probe_ = {.method = "HEAD", .url = origin_ + "/", .timeouts = request_.timeouts};
      probe_.s3_bucket = request_.s3_bucket;
      probe_.is_presigned = true;  // It needs no signature, since any status will do.
      probe_.timeouts.slow_reply.reset();
      std::unique_ptr<HttpTransfer> transfer = RunTransfer(connection, probe_);
      if (transfer->GetCode() != CURLE_OK) return transfer;
      HttpClientState& state = GetHttpClientState();
      const absl::MutexLock lock(&state.mutex);
      state.penalties.RecordSuccess(connection.address);
    }
    return RunTransfer(connection, request_);
  }

  Result JudgeReply(HttpTransfer& transfer) {
    HttpResponse& response = transfer.GetResponse();
    if (IsTemporaryStatus(response.status_code) ||
        (request_.is_temporary_error != nullptr && request_.is_temporary_error(response))) {
      has_bad_reply_ = true;
      if (RecordFailure() <= request_.timeouts.retry) return std::nullopt;
    } else if (request_.is_from_wrong_server != nullptr &&
               request_.is_from_wrong_server(response)) {
      has_bad_reply_ = true;
      if (++wrong_server_count_ < kMaxWrongServerCount) {
        retry_delay_ = kFirstRetryDelay;
        return std::nullopt;
      }
    }
    return std::move(response);
  }

  Result JudgeFailure(HttpTransfer& transfer) {
    const CURLcode code = transfer.GetCode();
    // libcurl reports a proxy's refusal with the code of a broken connection.
    const int proxy_status = transfer.GetProxyStatus();
    if ((!IsConnectionFailure(code) && !IsInterruption(code)) ||
        (proxy_status >= 300 && !IsTemporaryStatus(proxy_status))) {
      return absl::UnavailableError(transfer.DescribeFailure());
    }
    if (HttpResponse& response = transfer.GetResponse();
        response.IsSuccess() && response.body_bytes > max_body_bytes_) {
      if (request_.resumable_bytes > 0) return JudgeReply(transfer);
      max_body_bytes_ = response.body_bytes;
      first_failure_time_.reset();  // A long download can break several times.
    }
    // A replacement is no failure of the server, and RateEstimate limits their number.
    if (transfer.HasSlowConnection()) return std::nullopt;
    if (code == CURLE_OPERATION_TIMEDOUT) ++timeout_count_;
    const bool is_server_unknown =
        IsConnectionFailure(code) && !GetServerHistory(origin_).has_answered &&
        !transfer.HasTriedAddressWithoutPenalty() && timeout_count_ == 0 &&
        (request_.is_first_contact || transfer.HasNoNetwork());
    if (RecordFailure() <= (is_server_unknown ? kFirstContactTimeout : request_.timeouts.retry)) {
      return std::nullopt;
    }
    return absl::UnavailableError(transfer.DescribeFailure());
  }

  // Returns the time since the first failure.
  Duration RecordFailure() {
    retry_delay_ = std::clamp(2 * retry_delay_, kFirstRetryDelay, kMaxRetryDelay);
    first_failure_time_ = first_failure_time_.value_or(Clock::now());
    return Clock::now() - *first_failure_time_;
  }

  const CurlLibrary& curl_;
  const HttpRequest& request_;
  const StorageAccess& access_;
  const std::string origin_ = GetOrigin(request_.url);
  HttpRequest probe_;
  std::optional<TimePoint> first_failure_time_;
  Duration retry_delay_{};
  uint64_t max_body_bytes_ = 0;
  int timeout_count_ = 0;
  int wrong_server_count_ = 0;
  bool has_bad_reply_ = false;  // In the current attempt.
};

}  // namespace

absl::StatusOr<HttpResponse> SendHttpRequest(const HttpRequest& request,
                                             const StorageAccess& access) {
  const absl::StatusOr<CurlLibrary>& curl = LoadCurlLibrary();
  FF_RETURN_IF_ERROR(curl.status());
  return HttpCall(*curl, request, access).RunAttempts();
}

std::optional<absl::Time> HttpResponse::ParseTime(const std::string& name) const {
  absl::Time time;
  return absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", GetHeader(name), &time, nullptr)
             ? std::optional(time)
             : std::nullopt;
}

absl::Status MakeResponseError(const HttpResponse& response, const std::string& message) {
  return IsTemporaryStatus(response.status_code) ? absl::UnavailableError(message)
                                                 : absl::FailedPreconditionError(message);
}

void SetDefaultCertificatePath(const std::string& path) {
  GetHttpClientState().certificate_path = path;
}

void SetPoolNetwork(const std::string& address_prefix, std::function<int()> create_socket) {
  GetHttpClientState().pool_address_prefix = address_prefix;
  GetHttpClientState().create_pool_socket = std::move(create_socket);
}

}  // namespace flockfork
