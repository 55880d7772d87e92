# The duration of CI

## Problem

`.ci/run` took 33 minutes on 32 idle cores, and ran its stages in turn. The system tests used about five of those cores.

## What helped

Single measurements, most of them on a busy machine.

| Change | Before | After |
|---|---|---|
| Precompiled library headers | Parsing took 5.9 of a typical file's 7.8 s | Not timed alone |
| clang-tidy 22 for 19, on a source file and a test | 14.8 and 22.4 s | 4.8 and 6.4 s |
| The three tests that need all cores run last, instead of taking a lock that idled every worker for up to 150 s | 883 s, busy | 513 + 199 s, idle |
| 64 simulation shards for 16 | 207 s | 133 s |
| The same under AddressSanitizer | Over 620 s | 482 s |
| Lint and the instrumented builds use the idle time of half of the cores during the tests | In turn | They end a minute after the tests |

The whole run then took 25.7 minutes, with the release build in the compiler cache. The goal was 20.

## Rejected, and wrong guesses

- More pytest workers. With under four cores for each, the fault tests choose their light workload, which would ease them.
- We expected 64 shards to halve the AddressSanitizer stage. Single cases take over 200 s there, and start late.
- A process at idle priority still competes as an equal with other sessions, unless its own scheduling group is lowered too.
- With a precompiled header, g++ 12 reports a false `-Warray-bounds` for `std::string(n, c) + "text"`. `append` avoids it.

## What remains

Starting the longest shards and fault cases first should save several minutes. Expected failures that search seeds take minutes whenever
a change of the protocol moves their first seed.
