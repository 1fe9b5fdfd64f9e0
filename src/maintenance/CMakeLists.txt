flockfork_list_sources(sources test_sources)
flockfork_add_library(maintenance SOURCES ${sources} LIBRARIES ff_admin_proto ff_control_proto ff_results)
