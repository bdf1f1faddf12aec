# A restarted node answered `drop_not_found` to a buyer

- **Found by** a model testing drop openings on real processes. Promises BR-12, G6-1.
- **Symptom.** In a region that was 8 s fast, a player bought from a drop that its creator still hid. In 5 restarts of the node, 4 reads were `drop_not_found`.
- **Cause.** Since b054736, an unconfirmed time meant that no announcement was due.
- **Fix.** It means that any may be. The node refuses hidden and unused IDs with one message, and marks a scheduled drop `stale`.
- **Cost.** Until a started node has confirmed its time, a player's `get_drop` and anyone's `list_draw_entries` for an unused ID are `unavailable`.
- **Test.** `TestOnlyAConfirmedTimeShowsThatAnAnnouncementIsDue`.
