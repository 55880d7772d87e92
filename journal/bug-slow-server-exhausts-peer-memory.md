# One very slow server makes a healthy server's memory grow without bound

A model testing disk faults found it.

- **How it showed.** With a peer that ran 10 ms in every 400, a server grew from 150 MB to 1,314 MB in 150 s.
- **Cause.** Each request renewed the lease on the reader's old state, and so on every later version.
- **Fix.** A reader whose lag has grown by 3 s since its best is refused, and copies a snapshot. Any lease, a snapshot's too, ends once the retained versions exceed the spare memory
  that exports have: a quarter of the partition, and at least 1 GiB. A limit on the lag itself would stop every reader of a large snapshot, which starts minutes behind.
- **Tests.** Two cases of `tests/state/slow_reader_test.cc` failed before the fix; the third checks that a reader that gains ground is served.
- **The script** passes, with 155 to 344 MB in 150 s. That had not levelled yet: the source retains versions during each of the slow server's snapshots, and only the spare memory bounds that.
- **Cost.** A server whose copy takes so long that the changes exceed the spare memory starts again, and rejoins only under a lighter load.
