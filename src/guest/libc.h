// What the runtime needs of libc, by reserved names. A guest may define or wrap any function by its public
// one.
#pragma once

#include <csignal>
#include <cstdio>
#include <ctime>

namespace ccr::guest::libc {

int clock_gettime(clockid_t clock, timespec* time) noexcept asm("__clock_gettime");
int fflush(FILE* stream) asm("_IO_fflush");
unsigned long getauxval(unsigned long type) noexcept asm("__getauxval");
int memcmpeq(const void* first, const void* second, size_t size) noexcept asm("__memcmpeq");
int setvbuf(FILE* stream, char* buffer, int mode, size_t size) noexcept asm("_IO_setvbuf");
int sigaction(int signal, const struct ::sigaction* action, struct ::sigaction* former) noexcept
    asm("__sigaction");

}  // namespace ccr::guest::libc
