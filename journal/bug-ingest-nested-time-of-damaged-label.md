# A nested key of a damaged label was taken for its time or id

**Found by** a model that read the code; confirmed on a real cluster. A truncated correction with `"payment": {"time": ...}` got that earlier time and lost to the label that it corrected, so a fraud was learned as good.

**Cause.** The search for a key ignored the nesting.

**Fix.** It counts the brackets outside strings before the key.

**Cost.** A damaged label whose only id is nested stops training, like any without an id.

**Tests.** `test_nested_time_of_a_damaged_label_does_not_lose_to_an_earlier_label`, `NestedKeysOfADamagedLabelAreNotItsIdOrTime`.
