# Suspending a required field disabled the derived limits

- **Found by** a model that tested upgrades.
- **Symptom.** After `guards suspend` and `guards restore`, under 622ba7d2 or before the 100th fraud, a model without limits never derived any. A backlog then raised 45 false declines to 4,835.
- **Cause.** Every action on the guards stored all limits, here 0, and a stored 0 meant that an operator had lifted them.
- **Fix.** The record says which limits an action has named. Other zeros are copies of the model's values.
- **Test.** `DerivedLimitsTest.OnlyAnActionThatNamesALimitReplacesIt`.
- **Cost.** The zeros of 622ba7d2 cannot be told apart. On a model without limits they changed nothing there, so they count as unset.
- **Later.** A limit that was set still [disabled the others in an export](bug-one-limit-disables-the-others.md).
