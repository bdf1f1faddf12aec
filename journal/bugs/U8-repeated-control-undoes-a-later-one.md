# U8: a control without `control_version` that is repeated through another region undoes a later one

- **Found by** a model reading the documents. **Open.** `TestSwitchWithoutControlVersionThatIsRepeatedInAnotherRegionUndoesNothing` is the expected failure.
- **Cause.** A key belongs to its player. The repetition names a player of another region, so it is a new request there, and gets a new version.
- **Tried.** Taking the default version from the date of a UUIDv7 key. That test then passes, but a new control no longer prevails over the current value: `TestSwitchesBlockOnlyTheirFeature` and
  `TestControlVersionIsLimitedByTimeAndPrevailingVersion` failed. A caller whose clock is behind could not switch trading off, which is worse. It would not help an opaque key either.
- **Not tried.** Broadcasting a digest of the key with each control, and giving a repetition the first version. Behind a cut, which is why a program repeats, the second region has not heard of the first execution.
  It would have to lower the repetition's version after the heal, and so each shard would have to keep the values that it has replaced.
