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
