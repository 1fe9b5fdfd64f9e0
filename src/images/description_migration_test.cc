#include "images/description_migration.h"

#include <gtest/gtest.h>

#include "process/mounts.h"
#include "proto/map.pb.h"

namespace flockfork {
namespace {

proto::ProgramDescription MigrateProgram(const proto::ProgramDescription& program) {
  proto::Descriptor descriptor;
  descriptor.add_mounts()->set_file_system_type("proc");
  descriptor.add_mounts()->set_machine_key(GetBootId() + "254:0 /");
  proto::ProgramDescription result;
  EXPECT_TRUE(result.ParseFromString(
      MigrateProgramDescription(program.SerializeAsString(), /*fork_time_ns=*/7, descriptor)));
  EXPECT_EQ(descriptor.lacks_open_file_lookups(), program.capture_time_ns() == 0);
  return result;
}

TEST(DescriptionMigrationTest, AddsTheTimeAndMachineOfTheCapture) {
  proto::ProgramDescription program;
  program.set_working_directory("/data");
  const proto::ProgramDescription result = MigrateProgram(program);
  EXPECT_EQ(result.capture_time_ns(), 7);
  EXPECT_EQ(result.capture_boot_id(), GetBootId());
  EXPECT_EQ(result.working_directory(), "/data");
}

TEST(DescriptionMigrationTest, KeepsARecordedCapture) {
  proto::ProgramDescription program;
  program.set_capture_time_ns(5);
  program.set_capture_boot_id("another machine");
  EXPECT_EQ(MigrateProgram(program).SerializeAsString(), program.SerializeAsString());
}

}  // namespace
}  // namespace flockfork
