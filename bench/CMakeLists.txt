add_subdirectory(capture)
add_subdirectory(guests)

add_executable(simulate_qualities simulate_qualities.cc)

# What scripts/demo.sh needs, without the tests.
add_custom_target(demo_programs)
add_dependencies(demo_programs align fork_guest generate_genome installed_programs)
