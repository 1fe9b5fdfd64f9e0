# grpc_runtime.cc redefines internal functions of this release. The soname of libgrpc++ has the minor
# version, so the programs cannot load another one either.
if(NOT grpc_VERSION MATCHES "^1[.]51[.]")
  message(FATAL_ERROR "gRPC has version '${grpc_VERSION}', but grpc_runtime.cc needs 1.51")
endif()

flockfork_add_library(rpc
  SOURCES channel_pool.cc control_port.cc grpc_runtime.cc tls_connection.cc tls_files.cc
  LIBRARIES absl::synchronization ff_base ff_records_proto OpenSSL::SSL PkgConfig::grpc)
flockfork_add_test(rpc SOURCES channel_pool_test.cc grpc_runtime_test.cc LIBRARIES ff_rpc)
