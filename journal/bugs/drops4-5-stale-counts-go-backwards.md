# drops4-5 and U24: a drop's stale counts went backwards

- **Found by** a tester, a model (`stale_draw_goes_backwards.py`), and by a review of G6.
- **Symptom.** `entry_count` fell from 20 to 0 on one node. Counts also fell between nodes, after a restart, and from a stale answer to the creator's.
- **Cause.** Without the creator, a node answered with its region's view, raised to what it remembered in memory.
- **Options.** A complete or stored memory fixes one node only. Behind a cut, no node can know what the other side has shown, and its view can be ahead of the creator's next. Zero counts with a flag look like a decrease to every existing program.
- **Fix.** Only the creator's counts are shown. `get_drop` fails without it, whatever `allow_stale` says. `list_drops` names the region, and returns the drop's terms in `unavailable_drops`, which the command line and the console use. G6 has no exception.
- **Tests.** `TestListOfDropsShowsCountsOnlyFromTheCreator`, `TestDropsOutliveTheCellOfTheirCreatorAndBucket`.
- **Cost.** Availability: while a drop's creator is unreachable, nobody sees its progress and a player token cannot read it. It still sells.
