# With class weights, an attack wave of 20% was refused

- **Found by** a model that tested the feed limit's refusals.
- **Symptom.** Frauds had the weight 75, in the history too. A batch with 21 frauds in 100 rows was refused as "95 positive and 5 negative rows".
- **Cause.** The share was by weight alone, and the permitted odds of 10 times the usual ones are then about 15% of the rows.
- **Fix.** A batch has no surplus if it has up to 60% frauds both by count and by weight relative to the learned frauds' mean weight. The count keeps a few heavy rows, which raise that mean, from admitting a backlog.
- **Test.** `test_attack_wave_with_class_weights_is_learned`, which also sends a backlog with those weights.
