flockfork_list_sources(sources test_sources)
flockfork_add_library(job_files SOURCES ${sources} LIBRARIES ff_framing ff_job_files_proto)
flockfork_add_test(job_files SOURCES ${test_sources} LIBRARIES ff_job_files)
