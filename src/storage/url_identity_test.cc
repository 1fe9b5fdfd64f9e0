#include "storage/url_identity.h"

#include <gtest/gtest.h>

#include "storage/url.h"

namespace flockfork {
namespace {

TEST(UrlIdentityTest, KeepsWhatCanSelectTheContent) {
  for (const char* url :
       {"https://host/get?sample=1", "https://host/get?se=1&Expires=2&sig=3", "/reads?a=1",
        "s3://bucket/key?X-Amz-Signature=1", "http://user@host:80/a:b@c.fq"}) {
    EXPECT_EQ(RemoveUrlSignature(url), url);
  }
}

TEST(UrlIdentityTest, RemovesOnlyTheSignature) {
  EXPECT_EQ(RemoveUrlSignature("https://host/a?X-Amz-Date=1&versionId=7&X-Amz-Signature=2#b"),
            "https://host/a?versionId=7");
  EXPECT_EQ(RemoveUrlSignature("https://host/a?x-goog-signature=1&x-goog-date=2&generation=3"),
            "https://host/a?generation=3");
  EXPECT_EQ(RemoveUrlSignature("https://user:password@host/a?sv=1&se=2&sig=3"),
            "https://user@host/a");
}

TEST(UrlIdentityTest, RecognizesEachSpellingOfAnObject) {
  for (const char* url : {"S3://bucket/run/a b", "s3://bucket//run/./x/../a b",
                          "https://host:9000/bucket/run/a%20b?X-Amz-Signature=1",
                          "https://bucket.s3.amazonaws.com/run/a%20b"}) {
    EXPECT_TRUE(MayNameS3Object(url, "s3://bucket/run/a b")) << url;
  }
  for (const char* url : {"s3://other/run/a b", "s3://bucket/run/A b", "s3://bucket/run/a%20b",
                          "https://host/run/a%20b", "bucket/run/a b", "https://host"}) {
    EXPECT_FALSE(MayNameS3Object(url, "s3://bucket/run/a b")) << url;
  }
}

TEST(UrlIdentityTest, RedactionRemovesEverySecret) {
  for (const std::string user : {"", "token@", "a:b@", "a:b/c@", "a:/b@", "a:b?c@", "a:b#c@"}) {
    EXPECT_EQ(RedactUrl("https://" + user + "host:1/a?b#c"), "https://host:1/a") << user;
    EXPECT_EQ(RedactUrl("s3://" + user + "bucket/a?b#c"), "s3://bucket/a?b#c") << user;
  }
  for (const char* name :
       {"s3://bucket/a:b@c", "http://[::1]:80/a@b", "/a:b@c/d?", "a@b/c", "a:b@c/d.e"}) {
    EXPECT_EQ(RedactUrl(name), name);
  }
  EXPECT_EQ(RedactUrl("echo $? http://a/b http://c:d@e/f?g h"), "echo $? http://a/b http://e/f");
  EXPECT_EQ(RedactUrl("http://a:b/c@host/d?e=f@g"), "http://host/d");
  EXPECT_EQ(RedactUrl("http:/a:b@host/c"), "host/c");
  EXPECT_EQ(RedactUrl("reads.fa?token=a&next=http://b"), "reads.fa");
}

}  // namespace
}  // namespace flockfork
