# A full scoring pass waited behind later ones for its last slice

Found by CI: `LargerTargetAllowsALongerQueue` failed after an unrelated change had shifted the simulation's timing.

**How it showed.** In an overload with a target of 200 ms, passes took about 110 ms, but a few took over 200 ms. The test failed for 3 of 20 seeds,
as [overload.md](overload.md) had recorded before.

**Cause.** A server moves a scoring request to the end of its queue after a turn of 12 slices, so that a costly one delays no other much. A full pass of
ordinary rows took 12 to 14 slices, mostly 13. It thus waited for all later passes before its last slice. Replica selection, the first guess again, was even.

**Fix.** A turn has 16 slices. In 10 of 10 other seeds no answer then took over 200 ms; before, 7 of them had some.

**Test.** The same test, now with seeds 1 to 10. Seed 8 fails without the fix.

**Cost.** A costly request delays the others for about 1.2 ms more in each turn.
