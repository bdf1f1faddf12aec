# clients12-8: one interrupted export broke the claw-back recipe from then on

- **Found by** a tester, a model. After an export had stopped within a line, the search found no suspects, and nobody was frozen.
- **Cause.** The manual says to ignore an incomplete line, but two recipes parsed the whole file at once.
- **Fix.** They parse each line, and skip one that is not JSON.
- **Test.** `TestRecipes` starts with such a file.
