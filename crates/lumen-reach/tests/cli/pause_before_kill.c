// For LD_PRELOAD. It pauses `machine restart` just before that asks the supervisor to replace
// server-1, which it does after the last renewal of its lease.

#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static void pause_before_request(const void *buffer, size_t length) {
    static const char request[] = "{\"Replace\":{\"nodes\":[{\"role\":\"server\"";
    if (memmem(buffer, length, request, strlen(request))) {
        raise(SIGSTOP);
    }
}

ssize_t send(int descriptor, const void *buffer, size_t length, int flags) {
    pause_before_request(buffer, length);
    return sendto(descriptor, buffer, length, flags, NULL, 0);
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
    pause_before_request(buffer, length);
    return syscall(SYS_write, descriptor, buffer, length);
}
