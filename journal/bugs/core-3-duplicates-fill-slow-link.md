# core-3: retransmissions filled a slow link, so a node never caught up

**Found by.** A model testing replication.

**How it showed.** Behind 100 Mbit/s, a node received 716 MB in 60 s and stored under 90 of the 125 MB that it lacked (`core-3.py`).

**Cause.** Archive pages, snapshot chunks and history requests were repeated after a fixed timeout, while the first copy was still queued.

**Fix.** An archive page is repeated only when an empty append behind it is rejected, which shows that it is lost. Snapshots and history adapt their timeout, up to 2.5 s, and a snapshot repeats
only its oldest chunk. Repeating the whole window with the adaptive timeout still sent three times the bytes. The script's node is ready after 11 s, and 125 MB are sent.

**Cost.** A lost page takes one more round trip. The messages are the existing ones.

**Tests.** `TestSlowLinkCarriesFewDuplicates`; all three transfers failed to end without the fix.
