# During a cut, `backup` and `audit` failed if two cells' times were over 30 s apart

- **Found by** a model testing backups. With one region 60 s ahead, both failed after 122 s, and named a shard with right clocks. Promises BK-2 and OP-13.
- **Cause.** The cut is the latest timestamp of any cell. Without a link, nothing advances the others to it, and a node gives a capture up after 30 s.
- **Fix.** The command captures the cells that are ahead at once, and each other one when its time nears the cut.
  A first version slept for the lag. A model testing it found that too short for timestamps that run at half speed, so the command polls the node.
- **Limit.** Above 5 minutes it fails at once and names the node. Advancing a cell to the cut was rejected on paper: it would let a `read_only` token, or one wrong date, move every timestamp.
- **Cost.** Such a backup takes longer by up to twice the difference.
- **Test.** `TestExportWaitsForACellWhoseTimeIsBehind`.
