/* Preloaded into a node: while the file AUDIT_SLOW_FLAG exists, each sync returns SLOW_US late.
   While AUDIT_HUNG_FLAG exists, none returns. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int slowly(long call, int file) {
    int result = syscall(call, file), error = errno;
    struct timespec left = {SLOW_US / 1000000, SLOW_US % 1000000 * 1000L};
    if (access(getenv("AUDIT_SLOW_FLAG"), F_OK) == 0) {
        while (nanosleep(&left, &left) != 0) {}
    }
    while (access(getenv("AUDIT_HUNG_FLAG"), F_OK) == 0) {
        usleep(20000);
    }
    errno = error;
    return result;
}

int fsync(int file) { return slowly(SYS_fsync, file); }

int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
