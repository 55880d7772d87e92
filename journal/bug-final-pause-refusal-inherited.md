# A new cluster repeated a refusal of the old one, and a resize dropped a final pause

Found by a model testing the fix of `machine-resize-loses-batch`.

**How it showed.** An action that a final pause had refused got the same refusal from the new cluster, under the same request id. And `up` with a new layout ended
the old cluster's final pause.

**Cause.** An export kept the ids of refused actions too. A resize is an export, which omits that pause.

**Fix.** An export keeps only the ids of actions that took effect. A resize is refused during a final pause.

**Test.** `test_final_pause_refuses_a_resize_and_its_refusals_stay_behind` in `tests/system/test_final_export.py` fails without the fix.

**Cost.** After an export, a refused request is decided again.
