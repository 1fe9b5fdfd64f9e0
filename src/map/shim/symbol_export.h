#pragma once

// Gives a function the symbol `name` of libc, which it then replaces.
#define FF_EXPORT_AS(name) __asm__(name) __attribute__((visibility("default")))
#define FF_ALIAS_OF(name) __attribute__((alias(name)))
