find_package(tomlplusplus REQUIRED)

flockfork_add_library(config
  SOURCES daemon_config.cc table_reader.cc
  LIBRARIES ff_base tomlplusplus::tomlplusplus)
flockfork_add_test(config SOURCES daemon_config_test.cc LIBRARIES ff_config)
