#include "process/vdso.h"

#include <gtest/gtest.h>

namespace flockfork {
namespace {

constexpr std::string_view kRdtscVariants[] = {{"\x0f\x31\x0f\x1f\x00", 5},
                                               "\x0f\x31\x90\x90\x90",
                                               "\x0f\xae\xe8\x0f\x31",
                                               "\x0f\x01\xf9\x66\x90"};
constexpr std::string_view kBuildIdPrefix("\3\0\0\0GNU\0", 8);

// Returns `image` with one sequence as the kernel would patch it for another CPU model.
std::string PatchImage(std::string image) {
  size_t offset = std::string::npos;
  for (const std::string_view variant : kRdtscVariants)
    offset = std::min(offset, image.find(variant));
  const bool is_first_variant = image.substr(offset).starts_with(kRdtscVariants[0]);
  return image.replace(offset, 5, kRdtscVariants[is_first_variant ? 2 : 0]);
}

TEST(VdsoTest, IdentityDependsOnTheBuildAndNotOnTheCpuModel) {
  const std::string image(GetVdsoImage());
  ASSERT_NE(PatchImage(image), image);
  EXPECT_EQ(RemoveVdsoCode(PatchImage(image)), RemoveVdsoCode(image));
  std::string other_build = image;
  other_build.at(image.find(kBuildIdPrefix) + kBuildIdPrefix.size()) ^= 1;
  EXPECT_NE(RemoveVdsoCode(other_build), RemoveVdsoCode(image));
}

TEST(VdsoTest, ImageWithoutBuildIdKeepsItsCode) {
  std::string image(GetVdsoImage());
  image.at(image.find(kBuildIdPrefix)) = 0;
  EXPECT_EQ(RemoveVdsoCode(image), image);
  EXPECT_EQ(RemoveVdsoCode(""), "");
}

TEST(VdsoTest, OffsetInsideAPatchedSequenceMovesToItsStartOrEnd) {
  EXPECT_EQ(FindPortableVdsoOffset(kRdtscVariants[0], 2), 5);
  EXPECT_EQ(FindPortableVdsoOffset(kRdtscVariants[1], 3), 5);
  EXPECT_EQ(FindPortableVdsoOffset(kRdtscVariants[2], 3), 0);
  EXPECT_EQ(FindPortableVdsoOffset(kRdtscVariants[3], 3), 5);
  for (const std::string_view variant : kRdtscVariants) {
    for (const size_t offset : {0, 5, 9})
      EXPECT_EQ(FindPortableVdsoOffset(variant, offset), offset);
  }
}

}  // namespace
}  // namespace flockfork
