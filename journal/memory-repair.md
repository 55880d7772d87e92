# Repairing memory in place

## Problem

A server that found any memory error discarded its replica. If it had trained since its last scan, which takes 25 minutes at full size, every server returned to the fallback and replayed the log.
Scores were refused meanwhile. Yet passes verify each line that they read, so an error that a checksum exposes has reached no gradient. The replay was needed only because nothing showed that this was the *only* error.

## Options

| Option | Outcome |
|---|---|
| Skip the replay whenever a checksum made the discovery | Rejected. The same fault may have changed other lines with valid checksums, and discarding the memory destroys the evidence. |
| Copy the whole range of 4 million cells from a peer | Rejected for the same reason. It also lacks the keys, which state chunks omit. |
| Replace only the lines that fail their checksums, and then compare all ranges with their committed digests | **Chosen.** A match shows that every line which a pass could have accepted was right. |
| Correct a single bit from the CRC | Used for the indices, whose checksums depend on their addresses, so that a peer's bytes do not fit. The block's hash confirms the result. |
| Recompute suspect steps on surplus replicas | Not built. It remains the way to keep scoring after an error that the checksums miss. |

The replica closes during the repair, so the coordinator needs no new rule. Until the verdict, the server reports its old `scrubbed_state_version`, which holds back the fallback, exports and rollbacks.
Its peers keep the replica's version under the lease of a state transfer.

## Results

Three replicas of 96 million connections, with one thread each, took 625 scores and 1,000 rows a second for 100 s. Each server in turn had 500 random bits flipped through `/proc/PID/mem`. One run of each:

| | Before | After |
|---|---|---|
| Scores refused, of 62,400 | 19,864 | 0 |
| Longest gap between versions | 13.1 s | 0.16 s |
| Until the server was back | 10 to 13 s, with a replay | 0.7 to 0.8 s |

The repair reads the partition twice, with all threads. The simulations compare every score and digest with the reference; this run was not verified.

## Limits

- A group of one server, over 4,096 damaged lines, two errors in one 256 KiB block of the indices, or peers that send nothing for 3 s: the replica is discarded, as before.
- The repaired server's next checkpoint file has the whole partition, since the error may have interrupted a file.

## What went wrong

A test expected the fallback to wait for any repair, and failed. That server had not been chosen to train, so it rightly held nothing back. The test now finds a trainer.
