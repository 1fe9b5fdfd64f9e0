flockfork_list_sources(sources test_sources)
flockfork_add_library(output
  SOURCES ${sources} LIBRARIES ff_chunk_codec ff_map_protocol ff_memory ff_system)
flockfork_add_test(output SOURCES ${test_sources} LIBRARIES ff_output)
