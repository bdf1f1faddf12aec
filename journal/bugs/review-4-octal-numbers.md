# review-4: the command line read zero-padded numbers as octal

**Found by** a model reviewing the use of libraries (`zero_padded_price_is_octal.py`).

**Symptom.** `drop create --stock 0200 --price 0500` opened a drop of 128 copies at 320. `listing remove 0100` named listing 64.

**Cause.** Kong parses integers with base 0, in flags, arguments and map values.

**Fix.** The parser has one decimal decoder for every integer kind. No other code of the product parses with base 0.

**Cost.** `0x10` and `1_000` are errors.

**Test.** `TestZeroPaddedIntegersAreDecimal` in `cmd/sunreach`.
