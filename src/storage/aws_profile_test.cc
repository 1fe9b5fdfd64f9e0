#include "storage/aws_profile.h"

#include <gmock/gmock.h>

#include "base/test_support.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

absl::StatusOr<AwsProfile> ReadProfileFromText(const std::string& text) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath() / "config";
  FF_RETURN_IF_ERROR(WriteTextFile(path, text));
  setenv("AWS_CONFIG_FILE", path.c_str(), /*replace=*/1);
  setenv("AWS_SHARED_CREDENTIALS_FILE", (path + ".absent").c_str(), /*replace=*/1);
  unsetenv("AWS_PROFILE");
  return ReadAwsProfile();
}

constexpr char kProfile[] = "[default]\nendpoint_url = http://all\nservices = local\n";

TEST(AwsProfileTest, EndpointOfServicesSectionOverridesThatOfProfile) {
  const std::string services = "[services local]\nsqs =\n  endpoint_url = http://sqs\n";
  EXPECT_EQ(GetValue(ReadProfileFromText(kProfile + services))["endpoint_url"], "http://all");
  EXPECT_EQ(GetValue(ReadProfileFromText(kProfile + services +
                                         "s3 =\n  endpoint_url = http://s3\n"))["endpoint_url"],
            "http://s3");
}

TEST(AwsProfileTest, MissingServicesSectionIsAnError) {
  EXPECT_THAT(ReadProfileFromText(kProfile).status().ToString(),
              ::testing::HasSubstr("no [services local]"));
}

}  // namespace
}  // namespace flockfork
