# The agent is linked into libflockfork. Its snapshot process and clones run on stacks that no
# sanitizer knows, and must not write to the guest's memory.
flockfork_add_library(guest_agent SOURCES guest_agent.cc syscall_trampoline.S)
target_compile_options(ff_guest_agent PRIVATE
  $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-sanitize=all -fvisibility=hidden>)

flockfork_add_library(platform
  SOURCES platform.cc procfs.cc xsave_area.cc
  LIBRARIES ff_base ff_descriptor_proto OpenSSL::Crypto)

flockfork_add_library(checkpoint
  SOURCES byte_source.cc channel_capture.cc confinement.cc file_capture.cc frozen_image.cc
          guest_file.cc guest_threads.cc mapping_capture.cc memory_files.cc memory_layout.cc
          page_map.cc process_capture.cc process_socket.cc range_set.cc snapshot.cc
          snapshot_process.cc source_file.cc startup_pages.cc stopped_thread.cc tracee.cc
  LIBRARIES ff_platform)
