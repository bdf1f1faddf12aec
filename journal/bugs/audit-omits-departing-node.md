# An export omitted the replicas of a departing node

**Found by.** A model testing the operator's tools.

**How it showed.** While a replaced node still voted and another node was down, `audit` read one of the two ready replicas, and passed with nothing compared.
By reading, `backup` failed if the departing node had the only ready replica, and `clock accept` left it out of its count.

**Cause.** The export listed the cells' own nodes.

**Fix.** It lists their peers, and `clock accept` counts the nodes of its final status. The other users of the cells' own nodes choose a route, or send a cluster version, which a world with a departing node already has.

**Cost.** A silent departing node delays an export by the status timeout, as any other node does.

**Test.** `TestExportIncludesADepartingNode`.
