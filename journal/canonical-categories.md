# One meaning for a value through every interface

A category was hashed as it was spelled. pandas writes an id column with a gap as `1002.0` and a boolean as `True`,
while the Python client sent `1002` and `true`. A model trained from the file had an AUC of 0.957 through the CLI and
0.571 through the client, with no message. tritonclient sends a missing object as `None` or `nan`, which became categories.

Normalizing in each client cannot reach third-party clients, so `FeatureEncoder` does it, on text, because a CSV cell
has no type. Each rule trades two spellings of one value against two values with similar spellings:

| Question | Choice | Why |
|---|---|---|
| `007` and `7` | Distinct | Postal codes. No float or integer formatter adds leading zeros |
| `12e45678` | Text | Hexadecimal ids have this form. As numbers they would merge or be refused |
| `1.10` and `1.1` | Equal | pandas reads both as one float. Version numbers lose |
| Round fractions to float64 | Only with an exponent | Web analytics ids look like `1234567890.1609459201` |
| `NA`, `N/A`, `none` | Categories | Namibia. Only what `str()` or a database prints for a missing value is missing |
| `é` as one code point and as two | Equal, by NFKC | NFC came first, and left no-break spaces and full-width digits distinct. `x²` and `x2` merge |
| `Oslo` with and without padding | Equal | The CSV reader dropped the padding, and the Python client sent it |
| `true` and `1` | Distinct | No tested path turns one into the other |

A limit of 2^53 does not find every id with lost digits: a spreadsheet's `4.53202E+15` and NumPy's float32
`1.2345679e+08` are below it. Both have fewer digits than their exponent needs, so that is refused from 2^24 on. It
also refuses an exact `1e+08`. A float32 id written in fixed notation cannot be detected from text.

`DataFrame.to_dict` widens float32, so the Python client restores the column's type and checks it itself. It needs the
model's field kinds for that, since a large float32 amount is legal. `to_json` widens too, and writes a float32 0.1 as
`0.1000000015`; nothing downstream can undo that.

## Cost

`http_benchmark --seconds 1 --train-rows 100`: microseconds of the HTTP thread for 4,800 values, in three alternating
runs on a busy machine.

| Version | Without canonical form | With |
|---|---|---|
| A call that parses each value | 270, 240, 196 | 354, 332, 365 |
| An inline test first, which tests one bit of four bytes at a time | 160, 152, 249 | 230, 150, 174 |

The first version cost about 20 ns a value. The second is within the noise of these runs.
