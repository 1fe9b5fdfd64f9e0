#pragma once

// glibc's clone(2) under the name that no sanitizer intercepts. They would treat it as fork(2).
// NOLINTNEXTLINE(*-reserved-identifier,*-identifier-naming,cert-dcl*)
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);
