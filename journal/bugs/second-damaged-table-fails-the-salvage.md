# A second damaged table made the node set its whole directory aside

**Found by** a model testing recent fixes, as a lead: with deleted and bit-flipped tables of one kind, 5 of 6 nodes moved everything to `corrupt-N`, and did not log why.

**Cause.** Pebble reads each table that an excision divides, to find its new bounds. Damage there failed the salvage, so damage to history alone cost every replica on the node.

**Fix.** The salvage first verifies the tables that it would divide, and removes the damaged ones too. The message that sets a directory aside has the reason in `salvage_error`.

**Cost.** One read of those tables.

**Test.** `TestMissingTableBesideADamagedOneArchivesNothing` fails without the fix.
