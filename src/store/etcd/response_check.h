#pragma once

#include <vector>

#include "store/etcd/etcd_client.h"

namespace flockfork {

// The reads by which another member of etcd confirms a response. They name the revision of that
// response, so later writes do not affect them. The constructors' arguments must outlive the
// object.
class ResponseCheck {
 public:
  ResponseCheck(const etcd::RangeRequest& request, const etcd::RangeResponse& response);
  // Covers the choice of the branch, and its reads after the last write.
  ResponseCheck(const etcd::TxnRequest& request, const etcd::TxnResponse& response);

  etcd::TxnRequest MakeRequest(bool is_serializable) const;
  // `response` answers MakeRequest.
  bool IsConfirmedBy(const etcd::TxnResponse& response) const;

 private:
  // At most one pointer is set. Without any, the range must be empty.
  struct Read {
    etcd::RangeRequest request;
    const etcd::RangeResponse* response = nullptr;
    const etcd::PutRequest* put = nullptr;
    const etcd::Comparison* comparison = nullptr;
  };

  bool IsExpected(const Read& read, const etcd::RangeResponse& range) const;

  int64_t revision_;
  std::vector<Read> reads_;
  bool should_comparisons_hold_ = true;
};

}  // namespace flockfork
