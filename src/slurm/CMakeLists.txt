flockfork_add_library(slurm
  SOURCES allocation_monitor.cc host_list.cc job_query.cc LIBRARIES ff_base spdlog::spdlog)
flockfork_add_test(slurm SOURCES allocation_monitor_test.cc host_list_test.cc LIBRARIES ff_slurm)
