flockfork_list_sources(sources test_sources)
flockfork_add_library(admin SOURCES ${sources} LIBRARIES ff_cluster ff_images ff_job_service ff_maintenance)
flockfork_add_test(admin SOURCES ${test_sources} LIBRARIES ff_admin ff_results_testing)
