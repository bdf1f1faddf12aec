# A Thai or Lao query that was cut at a leading vowel found nothing

**Found by** a model testing the clients and the console, on real processes.

**Symptom.** "ดาบแ" did not match "ดาบแห่งเปลวไฟ".

**Cause.** The collator swaps a leading vowel with the next consonant, so the query's weights were no substring of the name's.

**Fix.** `collateText` splits the text after each character with the property Logical_Order_Exception.

**Cost.** None in formats: the name index is only in memory.

**Test.** `TestSelectNameMatchesAsPlayersExpect`.
