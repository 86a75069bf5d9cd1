/* Preloaded into a process, it adds the seconds in the file $CLOCK_OFFSET, a native int64, to the wall clock.
 * A real step also moves the times at which the kernel says that datagrams arrived, so this does too. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>

static __typeof__(clock_gettime) *real_clock_gettime;
static __typeof__(recvmmsg) *real_recvmmsg;
static const volatile int64_t *offset;

__attribute__((constructor)) static void start(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    real_recvmmsg = dlsym(RTLD_NEXT, "recvmmsg");
    offset = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!real_clock_gettime) start();
    int result = real_clock_gettime(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *offset;
    return result;
}

int recvmmsg(int socket, struct mmsghdr *messages, unsigned room, int flags, struct timespec *timeout) {
    int count = real_recvmmsg(socket, messages, room, flags, timeout);
    for (int n = 0; n < count; n++) {
        struct msghdr *message = &messages[n].msg_hdr;
        for (struct cmsghdr *part = CMSG_FIRSTHDR(message); part; part = CMSG_NXTHDR(message, part))
            if (part->cmsg_level == SOL_SOCKET && part->cmsg_type == SCM_TIMESTAMPNS)
                ((struct timespec *)CMSG_DATA(part))->tv_sec += *offset;
    }
    return count;
}
