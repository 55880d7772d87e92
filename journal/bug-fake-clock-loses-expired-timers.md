# Nodes with a fake clock lost their timers

Found by a model running CI. The bug was in the tests' fake clock.

- **How it showed.** In `test_version_order.py`, the nodes whose wall clock was behind completed no TLS handshake, and the cluster never became healthy.
- **Cause.** Asio arms its timerfd for an expired timer with the absolute monotonic time 1 ns. libfaketime subtracts its offset from that time, even with `FAKETIME_DONT_FAKE_MONOTONIC=1`.
  In a C program without Asio, such a timer did not fire with an offset of -3 days, and `timerfd_settime` failed with +3 days. Any timer could have hit this in a race; `HandshakeQueue` arms an expired timer for every first handshake.
  A real wall clock has no effect on a monotonic timer.
- **Fix.** `harness/faketime.py` preloads a function that passes this one value to the kernel. The offsets, workload and assertions are unchanged, and every other call still reaches libfaketime.
- **Not chosen.** Posting a due run of handshakes would have removed the frequent trigger, and left the race of the other timers.
- **Test.** `test_client_alternates_between_gateways_with_wrong_clocks` passed in three of three runs.
