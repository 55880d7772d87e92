# A pipeline of small and large scores was computed again and again

Found by a model testing the cluster under stress.

**How it showed.** 80 pipelined requests that alternated between 200 rows and one row caused 148 rescores, and 36 got 429.

**Cause.** A live request overtook the bulk request before it, so its version was too old when its turn came. The pipeline then
submitted all later requests again without cancelling them, and the next live request overtook again. An empty step was enough.

**Fix.**

- A request that is pipelined behind a costly one is bulk too, so both start in order. Other calls of a gRPC connection are not affected.
- A score names its state. If the last written score has the same state, the score takes that version instead of being computed again.
- Submitting scores again cancels their earlier submissions.

Holding small requests back in the pipeline was rejected: it allows only one large request in flight. Following every bulk request, and not
only costly ones, would keep a busy connection in the bulk class for ever.

**Tests.** `OnlyOtherPipelinesOvertakeALargeRequest` in `tests/scoring/overload_test.cc`; `CancelsSupersededScores` and
`ScoresAgainOnlyIfTheStateDiffers` in `tests/api/pipelining_test.cc`.

**Cost.** The small requests behind a large one yield to other connections' live scores. Their responses waited for the large one before, too.
