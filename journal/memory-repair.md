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
Its peers keep the replica's version under the lease of a state transfer, if they still hold that version when the first request arrives.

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
- A server that is about 3 s behind its peers: see below.
- The repaired server's next checkpoint file has the whole partition, since the error may have interrupted a file.

## What went wrong

A test expected the fallback to wait for any repair, and failed. That server had not been chosen to train, so it rightly held nothing back. The test now finds a trainer.

## A paused server

The design assumed that a corrupt server is current. Peers keep an old state only for `state_retention_duration`, 3 s, and the lease starts with the first request for lines, after the search for them.
A server that was paused for that long asks for a version that no peer holds. It logs `no peer has sent the lines of version N` and discards its replica. If it had trained, all servers replay the log.
With 200,000 neurons on four replicas, a 3 s pause and one flipped bit got scores refused in two of three trials, for 11 s and 22 s. No score was wrong. Without the pause, the repair took 0.2 s.

**Single bits.** A line's CRC-32C locates one flipped bit, so a server that gets no lines now corrects them itself, and the digests confirm that as before. It still asks its peers first:
a lost write can have the syndrome of a flipped bit in the write count, and only a peer's line repairs that. In the simulation, a flip in a value, a key or a write count during a pause of 5 s
now causes no replay and no refused score. Several bits in one line still do.

**Test.** The expected failure pauses a trainer for 5 s, and expects the replay and refused scores. All 20 seeds that were tried show both. With a pause of 1 s, the repair succeeds and no score is refused.
The first version of the test showed the replay but no refused score, since its log was only a few seconds long. It now trains for 30 s without a checkpoint.

**Several bits,** [built later](bug-multi-bit-error-on-a-paused-server.md). Repair at a version that the peers hold: apply the missing deltas from a peer's delta log to the intact lines, fetch the damaged lines at the resulting version, and compare all ranges with that version's digests.
Each delta's hash of the overwritten cells must still be checked, or a delta could erase the evidence of an error that the checksums miss. That hash also covers cells in damaged lines, whose old values are lost, so those need separate handling.
A longer retention only moves the limit, and costs undo memory on every server. Requesting the lease before the search would help large partitions, where the search itself may take seconds (not measured), but not after a pause.
