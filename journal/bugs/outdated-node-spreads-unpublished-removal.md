# An outdated node spread an unpublished removal

**Found by.** A model testing the operator's tools.

**How it showed.** `replace-node` was killed between recording and publishing, and the successor was started. A node that had missed an earlier version
adopted the removal from it and spread it. Another node of the cell was down, so the cell lost its majority.

**Cause.** The fix of K33 took a distance of two versions as proof of publication. That holds only for a receiver with the current version.

**Fix.** `receiveFromLaterNode` takes no removal from the topology's latest successor, the only node that can have one unpublished.

**Cost.** An outdated node that hears only from that successor stays outdated until another node or a topology command reaches it. No format changes.

**Test.** `TestOutdatedNodeIgnoresAnUnpublishedRemoval`.
