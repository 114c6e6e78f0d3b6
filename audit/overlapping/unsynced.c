// Preloaded into a peer, this keeps what each write to its log overwrote, until the log is synced. See power.py.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void undo_path(int fd, char *path) {
    struct stat file;
    fstat(fd, &file);
    snprintf(path, PATH_MAX, "%s/%lu", getenv("AUDIT_UNSYNCED"), (unsigned long)file.st_ino);
}

// A record is the offset, the length, and the old bytes. Those beyond the file's end are zeros.
ssize_t pwrite64(int fd, const void *bytes, size_t len, off64_t offset) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t end = readlink(link, path, sizeof path - 1);
    if (end >= 4 && !strcmp(path + end - 4, "/log")) {
        uint64_t *record = calloc(1, 16 + len);
        record[0] = offset, record[1] = len;
        undo_path(fd, path);
        int log = open(link, O_RDONLY), undo = open(path, O_WRONLY | O_CREAT | O_APPEND, 0600);
        int is_kept = pread(log, record + 2, len, offset) >= 0 && write(undo, record, 16 + len) == (ssize_t)(16 + len);
        close(log), close(undo), free(record);
        if (!is_kept) return errno = ENOSPC, -1;
    }
    return syscall(SYS_pwrite64, fd, bytes, len, offset);
}

int fdatasync(int fd) {
    char path[PATH_MAX];
    usleep(1000 * atoi(getenv("AUDIT_SYNC_MS")));
    if (syscall(SYS_fdatasync, fd)) return -1;
    undo_path(fd, path);
    unlink(path);
    return 0;
}
