# K25, K46, K59: the console's market labels and development controls

- **Found by** a model testing the console, and reproduced by the tests below.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A lot's bid stood unlabelled among unit prices of several currencies | The view had no currency filter | The bid says "for all N", and a currency can be chosen |
| "Repair everything" claimed success with nodes down | The page restarted the nodes of its last overview, which a dead world never updates | The server resumes or restarts every process |
| A double click started two drops | The redraw replaced the disabled button | The server refuses while a sample drop's buyers arrive |
| The toolbar accepted a retired token and refused the new one | It compared with the token from the start | It verifies with the world's current keys |
| Two worlds competed for port 7399 | A constant | The port below `--port` |

- **Cost.** The console of `sunreach dev --port N` moves to N − 1. Any operator token of the world now works in the toolbar.
- **Tests.** `browser/incidents.test.js`, `TestDevelopmentControlsFollowTokenKeys`, `TestDevConsoleFollowsPortFlag`.
