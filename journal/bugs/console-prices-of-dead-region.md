# The console's price history was not marked as incomplete when seen from a dead region

- **Found by** a model testing the clients: with oceania dead and "As seen from" oceania, europe answered, and the page had no "Incomplete" note.
- **Cause.** The note came from the chosen region's unreachable links, and a dead region reports no link.
- **Fix.** If that region reports none, the page uses the links of all others.
- **Cost.** With a further cut, the note can name a region that the answering node reaches.
- **Test.** "prices are marked as incomplete when another region answers for a dead one" fails without the fix.
