flockfork_list_sources(sources test_sources)
flockfork_add_library(certificates SOURCES ${sources} LIBRARIES absl::time ff_config OpenSSL::SSL)
