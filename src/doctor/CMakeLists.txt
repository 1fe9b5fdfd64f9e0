flockfork_add_library(doctor
  SOURCES deployment_checks.cc limit_checks.cc machine_checks.cc
  LIBRARIES ff_etcd_cluster ff_etcd_https ff_local ff_memory ff_slurm)
flockfork_add_test(doctor SOURCES deployment_checks_test.cc LIBRARIES ff_doctor)
