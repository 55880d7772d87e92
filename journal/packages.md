# One tree for both packages

**Problem.** Hosts may have no package access, and Debian's `etcd-server` starts a system service on
installation that a controller does not use.

A `.deb` that depends on Debian's libraries and etcd would get their security updates, but it needs
package access and starts that service. So the `.deb` holds the same tree as the archive, 15 MB
compressed, and depends only on glibc and `passwd`. The cost is a rebuild for each OpenSSL or etcd fix.

The tree is assembled from `ldd` and `patchelf`, not from CMake's `install(RUNTIME_DEPENDENCIES)`,
so that the packaged program is the tested one and is not linked again. It needs `DT_RPATH`, because
`DT_RUNPATH` does not apply to a library's own dependencies. A system test reads `/proc/PID/maps` of
every process of a packaged cluster, and fails on code from outside the tree and glibc.

**Checks.** The archive and the `.deb` each ran a secured cluster, `bench` and `verify` in a `debootstrap
--variant=minbase` root. The unit ran six nodes under systemd in QEMU: start, reload, restart after `SIGKILL`, and
removal. Software emulation was too slow for gates 1 and 2. `ExecReload` named `/bin/kill`, which belongs to
`procps` and is absent from such a root, so it now uses the shell's.
