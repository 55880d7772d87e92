# A crash just after a rollback above the memory limit

A model saw scores refused for 5 s when a server crashed just after such a rollback. In simulation, one member of the new view was killed 0, 0.2 or 1 s after the commit, for 0.1 or 30 s.

- With three or four replicas, none of 144 runs refused a score.
- With two, scores were refused in 29 of 72 runs. In the one that was traced, the other replica had not yet copied the new state.
  The coordinator waited 4.2 s for the only server that had it, which might have been paused, and then recovered from the checkpoint.

That group has no healthy server, so no promise is broken. [The manual](../docs/rollback.md#rollback) now says so.
