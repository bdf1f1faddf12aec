# An empty flag selected its default

**Found by** a model looking for other misread input after the octal numbers, and reproduced in the test.

**Symptom.** With an unset shell variable, `drop create --only-region "$REGION"` parsed as a drop for every region, and `--profile ""` as the default world.

**Cause.** The commands cannot tell an empty value from an absent flag.

**Fix.** The parser refuses an empty value of any flag but `--page-token`.

**Cost.** A script that passes an empty value must omit the flag.

**Test.** `TestEmptyFlagIsNotItsDefault` in `cmd/sunreach`.
