find_package(tomlplusplus REQUIRED)

flockfork_add_library(config
  SOURCES daemon_config.cc table_reader.cc
  LIBRARIES ff_base tomlplusplus::tomlplusplus)
