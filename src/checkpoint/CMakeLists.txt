# The agent is linked into libflockfork. Its snapshot process and clones run on stacks that no
# sanitizer knows, and must not write to the guest's memory.
flockfork_add_library(guest_agent SOURCES guest_agent.cc trampolines.S)
target_compile_options(ff_guest_agent PRIVATE
  $<$<COMPILE_LANGUAGE:CXX>:-fno-exceptions -fno-sanitize=all -fvisibility=hidden>)

flockfork_add_library(platform
  SOURCES platform.cc xsave_area.cc
  LIBRARIES ff_base ff_descriptor_proto OpenSSL::Crypto)

flockfork_add_library(checkpoint
  SOURCES blocking_worker.cc byte_source.cc channel_capture.cc checked_source.cc confinement.cc
          external_pager.cc file_capture.cc file_writers.cc frozen_image.cc futex_pages.cc
          guest_file.cc guest_threads.cc image_capture.cc landlock.cc mapping_capture.cc
          memory_files.cc memory_layout.cc mount_table.cc page_map.cc process_capture.cc
          process_socket.cc range_set.cc snapshot.cc snapshot_process.cc source_file.cc
          startup_pages.cc stopped_thread.cc thread_description.cc thread_query.cc tracee.cc
          tracer_threads.cc
  LIBRARIES ff_platform)

flockfork_add_test(checkpoint
  SOURCES blocking_worker_test.cc memory_layout_test.cc page_map_test.cc platform_test.cc
          range_set_test.cc snapshot_test.cc source_file_test.cc
  LIBRARIES ff_checkpoint)
if(FLOCKFORK_BUILD_TESTS)
  # A sanitizer's shadow memory would exceed the limits of a forkable process.
  add_executable(checkpoint_test_guest test_guest.cc)
  target_compile_options(checkpoint_test_guest PRIVATE -fno-sanitize=all)
  target_link_options(checkpoint_test_guest PRIVATE -fno-sanitize=all)
  target_link_libraries(checkpoint_test_guest PRIVATE ff_guest_agent Threads::Threads)
  set_target_properties(checkpoint_test_guest PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(checkpoint_test checkpoint_test_guest)
  target_compile_definitions(checkpoint_test PRIVATE
    TEST_GUEST_PATH="$<TARGET_FILE:checkpoint_test_guest>")
endif()
