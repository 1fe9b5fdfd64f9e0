// What the requests of one process share.
#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <list>
#include <memory>

#include "storage/http/address_penalties.h"
#include "storage/http/curl_library.h"
#include "storage/http/rate_estimate.h"

namespace flockfork {

// A handle of libcurl, which keeps its connection open and its own order of a name's addresses.
struct HttpConnection {
  std::unique_ptr<CURL, void (*)(CURL*)> handle;
  std::string origin;    // The scheme and the authority of its requests.
  std::string address;   // Of the last reply, with the port.
  TimePoint reply_time;  // Of the last reply.
};

struct ServerHistory {
  bool has_answered = false;
  Duration latency{};  // A decaying maximum of the waits for a connection or a reply.
  RateEstimate download_rate;
  RateEstimate upload_rate;
};

struct HttpClientState {
  absl::Mutex mutex;
  std::list<HttpConnection> idle_connections ABSL_GUARDED_BY(mutex);    // The newest is first.
  std::map<std::string, ServerHistory> servers ABSL_GUARDED_BY(mutex);  // By origin.
  AddressPenalties penalties ABSL_GUARDED_BY(mutex);
  // These are set before the first request.
  std::string certificate_path;
  std::string pool_address_prefix;
  std::function<int()> create_pool_socket;
};

inline HttpClientState& GetHttpClientState() {
  static auto* const state = new HttpClientState;
  return *state;
}

}  // namespace flockfork
