# Nodes stayed in another epoch if they reported it after the election

Found by a model testing [the earlier fix](bug-kept-commits-leave-nodes-in-later-epoch.md).

- **How it showed.** Servers and gateways were paused while the controllers' newest directories returned. Afterward every batch got 504.
- **Cause.** A later epoch was noticed only in a commit or an election, and an ignored coordinator makes neither. An equal epoch with another coordinator was never noticed.
- **Fix.** A coordinator gives up its role once a node reports a later epoch. A gateway that learns of two coordinators for one epoch reports the next one.
- **Test.** Each case of `ForeignEpochTest` fails without its half of the fix.
- **Cost.** One more election in those cases.
