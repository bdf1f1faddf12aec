# fixes7a-4: three more lists were misread

- **Found by** a tester, a model, on real processes.
- **Symptom.** Stray quotes after a quoted name dropped rows. `1,500` was 1 in a file whose rows omit an empty last field, and `5,0000` was 5.
- **Cause.** The check for joined rows looked for the player in one field. The count of fields proves nothing if it varies. A decimal comma could have four zeros.
- **Fix.** Each is refused, with its cause. A second tester added `1,500.00` and groups of two or four digits (fixes7f-3). A file in which every row has a thousands separator and omits its last field still cannot be told from a correct one.
- **Test.** The table of invalid files in `importer_test.go`.
