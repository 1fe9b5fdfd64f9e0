flockfork_list_sources(sources test_sources)
flockfork_add_library(system SOURCES ${sources} LIBRARIES ff_base)
flockfork_add_test(system SOURCES ${test_sources} LIBRARIES ff_system)
