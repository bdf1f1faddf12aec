# fixes13c-6: the marker of `archive disable` outlasted c57a456f's `enable`

- **Found by** a tester, a model, on real processes.
- **How it showed.** After the next upgrade the lag grew, the world was unprotected, and a cell's restore refused.
- **Cause.** A disabled location had the marker of one that has moved, and c57a456f deletes no marker.
- **Fix.** `disable` has its own marker, which nodes and a cell's restore ignore. c57a456f's `enable` leaves no trace that its leaders do not leave too, so a whole restore still needs `--time` or a repeated `enable`, and so does a return to a location by c57a456f. The errors say so.
- **Test.** `TestMarkerOfADisabledArchiveConcernsOnlyRestores`.
- **Cost.** None.
