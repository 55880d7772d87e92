# `--assume corrected` skipped a changed label if the id was respelled

**Found by** a model that read the code; confirmed on a real cluster. `tx3` was learned as good, and came again as `TX3` and a fraud. `--assume corrected` skipped it with exit code 0.

**Cause.** Only rows with the exact id were compared by label, and the key of a positive label included the spelling.

**Fix.** Rows with a similar id are compared too. The key of a positive label has the spelling in its content, so another spelling finds it.

**Cost.** That key changed before its release. Where two spellings are different events, a third counts as changed if its label differs from a positive one of them.

**Tests.** `CorrectedComparesTheLabelsOfRespelledIds`, `test_corrected_refuses_a_changed_label_of_a_respelled_id`.
