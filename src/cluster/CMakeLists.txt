# Separate, so that a fuzzer links it without gRPC.
flockfork_add_library(guest_error
  SOURCES guest_error.cc launch/fork_request.cc
  LIBRARIES absl::cord ff_base ff_records_proto ff_slurm)

file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
list(FILTER library_sources EXCLUDE REGEX "_test\\.cc$|/testing/")
list(REMOVE_ITEM library_sources guest_error.cc launch/fork_request.cc)
flockfork_add_library(cluster
  SOURCES ${library_sources}
  LIBRARIES ff_checkpoint ff_config ff_control_proto ff_file_service_proto ff_files
            ff_guest_error ff_job_file_service_proto ff_job_files ff_map_task_proto ff_metrics ff_paging
            ff_restore ff_results ff_rpc ff_slurm ff_store PkgConfig::archive)
flockfork_add_test(cluster
  SOURCES ${test_sources} LIBRARIES ff_cluster ff_paging_testing ff_store_testing SHARD_COUNT 2)
if(FLOCKFORK_BUILD_TESTS)
  flockfork_add_agent_guest(cluster host/testing/echo_guest.cc)
endif()
