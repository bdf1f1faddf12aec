# record-5: `list_drops` omitted an acknowledged drop, with no mark

**Found by** a model checking its record of clients' requests, with `record-5.py`.

**Symptom.** A drop was created during a cut. A node on the other side listed no drop, and nothing said that the list was incomplete.

**Cause.** The node asked only its own region which drops exist.

**Fix.** It merges the pages of every region's first shard, and names those that do not answer in `missing_regions`. `drop list` prints them as a warning. Failing instead would take the list
from the operator during every outage. The script accepts only the drop or an error, so we reran a copy that also accepts the new field.

**Cost.** One more round trip to the farthest region for each page, and a new field in `DropPage`.

**Test.** `TestListOfDropsHasEveryRegionsDropsOrNamesRegion`.
