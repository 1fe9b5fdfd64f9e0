#include "map/output_file.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <array>

namespace flockfork {
namespace {

TEST(OutputFileTest, TextInAPipeIsNotOverwrittenByLaterBuffers) {
  std::array<int, 2> fds{};
  ASSERT_EQ(pipe(fds.data()), 0);
  const UniqueFd read_end(fds[0]);
  const UniqueFd write_end(fds[1]);
  const std::string letters = "abcdefgh";
  {
    OutputFile output = OutputFile::Create(absl::StrCat("/proc/self/fd/", fds[1])).value();
    const BufferAllocator allocate_buffer = output.CreateBufferAllocator();
    for (const char letter : letters) {
      const std::span<std::byte> buffer = allocate_buffer(kChunkBytes);
      std::ranges::fill(buffer, static_cast<std::byte>(letter));
      ASSERT_EQ(output.Write({reinterpret_cast<const char*>(buffer.data()), 1}), absl::OkStatus());
    }
  }
  std::string text(letters.size(), '\0');
  ASSERT_EQ(read(read_end.Get(), text.data(), text.size()), text.size());
  EXPECT_EQ(text, letters);
}

}  // namespace
}  // namespace flockfork
