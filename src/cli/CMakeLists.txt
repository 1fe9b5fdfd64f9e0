find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# The target name flockfork belongs to the library.
flockfork_list_sources(sources test_sources)
add_executable(flockfork_cli main.cc ${sources})
set_target_properties(flockfork_cli PROPERTIES OUTPUT_NAME flockfork)
set_source_files_properties(main.cc PROPERTIES
  COMPILE_DEFINITIONS FLOCKFORK_VERSION="${PROJECT_VERSION}")
target_link_libraries(flockfork_cli PRIVATE
  CLI11::CLI11 absl::time ff_client ff_doctor ff_local ff_map ff_process ff_report ff_slurm
  nlohmann_json::nlohmann_json)
if(NOT FLOCKFORK_SANITIZE_THREADS)  # Guests cannot load instrumented libraries.
  add_dependencies(flockfork_cli flockfork_huge_pages flockfork_map)
endif()
add_dependencies(flockfork_cli flockfork-store)
flockfork_install_target(flockfork_cli)
