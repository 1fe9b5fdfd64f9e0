flockfork_list_sources(sources test_sources)
flockfork_add_library(images SOURCES ${sources} LIBRARIES ff_client ff_parents_proto ff_results)
