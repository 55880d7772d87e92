# A JSON tensor's `FP32` element was read as a float64

Found by a model testing against outside specifications.

**How it showed.** `19.9999999`, which is 20 as a float32, scored 0.166 where 20 scored 0.988. The same tensor in binary or over gRPC scored 0.988.

**Cause.** A JSON element's text went to the encoder unchanged.

**Fix.** A numeric field's `FP32` text is rounded to float32 first. Categories and raw inputs already were.

**Test.** `TensorValidationTest.JsonElementOfFp32IsRoundedToFloat32`.

**Cost.** A client that relied on the extra digits must send `FP64`.
