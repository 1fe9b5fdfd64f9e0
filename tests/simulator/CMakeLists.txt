flockfork_add_library(simulator
  SOURCES cpu_scheduler.cc link_change.cc liveness.cc network.cc scenario.cc simulation.cc
          tcp_flow.cc
  LIBRARIES ff_transport)

add_executable(page_simulator main.cc)
target_link_libraries(page_simulator PRIVATE ff_simulator)
add_executable(liveness_simulator liveness_main.cc)
target_link_libraries(liveness_simulator PRIVATE ff_simulator)

flockfork_add_test(simulator
  SOURCES distribution_test.cc failover_test.cc implosion_test.cc liveness_test.cc overload_test.cc
  LIBRARIES ff_simulator SHARD_COUNT 23)
flockfork_add_fuzzer(datagram SOURCES datagram_fuzzer.cc LIBRARIES ff_simulator)
