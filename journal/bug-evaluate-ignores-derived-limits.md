# `evaluate` ignored the derived limits

- **Found by** a model that read `evaluate`.
- **Symptom.** With a model without `[guards]`, a run of 501 frauds after 250 earlier ones stopped `train` with 409. `evaluate` learned it, and reported scores that no cluster would have served.
  Guards only refuse, so the scores of a file that a cluster accepts were right.
- **Cause.** It checked the file once, against the limits that the model file states.
- **Fix.** That check uses the limits of the model's first record, which an export may derive. Each learned step then passes the coordinator's `LabelRunAdmission` as a batch of a file, and advances the fields from which the limits are derived.
- **Test.** `test_run_beyond_a_derived_limit_is_refused_as_by_a_cluster`, with and without `base_rate_bias`.
- **Wrong guess.** The test first expected plain `train` to stop at a run of 151. It does only with `--max-rows-in-flight`. Otherwise a batch that was sent ahead probably ends the run while the refused one waits.
  `evaluate` keeps the file's order, and refuses both.
- **Cost.** One more pass over each step's labels; not measured. Steps whose labels arrive after the last row are not learned, so only the first check applies to them. They change no score.
