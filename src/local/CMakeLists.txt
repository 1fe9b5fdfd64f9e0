flockfork_add_library(local
  SOURCES daemon_startup.cc faults.cc host_directories.cc network.cc network_namespace.cc
          node_processes.cc
          packet_steering.cc pool_layout.cc pool_lifecycle.cc running_pool.cc supervisor.cc
  LIBRARIES ff_certificates ff_etcd_cluster ff_process ff_system)
