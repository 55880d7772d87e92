# Network directories

## Problem

Connections arrive in any order and may exceed memory. Servers must read only their own, and other nodes none.

## Choices

- **Sorted runs are the parts.** The writer sorts 96 MiB at a time and writes each run as a part. Readers merge a
  range of sources from all parts, through an index of every 256th source. There is no merge pass, and no second copy.
- **A server's slice is a part too.** A format of its own could take about 8 bytes for each connection instead of 12, but
  needs its own reader, checks and version. This way a cluster's copy is an ordinary network directory.
- **The checksum is the digest.** A part's sum of parameter hashes and its sort order fix its content. The sums add up to
  the model's digest and give a fingerprint that does not depend on the parts, so `verify` accepts the user's
  original for a cluster that runs on a partitioned copy.
- **`pread`, not `mmap`.** A truncated or failing file is then an error with a name, and not SIGBUS.
- **Input ids are neuron ids.** A translation table would have to reach every gateway, client and export. Padding the
  input layer needs none, and makes 0-based and 1-based files the same case. The cost: very sparse input ids must
  be renumbered, and an index in the padding is accepted and has no effect.
- **A missing last line feed is an error.** `1,2,0.5` may be what remains of `1,2,0.53`, and nothing else shows it.
- **Layers by relaxation.** Kahn's algorithm needs random access to rows. Bellman-Ford needs only sequential passes,
  in alternating directions, and its predecessor links name a cycle.

## Import time grew faster than the network

With a hash map from the user's ids, CPU time for 1.5, 15.5 and 155 million connections was 0.33 s, 4.6 to 6.1 s and
54 s, at a load average above 100. Look-ups were 10%, 29% and 60% of the samples while parsing, although the map was
prefetched. An array in front of the map, for ids below 8 times the neuron count, gave 0.29 to 0.47 s, 2.9 to 4.0 s and 27 to 29 s, at a
load average of 65 to 99. Files with large, sparse ids still use the map alone.

## Silent misreads

A sweep of 126 respellings of three small files found only rejections. Reading the code found three imports that succeeded
with another network:

| Input | Result | Now |
|---|---|---|
| The header `target,source,value` | One unknown name made all three count by position, so every connection was reversed | Each name counts by itself |
| `w4x2.csv w2x1.csv` | Sorted by number, against the given order | Only numbers that count layers are sorted |
| A row that starts with `#N/A` | Skipped as a comment | An error |

## Destination lists

A part has only incoming connections, so a server cannot tell where its neurons' activations are needed, and imported
networks broadcast them. The masks come free with the pass that counts each part's connections. They are in files of their
own, because a further tensor would change the public format of a part. A wrong mask would drop activations silently, so
the checksum covers every part's digest too.

## The Graph Challenge gap

The 1,200 rows visit 98 million connections, and the 8 servers send 52 MB. Shares of the servers' samples in `perf`, on 3 cores:

| Requests | Kernel | Activation coding | Operating system | Allocation and copies | Other |
|---|---|---|---|---|---|
| One of 1,200 rows | 54% | 15% | 14% | 11% | 6% |
| 24 of 50 rows | 24% | 6% | 45% | 12% | 13% |

The gateway, with all request parsing, takes 0.01 to 0.07 s of CPU, or about 1%. Small requests pay for 119 exchanges in
each pass. One partition needed twice the CPU time of GraphBLAS, and eight about three times that of one.
[kernel-long-rows.md](kernel-long-rows.md#the-graph-challenge) continues from here.
