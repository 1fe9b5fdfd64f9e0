#include "rpc/grpc_runtime.h"

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <grpcpp/grpcpp.h>

namespace flockfork {
namespace {

TEST(GrpcRuntimeTest, EachRedefinitionReplacesAFunctionOfThePinnedRelease) {
  ConfigureGrpcRuntime();
  EXPECT_THAT(grpc::Version(), testing::StartsWith("1.51."));
  for (const char* name :
       {"gpr_cpu_num_cores", "gpr_cpu_current_cpu", "_Z27grpc_set_socket_low_latencyii"}) {
    const void* original = dlsym(RTLD_NEXT, name);
    EXPECT_NE(original, nullptr) << name;
    EXPECT_NE(dlsym(RTLD_DEFAULT, name), original) << name;
  }
}

}  // namespace
}  // namespace flockfork
