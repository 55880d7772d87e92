# Reasons with a live score

## The problem

A declined payment needs its reasons at once, and only an archive could give each field's contribution, minutes later. A client could send the
row without each field itself, but [required fields](guards.md#required-fields) refuse such rows. [docs/audit.md](../docs/audit.md#reasons) describes the result.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a contribution is | The archive's: the logit less that of the row without the field | Gradient times input takes one backward pass instead of a row for each field. It would differ from the audit, and only training has backward passes. Not built. |
| Where the rows are made | In the request's parser. The variants follow the request's own rows, so that admission, forwarding and rescoring see an ordinary request, and errors keep their row indices. | Servers could derive them from one row, and send fewer bytes. That changes the protocol and the kernel. Not built. |
| How a variant is encoded | The field's inputs are removed from a copy of the partial row, which then gets its crosses and absent inputs | The archive wrote JSON for each variant, which normalizes every text once for each field. That code is deleted, and the archive calls the parser with `explain`. |
| `"explain"` after the rows | The body is parsed again | Recording the fields of every row would cost all other requests. They now pay one branch for each field. |
| A variant over the work limit | It gives no reason, as the archive gives an empty cell | An error would refuse a row that can be scored, and name a row that the client never sent. |
| The order | By signed value, since a decline asks what raised the score | By magnitude. A K of the field count gives all contributions. |

## Cost

`examples/small.toml` on two one-thread servers, with 5,000 scores a second of 48 fields for 8 s and no training. Three alternating runs on four cores of a busy machine,
so only the CPU time is reliable. No run had a late score.

| `--explain-share` | CPU seconds of the servers | Of the gateway | p99 in ms |
|---|---|---|---|
| 0 | 4.34, 4.85, 4.90 | 2.83, 3.18, 3.10 | 5.8, 6.3, 13.1 |
| 0.01 | 5.10, 5.70, 5.52 | 2.95, 3.21, 3.20 | 7.0, 11.0, 9.0 |

So 48% more rows cost the servers 13% to 18% more time here, where small passes are mostly fixed cost. A larger network will be nearer to 48%.
`neurocut score` took 1.0 s for 20,000 such rows, and 2.7 s for 2,000 with `--explain 3`, which are 98,000 scored rows.
