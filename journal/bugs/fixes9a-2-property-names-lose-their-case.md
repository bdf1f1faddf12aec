# fixes9a-2: a catalog's property names lost their letter case

- **Found by** a tester, a model: `properties = { mp = 5, MP = 7 }` was refused, although property names are case-sensitive.
  Reading showed a second effect: the partial update of a large catalog sent `MP` as `mp`, which the digest of the merged catalog then refuses.
- **Cause.** `tomlfile.DecodeTable` lowered every key, because the keys of a structure match in any letter case.
- **Fix.** It takes the schema, and leaves the keys of its maps as they are.
- **Test.** `TestPropertyNamesKeepTheirLetterCase`.
