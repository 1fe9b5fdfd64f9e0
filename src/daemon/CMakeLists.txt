flockfork_add_library(guest_connection SOURCES guest_connection.cc LIBRARIES ff_guest_error ff_slurm)
flockfork_add_test(guest_connection SOURCES guest_connection_test.cc LIBRARIES ff_guest_connection)
flockfork_add_fuzzer(guest_connection
  SOURCES guest_connection_fuzzer.cc LIBRARIES ff_guest_connection)

flockfork_add_library(pager_setup
  SOURCES pager_setup.cc LIBRARIES ff_config ff_metrics ff_paging ff_results)
flockfork_add_test(pager_setup SOURCES pager_setup_test.cc LIBRARIES ff_pager_setup)

flockfork_list_sources(sources test_sources EXCLUDE guest_connection.cc pager_setup.cc)
add_executable(flockforkd main.cc ${sources})
if(NOT FLOCKFORK_SANITIZE_THREADS)
  add_dependencies(flockforkd flockfork-worker)
endif()
target_link_libraries(flockforkd PRIVATE ff_admin ff_cluster ff_etcd_https ff_guest_connection
  ff_job_service ff_pager_setup ff_tasks)
target_compile_definitions(flockforkd PRIVATE FLOCKFORK_VERSION="${PROJECT_VERSION}")
add_dependencies(flockforkd flockfork-file-reader)
flockfork_install_target(flockforkd)
