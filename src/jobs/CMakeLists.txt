flockfork_list_sources(sources test_sources)
flockfork_add_library(jobs SOURCES ${sources} LIBRARIES ff_base)
flockfork_add_test(jobs SOURCES ${test_sources} LIBRARIES ff_jobs)
