# An exhausted log kept refusing scores and batches after checkpoints completed again

Found by a model testing [the limit of the log](bug-log-grows-while-domain-is-down.md), which caused it.

- **How it showed.** Another file took space on the controllers' disks while one of two domains was down. 60 s after the domain's return, batches still got 429, and most scores 503.
- **Cause.** A log file is removed once the fallback has passed the lifetime of its segments, 128 versions. An exhausted log committed one version for each checkpoint.
- **Fix.** It may have 512 versions after the fallback. So empty steps resume with the first new fallback, and stop again if no other follows.
- **Test.** `LongFaultsTest.ExhaustedLogIsTrimmedAFewCheckpointsAfterTheDomainReturns`. In the tester's script, training resumes 32 s after the return, at the default interval of 10 s.
- **Cost.** The space of 512 empty records.
- **Fixed later.** With 1.8 MB free, a model saw [no coordinator after a restart](bug-restart-needs-space-for-two-members.md) of every node.
