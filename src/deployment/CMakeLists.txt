find_package(nlohmann_json REQUIRED)

flockfork_add_library(deployment
  SOURCES certificates.cc etcd_member.cc host_config.cc
  LIBRARIES ff_config nlohmann_json::nlohmann_json OpenSSL::Crypto)
