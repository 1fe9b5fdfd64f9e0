#pragma once

#include <array>
#include <set>

#include "storage/http/client_state.h"
#include "storage/http/http_client.h"

namespace flockfork {

// One call of libcurl, which ends at a stall or on a slow connection.
class HttpTransfer {
 public:
  // A new connection skips the addresses with a penalty, except for `allowed_addresses`.
  HttpTransfer(const CurlLibrary& curl, HttpConnection& connection, const HttpRequest& request,
               const StorageAccess& access, const HttpTimeouts& timeouts,
               std::set<std::string> allowed_addresses);
  HttpTransfer(const HttpTransfer&) = delete;
  ~HttpTransfer();

  // Records the outcome in HttpClientState, except whether the address that has answered is good.
  void RunTransfer();

  // CURLE_OPERATION_TIMEDOUT stands for each timeout, and CURLE_PARTIAL_FILE for a slow connection.
  CURLcode GetCode() const { return code_; }
  HttpResponse& GetResponse() { return response_; }
  std::string DescribeFailure() const;

  // Returns the addresses that it has skipped, if it has found no other one.
  std::span<const std::string> GetSkippedAddresses() const;
  bool HasTriedAddressWithoutPenalty() const { return has_tried_address_without_penalty_; }
  bool HasNoNetwork() const;
  bool HasSlowConnection() const { return has_slow_connection_; }
  // Returns the status of the proxy's reply to CONNECT, or 0.
  int GetProxyStatus() const;

 private:
  template <typename Value>
  void SetOption(CURLoption option, Value value) {
    curl_.set_option(connection_.handle.get(), option, value);
  }
  int GetNumber(CURLINFO name) const;
  void AddHeader(const std::string& line);
  void SelectProxy(const std::string& url);
  void SetRequestOptions();
  void SetConnectionOptions();
  void SetCallbacks();

  curl_socket_t CreateSocket(const curl_sockaddr& address);
  void BeginRequest(const std::string& address);
  void ReceiveHeader(std::string_view line);
  bool ReceiveBody(std::string_view bytes);
  // Returns whether to continue. `response_bytes` is 0 if it is unknown.
  bool CheckProgress(uint64_t response_bytes, uint64_t sent_bytes);
  bool ShouldReplaceConnection(uint64_t response_bytes, TimePoint now);

  bool IsUpload() const { return request_.method == "PUT"; }
  uint64_t GetTransferredBytes() const { return IsUpload() ? sent_bytes_ : response_.body_bytes; }
  RateEstimate& SelectRate(ServerHistory& server) const;
  // Omits the last `duration`, in which this thread did not serve the connection, from all timers.
  void ExcludeTime(Duration duration);
  void RecordProgress();
  void RecordUnreachedAddresses();
  void RecordOutcome();

  const CurlLibrary& curl_;
  HttpConnection& connection_;
  const HttpRequest& request_;
  const StorageAccess& access_;
  const HttpTimeouts timeouts_;
  const std::set<std::string> allowed_addresses_;
  HttpClientState& state_ = GetHttpClientState();
  curl_slist* header_list_ = nullptr;
  std::array<char, CURL_ERROR_SIZE> error_text_{};

  CURLcode code_ = CURLE_OK;
  HttpResponse response_;
  std::string abort_cause_;
  bool has_final_headers_ = false;
  bool is_complete_ = false;  // The caller needs no further bytes.
  bool has_slow_connection_ = false;

  // Since the last redirect. They omit the addresses to which this host has no route.
  std::map<std::string, TimePoint> connect_times_;  // By address.
  std::vector<std::string> skipped_addresses_;
  bool has_route_ = false;
  bool has_tried_address_without_penalty_ = false;

  uint64_t sent_bytes_ = 0;
  TimePoint progress_time_ = Clock::now();
  Duration latency_{};
  TimePoint poll_time_ = Clock::now();
  std::optional<TimePoint> body_start_time_;
  TimePoint window_start_time_;
  uint64_t window_start_bytes_ = 0;
};

}  // namespace flockfork
