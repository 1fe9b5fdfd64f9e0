flockfork_list_sources(sources test_sources)
flockfork_add_library(memory SOURCES ${sources} LIBRARIES ff_base)
flockfork_add_test(memory SOURCES ${test_sources} LIBRARIES ff_memory)
