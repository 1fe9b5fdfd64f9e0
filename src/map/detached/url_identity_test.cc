#include "map/detached/url_identity.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

TEST(UrlIdentityTest, KeepsParametersThatCanSelectTheObject) {
  for (const char* url : {"https://host/get?sample=1", "https://host/get?se=1&Expires=2&sig=3",
                          "s3://bucket/key?X-Amz-Signature=1", "http://host/reads.fq"}) {
    EXPECT_EQ(RemoveUrlSignature(url), url);
  }
}

TEST(UrlIdentityTest, RemovesOnlyTheSignature) {
  EXPECT_EQ(RemoveUrlSignature("https://host/a?X-Amz-Date=1&versionId=7&X-Amz-Signature=2#b"),
            "https://host/a?versionId=7");
  EXPECT_EQ(RemoveUrlSignature("https://user:password@host/a?sv=1&se=2&sig=3"), "https://host/a");
}

}  // namespace
}  // namespace flockfork
