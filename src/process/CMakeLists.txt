flockfork_list_sources(sources test_sources)

flockfork_add_library(process
  SOURCES ${sources} LIBRARIES ff_descriptor_proto ff_memory ff_system OpenSSL::Crypto)
flockfork_add_test(process SOURCES ${test_sources} LIBRARIES ff_process)
