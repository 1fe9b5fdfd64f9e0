flockfork_list_sources(sources test_sources)
flockfork_add_library(job_service SOURCES ${sources}
  LIBRARIES ff_client ff_cluster ff_images ff_job_files ff_job_hosts_proto ff_maintenance)
flockfork_add_test(job_service SOURCES ${test_sources} LIBRARIES ff_job_service ff_store_testing)
