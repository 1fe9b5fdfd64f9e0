add_subdirectory(capture)
add_subdirectory(genome)
add_subdirectory(guests)
add_subdirectory(image)

add_executable(digest_records digest_records.cc)
target_link_libraries(digest_records PRIVATE ff_reads)
add_executable(cut_benchmark cut_benchmark.cc)
target_link_libraries(cut_benchmark PRIVATE ff_alignments)

# What scripts/demo.sh needs, without the tests.
add_custom_target(demo_programs)
add_dependencies(demo_programs fork_guest generate_genome installed_programs simulate_sample)
