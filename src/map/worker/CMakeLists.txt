flockfork_list_sources(worker_sources worker_test_sources)
flockfork_add_library(map_worker SOURCES ${worker_sources} LIBRARIES ff_map_common flockfork)
flockfork_add_test(map_worker SOURCES ${worker_test_sources} LIBRARIES ff_map_worker)
