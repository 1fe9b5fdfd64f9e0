add_executable(capture_benchmark capture_benchmark.cc direct_pager.cc)
target_link_libraries(capture_benchmark PRIVATE ff_checkpoint ff_restore)

add_executable(capture_guest capture_guest.c)
target_link_libraries(capture_guest PRIVATE flockfork Threads::Threads)

set_target_properties(capture_benchmark capture_guest PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
