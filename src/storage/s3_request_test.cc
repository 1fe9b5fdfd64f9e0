#include "storage/s3_request.h"

#include <gmock/gmock.h>

namespace flockfork {
namespace {

// A detached job starts again only after Unavailable.
TEST(S3RequestTest, OnlyATemporaryErrorGivesUnavailable) {
  for (const int status_code : {400, 403, 404, 408, 429, 500, 501, 502, 503, 504}) {
    const bool is_temporary = status_code > 404 && status_code != 501;
    EXPECT_EQ(absl::IsUnavailable(MakeResponseError({status_code}, "message")), is_temporary);
    EXPECT_EQ(absl::IsUnavailable(CheckS3Response({status_code}, {})), is_temporary);
  }
  const HttpResponse response{.status_code = 200, .body = "<Error><Code>SlowDown</Code></Error>"};
  EXPECT_TRUE(absl::IsUnavailable(CheckS3Response(response, {})));
}

}  // namespace
}  // namespace flockfork
