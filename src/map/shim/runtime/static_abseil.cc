// Debian compiles Abseil's archives for executables. These definitions replace the two objects that
// a shared library cannot contain, sysinfo.cc.o and cordz_functions.cc.o, whose thread-local
// variables have the local-exec model.
#include <absl/base/internal/sysinfo.h>
#include <absl/strings/internal/cordz_functions.h>
#include <unistd.h>

#include <cstdio>

// NOLINTBEGIN(*-identifier-naming,*-reserved-identifier,cert-dcl*)
pid_t absl::base_internal::GetTID() { return gettid(); }

// Abseil uses these two only to tune its spin loops and to profile contention.
int absl::base_internal::NumCPUs() { return 1; }
double absl::base_internal::NominalCPUFrequency() { return 1.0; }

// No Cord is sampled.
ABSL_CONST_INIT thread_local int64_t absl::cord_internal::cordz_next_sample = 0;
bool absl::cord_internal::cordz_should_profile_slow() { return false; }

// The archives also expect a copy relocation for stderr. The linker's --wrap selects this copy.
extern "C" {
extern FILE* __real_stderr;
[[gnu::visibility("hidden")]] FILE* __wrap_stderr = __real_stderr;
}
// NOLINTEND(*-identifier-naming,*-reserved-identifier,cert-dcl*)
