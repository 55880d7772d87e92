# Servers that copied a state at the same time delayed their source's scores

Found by a model reading the code, after [13% of the scores were late](many-machines.md#faults-on-400-servers-with-fbbaf70) while half of the servers rejoined.

- **How it showed.** In the simulation, seven servers with empty disks copied from the last member of their group. Its slowest score took 18 ms instead of 1.4.
- **Cause.** A source answered each request for a chunk at once, outside its slices. Each reader has two requests outstanding, so a score waited for up to two chunks of every reader, in the event loop or in the network stack.
- **Fix.** With several readers, a source queues the requests and answers one in each iteration. If it has computed a pass in the last second, `ChunkPacer` then waits twice as long as that chunk took to encode and send.
  A single reader is served as before, so the copy of one large partition is no slower.
- **Test.** `StateTransferTest.ScoresDoNotWaitBehindTheChunksOfSeveralReaders`: 3.4 to 5.7 ms in eight seeds. With the queue but no delay, four seeds had 11 to 12 ms.
- **Cost.** A busy source spends at most a third of its time on several readers. The seven simulated copies ended 0.16 s later.
- **What real processes showed.** Nothing, on loopback: seven copies of 15 MB took 0.3 s at most, a chunk took 0.25 ms, and no score was late before or after. The simulation charges 3 ms for a chunk.
