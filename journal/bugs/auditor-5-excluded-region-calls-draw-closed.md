# auditor-5: a region that a draw excludes answered `drop_closed` while the draw was open

- **Found by** a model checking a record of requests. Promise DR-7. Release 7db0073 has it too.
- **Cause.** The region had missed a pause, so its own entry window had ended, and an entry was checked against that first. No round reopens the window of a region that takes no part.
- **Fix.** From cluster version 3 such a region answers `not_eligible` after its window too. An operator's close or cancellation still gives `drop_closed`.
- **Cost.** None.
- **Test.** `TestExcludedRegionDoesNotCallADrawClosedAfterMissingItsPause`.
