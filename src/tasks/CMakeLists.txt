flockfork_list_sources(library_sources test_sources)
flockfork_add_library(tasks SOURCES ${library_sources} LIBRARIES ff_admin ff_cluster)
flockfork_add_test(tasks SOURCES ${test_sources} LIBRARIES ff_results_testing ff_tasks)
