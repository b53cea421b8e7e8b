"""A store with span metrics follows a file for two hours, on clocks that a preloaded library runs `speed` times as fast.
With speed=1 it leaves them alone.
All plans are lost and rewound. Each span must still be counted once. In the control the store is 20 minutes old."""

import os
import subprocess
import time

from checker import Stream, read, show
from harness import ETG, SCRATCH, give_up, new_trace, option, span, until, verdict
from rig import CONTROL, STORE, counted, plans

SPEED, HOURS = option("speed", 60), 0.33 if CONTROL else 2
(SCRATCH / "fast.c").write_text(r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdarg.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
typedef struct timespec T;
static long nanos(const T *t) { return t->tv_sec * 1000000000L + t->tv_nsec; }
static T of(long n) { return (T){n / 1000000000L, n % 1000000000L}; }
#define REAL(name, type) static type (*real)(); if (!real) real = dlsym(RTLD_NEXT, name);
static long base(clockid_t c) { return c == 0 || c == 5 ? WALL : c == 1 || c == 4 || c == 6 || c == 7 ? MONO : 0; }
int clock_gettime(clockid_t c, T *t) {
    REAL("clock_gettime", int) int r = real(c, t);
    if (base(c)) *t = of(base(c) + (nanos(t) - base(c)) * SPEED);
    return r;
}
static T back(clockid_t c, const T *t) { return t->tv_sec > 4000000000L ? *t : of(base(c) + (nanos(t) - base(c)) / SPEED); }
int clock_nanosleep(clockid_t c, int f, const T *t, T *rest) {
    REAL("clock_nanosleep", int) T u = f ? back(c, t) : of(nanos(t) / SPEED); return real(c, f, &u, rest);
}
int nanosleep(const T *t, T *rest) { REAL("nanosleep", int) T u = of(nanos(t) / SPEED); return real(&u, rest); }
int epoll_wait(int fd, struct epoll_event *e, int n, int ms) {
    T u = of(ms * 1000000L / SPEED); return epoll_pwait2(fd, e, n, ms < 0 ? 0 : &u, 0);
}
long syscall(long n, ...) {
    REAL("syscall", long) long a[6]; T u; va_list v; va_start(v, n);
    for (int i = 0; i < 6; i++) a[i] = va_arg(v, long);
    if (n == SYS_futex && a[3] && (a[1] & 127) == 9) u = back(a[1] & 256 ? 0 : 1, (T *)a[3]), a[3] = (long)&u;
    return real(n, a[0], a[1], a[2], a[3], a[4], a[5]);
}""")
WALL, MONO = time.time_ns(), time.monotonic_ns()
subprocess.run(
    [
        "gcc",
        "-O2",
        "-shared",
        "-fPIC",
        f"-DSPEED={SPEED}",
        f"-DWALL={WALL}L",
        f"-DMONO={MONO}L",
        "-o",
        SCRATCH / "fast.so",
        SCRATCH / "fast.c",
    ],
    check=True,
)
stream, sent = Stream(), 0


def start():
    return stream.up("--reach-time", "6s", "--run-dir", "run", "--span-metrics")


STORE.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", STORE], check=True)  # in this script's own mount namespace
os.environ["LD_PRELOAD"] = str(SCRATCH / "fast.so")
cluster = start()
del os.environ["LD_PRELOAD"]
while (elapsed := (time.time_ns() - WALL) * SPEED / 1e9) < HOURS * 3600:
    stream.write(span(new_trace(), error=True, start=WALL / 1e9 + elapsed))
    sent += 1
    time.sleep(5 / SPEED)
until(lambda: counted()[0] == sent, 30) or give_up("not all is counted:", counted(), sent)
cluster.kill()
[it.unlink() for it in plans()]
show(ETG, "accept-gap", "--store", STORE, "--streams", stream.folder, "--yes")
(stream.folder / "a.log.done").touch()
start().process.wait(120)
verdict(
    counted()[0] != sent,
    f"{sent} spans were sent and counted, and after the rewind the total is {counted()[0]}, with {len(read(STORE)[0])} traces",
)
