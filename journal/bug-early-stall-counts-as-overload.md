# A stall at the start of a load counted as an overload

[overload.md](overload.md#limits) admitted it, and a model reviewing the journal showed it in simulation.

- **How it shows.** At 60% of the capacity, all servers stall for 100 ms, 5 ms after the load starts. In 4 of 8 seeds, 176 to 935 scores are refused as overloaded. The same stall after 10 to 80 ms does that in about 1 of 100 runs, and after 150 ms or 1.5 s it refused none.
- **Cause.** The gateway knows no capacity yet, so it cannot tell a stall from an overload.
- **Why it stayed open.** A sudden overload of an idle cluster must be refused within 0.1 s, and looks the same.
- **Failed attempts.** With the present rules, a stall 20 ms or more after the start rarely shows it, but one after 5 ms does in 4 of 10 seeds. Requiring the queue to have grown since the
  first late interval left 3 of 10, also with a bias-corrected average of the throughput. In a traced seed, the servers answered almost nothing for another 48 ms soon after the stall.
- **Fix.** The two differ once answers resume: the queue behind a stall shrinks ([queue-delay.md](queue-delay.md)).
- **Test.** `EarlyStallTest` in `tests/scoring/overload_test.cc`.
