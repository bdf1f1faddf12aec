# fixes7e-3: before finalization, `drop cancel` waited for each cell in turn

- **Found by** a tester, a model, on real processes.
- **Symptom.** With a region's first cell stopped, another region sold for 12 to 32 s instead of 2 s.
- **Cause.** A regression of the fix for drops4-1: the command tried every cell, but in version 4 each forwards to the stopped one.
- **Fix.** It tries other cells only from version 5.
- **Test.** `TestOnlyOneCellOfARegionIsTriedBeforeVersion5`.
