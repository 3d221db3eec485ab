// For LD_PRELOAD. It pauses `machine restart` when that first links the executable of server-1,
// which it does between a renewal of its lease and the kill.

#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>

int symlink(const char *target, const char *path) {
    static int link_count;
    if (strstr(path, "server-1.executable") && link_count++ == 0) {
        raise(SIGSTOP);
    }
    return symlinkat(target, AT_FDCWD, path);
}
