# K60: the console's redraw, its advice and its input

- **Found by** a model testing the console, and reproduced by `browser/incidents.test.js`.

| Symptom | Fix |
| --- | --- |
| The redraw each second reset the focus and the selection | The overview and the nodes view patch the existing elements |
| A dead node gave a raw error, and "8 more" could not be opened | `status` and the console advise starting or replacing the node; the list opens |
| A token with "…" locked the tab, because `fetch` threw before any request | It leads back to the sign-in form |
| "Sunblade" and "#serial" were rejected as displayed, and a zero balance was blank | They are accepted, and 0 is shown |
| A cancellation stopped at a region's `drop_closed`, or at a region that lacked the drop (the console's side of drops-3 and drops-9) | It starts at the drop's creator, and continues after `drop_closed` |

- **Not done.** More lists and filters in the player view, and controls that look disabled for a read-only token, are features that nothing promises.
- **Cost.** None.

Found in 959f11a, and tested in `browser/` unless a test is named:

| | Symptom | Fix |
| --- | --- | --- |
| console-5 | Back, a reload and an action reset filters and pages | Views render from the address |
| console-6 | IDs wrapped and columns left the screen | A table that is wider than its panel becomes cards. A media query would miss amounts of 16 digits at 1366 px |
| console-7 | "Unavailable", and the cause was below the fold | Each cell that does not serve comes first, with its silent nodes; its shards' problems are folded |
| console-8 | No price history without an open listing | A form takes any item |
| console-9 | Switches behind a cut were "unknown" | Each region is read through its own nodes |
| console-10 | No listing ID, item or corrected entry was shown | They are |
| console-11 | `#player/50%` threw, and errors were protobuf's | The address is decoded leniently, and JSON as the nodes do |
| console-12 | `dev --port` rounded down to a hundred | It does not: `TestPortsStartAtTheFirstPort` |
