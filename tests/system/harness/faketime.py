"""Builds the LD_PRELOAD value for processes with a fake clock."""

import subprocess
from pathlib import Path

FAKETIME_LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)

# Asio arms an expired timer with the absolute monotonic time 1 ns. libfaketime subtracts its offset
# from that time, even with FAKETIME_DONT_FAKE_MONOTONIC, so the timer would not fire. This passes
# that one value to the kernel, and all others to libfaketime.
EXPIRED_TIMER_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

int timerfd_settime(int fd, int flags, const struct itimerspec* value, struct itimerspec* old) {
  if (flags == TFD_TIMER_ABSTIME && value->it_value.tv_sec == 0 && value->it_value.tv_nsec == 1) {
    return syscall(SYS_timerfd_settime, fd, flags, value, old);
  }
  __typeof__(timerfd_settime)* next_function = dlsym(RTLD_NEXT, "timerfd_settime");
  return next_function(fd, flags, value, old);
}
"""


def build_faketime_preload(output_directory: Path) -> str:
    """Returns libfaketime's path, after that of a library which corrects its expired timers."""
    assert FAKETIME_LIBRARY, "needs the libfaketime package"
    library_path = output_directory / "expired_timer.so"
    command = ["gcc", "-shared", "-fPIC", "-o", str(library_path), "-x", "c", "-"]
    subprocess.run(command, input=EXPIRED_TIMER_SOURCE, text=True, check=True)
    return f"{library_path}:{FAKETIME_LIBRARY}"
