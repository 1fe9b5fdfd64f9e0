find_package(nlohmann_json REQUIRED)

flockfork_add_library(bench_guest
  SOURCES process_memory.cc
  LIBRARIES ff_align flockfork nlohmann_json::nlohmann_json)

add_executable(fork_guest align_workload.cc fork_guest.cc scan_workload.cc)
add_executable(transfer_guest transfer_guest.cc)
target_link_libraries(fork_guest PRIVATE ff_bench_guest)
target_link_libraries(transfer_guest PRIVATE ff_bench_guest)

add_executable(load_guest load_guest.cc)
target_link_libraries(load_guest PRIVATE ff_bench_guest)

add_executable(latency_guest latency_guest.cc)
target_link_libraries(latency_guest PRIVATE ff_bench_guest)

add_executable(process_start_guest process_start_guest.cc)
target_link_libraries(process_start_guest PRIVATE ff_bench_guest)
