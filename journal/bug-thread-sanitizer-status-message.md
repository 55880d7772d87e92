# ThreadSanitizer reported a race on the message of a status

Found by a model testing the commands under ThreadSanitizer, in CI.

- **How it showed.** `ScoreSizeTest.RequestsThatKeepFailingAreSplit` failed in 61 of 900 runs, 24 at a time on 12 cores:
  one thread read an error's message, and another then freed it.
- **Cause.** A false report. The threads held two copies of an `absl::Status`, which share a reference-counted message. The atomic
  decrement that orders the two accesses is in the system's Abseil library, which is not instrumented.
- **Fix.** `scripts/thread-sanitizer-suppressions.txt` names the function that frees the message. No test changed. The test then passed
  in 1,800 of 1,800 runs, of which 84 used the suppression.
- **Cost.** A view that outlives its status is now found only by AddressSanitizer.
- **Failed attempt.** Naming only the library's function left 38 failures in 900 runs, because its last deallocation is a tail call.
