# grpc_runtime.cc redefines internal functions of this release. The soname of libgrpc++ has the minor
# version, so the programs cannot load another one either.
pkg_check_modules(pinned_grpc REQUIRED grpc++>=1.51 grpc++<1.52)

flockfork_add_library(rpc
  SOURCES channel_pool.cc grpc_runtime.cc openssl_overrides.cc tls_files.cc
  LIBRARIES absl::synchronization ff_base ff_records_proto OpenSSL::SSL PkgConfig::grpc)
# Only shared libraries refer to the overrides, which does not make the linker include them.
target_link_options(ff_rpc INTERFACE LINKER:--undefined=SSL_CTX_new)
flockfork_add_test(rpc SOURCES grpc_runtime_test.cc LIBRARIES ff_rpc)
