add_executable(simulate_qualities simulate_qualities.cc)

add_executable(simulate_sample simulate_sample.cc)
target_include_directories(simulate_sample PRIVATE ${PROJECT_SOURCE_DIR}/examples/align)
target_link_libraries(simulate_sample PRIVATE ff_base)

add_executable(digest_alignments digest_alignments.cc)
target_include_directories(digest_alignments SYSTEM PRIVATE ${HTSLIB_INCLUDE_DIRECTORY})
target_link_libraries(digest_alignments PRIVATE ${HTSLIB_LIBRARY})
