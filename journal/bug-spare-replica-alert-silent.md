# `NeurocutNoSpareReplica` stayed silent if any partition had one server

Found by a model testing against outside specifications.

**How it showed.** With groups of 1 and 2 servers, pausing one of the two fired nothing.

**Cause.** The rule compared two minima that came from different groups.

**Fix.** It compares each partition's own two series.

**Test.** `alerts_test.yml` now has such groups.

**Cost.** None.
