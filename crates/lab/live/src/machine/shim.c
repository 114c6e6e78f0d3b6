// The player's computer, as far as a peer can tell: loaded into each `driftmoor` process with LD_PRELOAD.
//
// It stands between the peer and the C library, so the peer has no test code and the lab needs no root. It slows
// syncs, fails writes, skews clocks, rations the processor, and notes what has been written but not yet synced. The lab turns its dials
// through a shared file, which `dials.rs` lays out in the same way.

#define _GNU_SOURCE
#undef _FILE_OFFSET_BITS
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define MILLION 1000000LL
#define SYNC_BUCKETS 96
#define UNSYNCED_FILES 96
// Peers yield to the lab's own threads, whose lateness would be an error of measurement. `load.rs` has the same number.
#define HEADROOM 10

// As in the simulator's `processor.rs`.
#define SAVED_UP (200 * MILLION)
#define BETWEEN_TURNS (50 * MILLION)
// Reading the processor time costs a system call.
#define CHARGE_EVERY MILLION

typedef _Atomic int64_t dial;

struct unsynced {
    dial inode; // zero if this place is free
    dial size;  // the file's length before these writes
    dial from, to;
};

struct dials {
    dial loaded, sync_ns, disk_full;
    dial core_ppm;   // millionths of a core, or zero for all that it wants
    dial clock_turn; // odd while the lab changes the next four
    dial since_ns, gained_ns, gain_ppm, offset_ns;
    dial syncs_over_floor, untracked;
    dial synced_ns; // all the time that syncs have taken, as the peer saw it
    dial real_syncs[SYNC_BUCKETS];
    struct unsynced unsynced[UNSYNCED_FILES];
};

static struct dials untouched;
static struct dials *dials = &untouched;
static const char *folder;
static pthread_mutex_t unsynced_lock = PTHREAD_MUTEX_INITIALIZER;

// The C library's own function of this name.
#define REAL(name) \
    ({ \
        static __typeof__(name) *_Atomic found; \
        if (!found) found = dlsym(RTLD_NEXT, #name); \
        found; \
    })

__attribute__((constructor)) static void begin(void) {
    const char *path = getenv("DRIFTMOOR_LAB_DIALS"), *lab = getenv("DRIFTMOOR_LAB_PID");
    if (!path || !lab) return;
    // However the lab ends, even before this line, no peer outlives it.
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != atoi(lab)) _exit(1);
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + HEADROOM);
    int fd = open(path, O_RDWR | O_CLOEXEC);
    void *shared = mmap(NULL, sizeof *dials, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (shared == MAP_FAILED) {
        perror(path);
        _exit(1);
    }
    close(fd);
    folder = getenv("DRIFTMOOR_LAB_FOLDER");
    dials = shared;
    dials->loaded = sizeof *dials;
    // The first peers share one input, which the lab closes when all of them are ready to begin.
    char nothing;
    while (read(STDIN_FILENO, &nothing, 1) < 0 && errno == EINTR) {}
}

// The network

// As in `net/plan.rs`.
#define PRIVATE 0x7f040000
#define PRIVATE_MASK 0xfffc0000

// A door and its visitors know each other by their private addresses, and may pass those on. All of loopback is one network, so
// others could then talk to them past the emulated lines.
int bind(int fd, const struct sockaddr *address, socklen_t len) {
    int type = 0;
    getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type});
    uint32_t own = address->sa_family == AF_INET ? ntohl(((const struct sockaddr_in *)address)->sin_addr.s_addr) : 0;
    struct sock_filter not_from_other_homes[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, SKF_NET_OFF + 12),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, own, 3, 0),
        BPF_STMT(BPF_ALU | BPF_AND | BPF_K, PRIVATE_MASK),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PRIVATE, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, 0),
        BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
    };
    struct sock_fprog filter = {sizeof not_from_other_homes / sizeof *not_from_other_homes, not_from_other_homes};
    int is_a_peers = type == SOCK_DGRAM && (own & PRIVATE_MASK) == PRIVATE;
    if (is_a_peers && setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) < 0) return -1;
    return REAL(bind)(fd, address, len);
}

// Clocks

static int64_t to_ns(const struct timespec *time) { return time->tv_sec * SECOND + time->tv_nsec; }

static struct timespec from_ns(int64_t ns) { return (struct timespec){ns / SECOND, ns % SECOND}; }

static int64_t true_now(clockid_t clock) {
    struct timespec now;
    REAL(clock_gettime)(clock, &now);
    return to_ns(&now);
}

// How far `clock` is ahead of the truth.
static int64_t skew(clockid_t clock) {
    for (;;) {
        int64_t turn = dials->clock_turn, ppm = dials->gain_ppm, ahead = dials->gained_ns;
        if (ppm) ahead += (__int128)(true_now(CLOCK_MONOTONIC) - dials->since_ns) * ppm / MILLION;
        if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) ahead += dials->offset_ns;
        if (turn % 2 == 0 && turn == dials->clock_turn) return ahead;
    }
}

// How long a wait of `span`, by the peer's clock, truly takes.
static int64_t true_span(int64_t span) {
    int64_t rate = MILLION + dials->gain_ppm;
    return span <= 0 ? span : ((__int128)span * MILLION + rate - 1) / rate;
}

// The true form of a timeout, kept in `room`. One of over a century stands for "never" and is left alone.
static const struct timespec *true_timeout(clockid_t clock, int absolute, const struct timespec *timeout,
                                           struct timespec *room) {
    if (!timeout || !dials->clock_turn || timeout->tv_sec > UINT_MAX) return timeout;
    int64_t now = absolute ? true_now(clock) : 0;
    int64_t left = to_ns(timeout) - (absolute ? now + skew(clock) : 0);
    *room = from_ns(now + true_span(left > 0 ? left : 0));
    return room;
}

static int true_ms(int ms) {
    int64_t span = true_span(ms);
    return span > INT_MAX ? INT_MAX : span;
}

// Holds a thread back while the whole process has used more than its share of a core. A peer reads the clock
// whenever it wakes, so that is where this is done.
static void await_turn(void) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static dial charged;
    static int64_t charged_at, spent_until, next_turn;
    int64_t ppm = dials->core_ppm;
    if (!ppm && !charged) return;
    pthread_mutex_lock(&lock);
    int64_t now = true_now(CLOCK_MONOTONIC);
    if (now >= next_turn && now >= charged_at + CHARGE_EVERY) {
        int64_t total = ppm ? true_now(CLOCK_PROCESS_CPUTIME_ID) : 0, used = charged && ppm ? total - charged : 0;
        charged = total, charged_at = now;
        if (spent_until < now - used) spent_until = now - used;
        if (used) spent_until += (__int128)used * MILLION / ppm;
        if (spent_until > now + SAVED_UP) next_turn = spent_until - SAVED_UP + BETWEEN_TURNS;
    }
    struct timespec turn = from_ns(next_turn);
    pthread_mutex_unlock(&lock);
    if (to_ns(&turn) > now)
        while (REAL(clock_nanosleep)(CLOCK_MONOTONIC, TIMER_ABSTIME, &turn, NULL) == EINTR) {}
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    await_turn();
    int failed = REAL(clock_gettime)(clock, time);
    int tells_time = clock >= 0 && clock != CLOCK_PROCESS_CPUTIME_ID && clock != CLOCK_THREAD_CPUTIME_ID;
    if (!failed && tells_time && dials->clock_turn) *time = from_ns(to_ns(time) + skew(clock));
    return failed;
}

int epoll_wait(int fd, struct epoll_event *events, int most, int ms) {
    return REAL(epoll_wait)(fd, events, most, true_ms(ms));
}

int poll(struct pollfd *fds, nfds_t count, int ms) { return REAL(poll)(fds, count, true_ms(ms)); }

int ppoll(struct pollfd *fds, nfds_t count, const struct timespec *timeout, const sigset_t *mask) {
    struct timespec room;
    return REAL(ppoll)(fds, count, true_timeout(CLOCK_MONOTONIC, 0, timeout, &room), mask);
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *timeout, struct timespec *left) {
    struct timespec room;
    return REAL(clock_nanosleep)(clock, flags, true_timeout(clock, flags & TIMER_ABSTIME, timeout, &room), left);
}

int nanosleep(const struct timespec *timeout, struct timespec *left) {
    struct timespec room;
    return REAL(nanosleep)(true_timeout(CLOCK_MONOTONIC, 0, timeout, &room), left);
}

int timerfd_settime(int fd, int flags, const struct itimerspec *setting, struct itimerspec *old) {
    struct timespec room;
    struct itimerspec true_setting = *setting;
    // Zero switches the timer off.
    if (to_ns(&setting->it_value))
        true_setting.it_value = *true_timeout(CLOCK_MONOTONIC, flags & TFD_TIMER_ABSTIME, &setting->it_value, &room);
    return REAL(timerfd_settime)(fd, flags, &true_setting, old);
}

// Rust's locks and channels wait through this.
long syscall(long number, ...) {
    long arg[6];
    va_list args;
    va_start(args, number);
    for (int i = 0; i < 6; i++) arg[i] = va_arg(args, long);
    va_end(args);
    struct timespec room;
    int command = arg[1] & FUTEX_CMD_MASK;
    if (number == SYS_futex && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET)) {
        clockid_t clock = arg[1] & FUTEX_CLOCK_REALTIME ? CLOCK_REALTIME : CLOCK_MONOTONIC;
        arg[3] = (long)true_timeout(clock, command == FUTEX_WAIT_BITSET, (struct timespec *)arg[3], &room);
    }
    return REAL(syscall)(number, arg[0], arg[1], arg[2], arg[3], arg[4], arg[5]);
}

// The disk

// Whether `fd` is the data folder or something in it.
static int on_disk(int fd, struct stat *file) {
    // A thread mostly writes the same few files again and again: the log, the mark and the counter.
    static __thread struct { dev_t device; ino_t inode; int inside; } known[64];
    if (!folder || fstat(fd, file) || !(S_ISREG(file->st_mode) || S_ISDIR(file->st_mode))) return 0;
    __auto_type last = &known[fd % 64];
    if (file->st_dev == last->device && file->st_ino == last->inode) return last->inside;
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    size_t len = strlen(folder);
    if (readlink(link, path, sizeof path - 1) < 0) return 0;
    last->device = file->st_dev;
    last->inode = file->st_ino;
    return last->inside = !strncmp(path, folder, len) && (!path[len] || path[len] == '/');
}

static struct unsynced *find_unsynced(int64_t inode) {
    for (int i = 0; i < UNSYNCED_FILES; i++)
        if (dials->unsynced[i].inode == inode) return &dials->unsynced[i];
    return NULL;
}

// How many of the first `bytes` the file has at `offset` already. No power cut can lose those.
static size_t unchanged(int fd, const char *bytes, size_t len, int64_t offset) {
    char old[4096];
    size_t same = 0;
    while (same < len) {
        ssize_t got = pread(fd, old, len - same < sizeof old ? len - same : sizeof old, offset + same);
        if (got <= 0) break;
        for (ssize_t i = 0; i < got; i++, same++)
            if (old[i] != bytes[same]) return same;
    }
    return same;
}

// Notes a write before it happens, or refuses it. A negative `offset` is the file's own position.
static int may_write(int fd, const void *bytes, size_t len, int64_t offset) {
    struct stat file;
    if (!len || !on_disk(fd, &file)) return 1;
    if (dials->disk_full) {
        errno = ENOSPC;
        return 0;
    }
    if (offset < 0) offset = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
    int64_t end = offset + len;
    if (bytes && offset < file.st_size) offset += unchanged(fd, bytes, len, offset);
    if (offset == end) return 1;
    pthread_mutex_lock(&unsynced_lock);
    struct unsynced *run = find_unsynced(file.st_ino);
    if (run) {
        if (offset < run->from) run->from = offset;
        if (end > run->to) run->to = end;
    } else if ((run = find_unsynced(0))) {
        run->size = file.st_size;
        run->from = offset;
        run->to = end;
        run->inode = file.st_ino;
    } else {
        dials->untracked++;
    }
    pthread_mutex_unlock(&unsynced_lock);
    return 1;
}

ssize_t write(int fd, const void *bytes, size_t len) {
    return may_write(fd, bytes, len, -1) ? REAL(write)(fd, bytes, len) : -1;
}

ssize_t pwrite64(int fd, const void *bytes, size_t len, off64_t offset) {
    return may_write(fd, bytes, len, offset) ? REAL(pwrite64)(fd, bytes, len, offset) : -1;
}

ssize_t pwrite(int fd, const void *bytes, size_t len, off_t offset) { return pwrite64(fd, bytes, len, offset); }

ssize_t writev(int fd, const struct iovec *parts, int count) {
    size_t len = 0;
    for (int i = 0; i < count; i++) len += parts[i].iov_len;
    return may_write(fd, NULL, len, -1) ? REAL(writev)(fd, parts, count) : -1;
}

// Four buckets for each doubling of the microseconds.
static int sync_bucket(int64_t ns) {
    uint64_t us = ns / 1000 + 4;
    int doublings = 61 - __builtin_clzll(us);
    int bucket = doublings * 4 + (us >> doublings & 3);
    return bucket < SYNC_BUCKETS ? bucket : SYNC_BUCKETS - 1;
}

// Really syncs, then waits out the rest of the emulated time. Only then do the bytes count as safe.
static int slow_sync(int fd, int (*sync)(int)) {
    struct stat file;
    if (!on_disk(fd, &file)) return sync(fd);
    struct unsynced *run = find_unsynced(file.st_ino);
    int64_t covered = run ? run->to : 0, began = true_now(CLOCK_MONOTONIC), floor = dials->sync_ns;
    if (sync(fd)) return -1;
    int64_t took = true_now(CLOCK_MONOTONIC) - began;
    dials->real_syncs[sync_bucket(took)]++;
    if (took > floor) dials->syncs_over_floor++;
    struct timespec until = from_ns(began + floor);
    while (REAL(clock_nanosleep)(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL) == EINTR) {}
    dials->synced_ns += took > floor ? took : floor;
    pthread_mutex_lock(&unsynced_lock);
    if (run && run->inode == (int64_t)file.st_ino) {
        if (run->to == covered) {
            run->inode = 0;
        } else {
            // Another thread wrote on meanwhile.
            run->size = file.st_size;
            run->from = covered;
        }
    }
    pthread_mutex_unlock(&unsynced_lock);
    return 0;
}

int fsync(int fd) { return slow_sync(fd, REAL(fsync)); }

int fdatasync(int fd) { return slow_sync(fd, REAL(fdatasync)); }
