# Field values stay hashed without a key

A data directory, an export or an archive confirms a guessed value, such as a card number (`test_export_alone_does_not_confirm_a_guessed_value`). A card number with a known issuer has about 10^9 candidates, so all can be tried.

## No fix within the cluster's files

A cluster restarts from its files alone, `up --model` starts from an export alone, and `score --archive` reproduces a score from an archive alone. Each takes a raw value. So each set of files determines
the function from a value to its inputs, and whoever has the files can compute it for a guess, and look at the weights or the log. That holds for any hash, with any key or salt that is stored there.
The test shows it without reading a hash: it starts a cluster from the export, and compares two scores.

| Option | Result |
|---|---|
| A keyed hash, with the key in the model or the data directory | No protection, by the argument above. |
| A slow hash | Scoring pays what a guess pays. Even 100 us a value, near the cost of a whole row, leaves 10^9 guesses at 28 core-hours. |
| A key that only gateways have | Protects servers' disks and exports of a deployment, but not `up`, whose files are in one directory. Every offline command and every import would need it, and its loss would make each export and archive useless. Stored models could not get it, since their inputs would move. |
| **The client sends tokens or an HMAC** | Works today for any categorical field, and gives the protection of the previous option. The raw value then never reaches a gateway, Kafka or a training file either. |

So a key helps only if it is stored apart, and the client is the best place for it. docs/security.md states the limit and that practice. The expected failure stays, since the files still confirm a raw value.
