find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

flockfork_list_sources(sources test_sources)

flockfork_add_library(cli
  SOURCES ${sources}
  LIBRARIES
    CLI11::CLI11
    absl::time
    ff_admin_client
    ff_doctor
    ff_local
    ff_map
    ff_platform
    nlohmann_json::nlohmann_json)
flockfork_add_test(cli SOURCES ${test_sources} LIBRARIES ff_cli)

# The target name flockfork belongs to the library.
add_executable(flockfork_cli main.cc)
set_target_properties(flockfork_cli PROPERTIES OUTPUT_NAME flockfork)
target_compile_definitions(flockfork_cli PRIVATE FLOCKFORK_VERSION="${PROJECT_VERSION}")
target_link_libraries(flockfork_cli PRIVATE ff_cli)
install(TARGETS flockfork_cli RUNTIME DESTINATION bin)
add_dependencies(flockfork_cli flockfork_huge_pages flockfork_map)
