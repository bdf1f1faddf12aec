# operator6-1: the old machines of a restored cell acknowledged writes

**Found by** a tester, a model: they booted after `restore --region`, and eight players spent their gold a second time.

**Cause.** The other nodes refused their connections without a reason, so the old cell took itself for an isolated region, which serves.

**Fix.** From cluster version 5, a node answers a removed one's hello with the IDs of the remaining nodes. A node also reads the archive's topology before its first request. If none of its cell remains, it writes a marker and exits, and never starts again.
One removed node does not exit: it has no quorum, and its removal may yet be withdrawn.

**Limit.** A cell that reaches no peer, and at its start no archive, cannot know, and serves as an isolated region must.

**Test.** `TestOldNodesOfARestoredCellDoNotServe` covers the peer, the archive and the marker.

**Cost.** Two requests to the archive at each start, which delay the first answer by at most 2 s.
