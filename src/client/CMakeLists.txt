flockfork_list_sources(sources test_sources)
flockfork_add_library(client SOURCES ${sources} LIBRARIES ff_admin_proto ff_chunk_codec ff_framing
  ff_image_calls_proto ff_job_calls_proto)
