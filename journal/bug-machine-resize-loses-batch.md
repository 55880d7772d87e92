# A resize of machines lost a batch that was acknowledged after the export

Found by a model testing the documented caveats.

**How it showed.** A producer with the admin token got 200 between the export and the stop. The new cluster had the exported digest,
so the procedure told the operator to delete the only copy. The procedure for `calibrate` had the same gap.

**Cause.** Nothing stopped the old cluster's training; the procedure relied on emptying token files.

**Fix.** `neurocut export --final` first commits a final pause, and checks after the export that it has lasted. That pause is a flag of its
own, so the export omits it but keeps an operator's pause, also when the command is repeated. It refuses rollbacks, rate changes and
other pauses too, since the new cluster would lack those as well. Both procedures use it.

**Tests.** `tests/system/test_final_export.py` follows both procedures while a producer sends batches. It fails on `d6211c7`, which lacks the option.
The original reproduction passes with `--final` added to its export, as the new procedure requires.

**Cost.** Training stops from the start of the export until the new cluster runs, as the old procedure intended.
