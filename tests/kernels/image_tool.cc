// Moves a process between machines that have no network. Needs root.
//
//   image_tool capture PROGRAM     Writes an image file to standard output. PROGRAM runs the
//                                  checkpoint agent on descriptor 3.
//   image_tool run FILE [foreign]  Runs a clone, and succeeds if that does. With `foreign`, treats
//                                  the image as one of another kernel build.
#include <fcntl.h>

#include "base/deadlock_detection.h"
#include "base/file_io.h"
#include "checkpoint/snapshot.h"
#include "cluster/host/restored_process.h"
#include "paging/stored/image_file_pages.h"
#include "paging/testing/test_host.h"
#include "process/process_socket.h"

namespace flockfork {
namespace {

constexpr Duration kTimeout = 2min;

absl::Status CaptureProgram(const char* path) {
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateProcessSocketPair());
  const pid_t pid = fork();
  if (pid == 0) {
    const int null_fd = open("/dev/null", O_RDWR);
    for (int fd = 0; fd <= 3; ++fd) dup2(fd < 3 ? null_fd : sockets.remote.Get(), fd);
    closefrom(4);
    if (chdir("/") == 0) execl(path, path, nullptr);
    _exit(EXIT_FAILURE);
  }
  sockets.remote.Reset();
  FF_ASSIGN_OR_RETURN(const std::shared_ptr<Snapshot> snapshot,
                      Snapshot::Capture({.connection_fd = sockets.local.Get(),
                                         .guest = {.pid = pid},
                                         .deadline = Clock::now() + kTimeout}));
  proto::ImageFileHeader header;
  *header.mutable_layout() = snapshot->GetDescriptor().layout();
  header.set_launch_data(snapshot->GetDescriptor().SerializeAsString());
  ImageFileEncoder encoder(header, snapshot);
  std::vector<std::byte> bytes(encoder.GetSizeBytes());
  FF_RETURN_IF_ERROR(encoder.ReadBytes(bytes).status());
  return WriteFully(STDOUT_FILENO, bytes);
}

absl::Status RunImage(const char* path, bool is_foreign) {
  FF_ASSIGN_OR_RETURN(const auto file,
                      ImageFileReader::Open(UniqueFd(open(path, O_RDONLY | O_CLOEXEC)), ""));
  proto::Descriptor descriptor;
  FF_CHECK(descriptor.ParseFromString(file->GetHeader().launch_data()));
  if (is_foreign) descriptor.mutable_platform()->clear_vdso_digest();
  proto::GenerationSpec spec;
  spec.mutable_generation_id()->resize(sizeof GenerationSecret::id);
  spec.mutable_generation_key()->resize(sizeof GenerationSecret::key);
  spec.set_serialized_descriptor(descriptor.SerializeAsString());
  const TestHost host({.max_copied_bytes = 0});
  FF_ASSIGN_OR_RETURN(const auto pages, ImageFilePages::Create(file));
  host.GetTransport().SetSource(pages->StartTransfer());
  FF_ASSIGN_OR_RETURN(const auto image, OpenForkImage(host.GetPager(), /*files=*/nullptr, spec, {},
                                                      /*snapshot=*/nullptr));
  host.GetTransport().GetLastSession().SendPages({0, descriptor.layout().page_count()});
  FF_ASSIGN_OR_RETURN(const auto process, RestoredProcess::CreateNamespaces());
  FF_RETURN_IF_ERROR(process->RestoreImage(
      image, {.stdout_fd = STDOUT_FILENO,
              .stderr_fd = STDERR_FILENO,
              .deadline = Clock::now() + kTimeout,
              .on_paging_failure = [](const absl::Status& status) { FF_CHECK(status.ok()); }}));
  FF_RETURN_IF_ERROR(process->ReleaseThreads(std::array<std::byte, 1>()));
  const int wait_status = process->WaitForExit();
  return wait_status == 0
             ? absl::OkStatus()
             : absl::AbortedError(absl::StrCat("the clone has wait_status=", wait_status));
}

}  // namespace
}  // namespace flockfork

int main(int argument_count, char** arguments) {
  FF_CHECK(argument_count >= 3);
  flockfork::DisableDeadlockDetection();
  const absl::Status status = std::string_view(arguments[1]) == "capture"
                                  ? flockfork::CaptureProgram(arguments[2])
                                  : flockfork::RunImage(arguments[2], argument_count > 3);
  if (!status.ok()) absl::FPrintF(stderr, "image_tool: %s\n", status.ToString());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
