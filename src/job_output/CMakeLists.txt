flockfork_list_sources(sources test_sources)
flockfork_add_library(job_output
  SOURCES ${sources} LIBRARIES ff_job_files ff_map_output_proto PkgConfig::isal PkgConfig::zstd)
flockfork_add_test(job_output SOURCES ${test_sources} LIBRARIES ff_alignments ff_job_output)
