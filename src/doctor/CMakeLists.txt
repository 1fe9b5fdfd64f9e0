flockfork_add_library(doctor SOURCES deployment_checks.cc machine_checks.cc LIBRARIES ff_local)
