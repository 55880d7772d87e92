# An overload that saturates a gateway's thread leaves no score on time

Found by a model running `bench/faults/overload_targets.py --cases poisson`. **It is open.**

- **How it showed.** With 4,096 connections without pipelining and one gateway thread, three times the passing load had 0% to 1% of its scores on time. Most still failed seconds later.
- **Cause.** The thread reads and answers at most about 50,000 requests a second, and was offered 51,000. The kernel takes 40% of its time, and a refusal needs the same read and write as a score.
  So the queue forms in the sockets and then in the clients, where no limit of the gateway shortens it. The later failures were the clients' backlog, which arrives at that same rate.
  It is no regression: 622ba7d2 fails too, and the same code passed twice with 34,500 requests a second, at 96% of a core. With four gateways it [passes](bursts.md#on-an-otherwise-idle-machine).
- **Test.** `test_overload_of_one_gateway_thread_meets_the_targets`, a manual expected failure. Its other case is gRPC on a timer, which probably has the same cause.

## What was tried

a018ede6 has both attempts behind switches, and the client. One measures how long a timer waits in the kernel's queue of ready events, and refuses up to three quarters of the scores before parsing them.
The other gives a local gateway with one thread a separate HTTP thread. On an idle machine, a client with one thread raised 20,000 scores a second for 3 s, with a model that is cheap for the servers. The variants alternated three times.

| Variant | At 45,000: thousands on time a second | At 60,000: the same | In the 3 s after 60,000: within 100 ms, % |
|---|---|---|---|
| Neither | 45, 45, 9 | 1.1, 0.7, 1.0 | 13, 0, 0 |
| The limit | 36, 8, 3 | 1.4, 0.7, 1.1 | 73, 42, 71 |
| The thread | 9, 1, 33 | 1.0, 0.9, 0.8 | 75, 63, 17 |
| Both | 45, 18, 14 | 1.3, 4.2, 2.0 | 87, 97, 88 |

Both together shorten the recovery, but put hardly a score on time, and the limit refuses loads that are served on time without it. The client may itself have been near its limit at 60,000.
The benchmark's own case then recovered in three of three runs, but had 1%, 40% and 1% on time. Neither change was kept.

To serve 80% of a passing load while refusing 220% of it, a refusal must cost about a tenth of a score if that load fills the thread. That needs fewer system calls for each request, as with `io_uring`, which was not tried.
