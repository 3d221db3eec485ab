// For LD_PRELOAD. It holds a supervisor just before that kills server-1, for as long as the file
// $KILL_MARKER exists, which it creates.

#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int kill(pid_t pid, int signal_number) {
    char path[64], arguments[4096];
    snprintf(path, sizeof path, "/proc/%d/cmdline", pid);
    int descriptor = open(path, O_RDONLY);
    ssize_t length = read(descriptor, arguments, sizeof arguments);
    close(descriptor);
    static int has_waited;
    if (signal_number == SIGKILL && length > 0 && memmem(arguments, length, "server-1", 8) && !has_waited) {
        has_waited = 1;
        close(open(getenv("KILL_MARKER"), O_CREAT | O_WRONLY, 0600));
        while (access(getenv("KILL_MARKER"), F_OK) == 0) {
            usleep(10000);
        }
    }
    return syscall(SYS_kill, pid, signal_number);
}
