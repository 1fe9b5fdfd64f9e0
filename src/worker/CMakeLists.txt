flockfork_list_sources(sources test_sources)
flockfork_add_library(worker SOURCES ${sources}
  LIBRARIES ff_alignments ff_framing ff_guest_calls ff_job_output ff_process ff_storage)
flockfork_add_test(worker SOURCES ${test_sources} LIBRARIES ff_worker)

add_executable(flockfork-worker main.cc)
target_link_libraries(flockfork-worker PRIVATE ff_worker)
add_dependencies(flockfork-worker flockfork-encode)
flockfork_install_target(flockfork-worker)
