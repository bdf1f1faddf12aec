# console5: the console's wrong statements

Found by a tester, a model, in Chromium. The tests are in `browser/views.test.js`, unless one is named.

| ID | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| console5-1 | `escrow` as the asset of entries without one | The holding was printed regardless | Such an entry has an empty cell |
| console5-2 | A moved player's old ID had a blank inventory | The error was centered in a tall panel, and lacked the link | Errors are at the top, and a move is a link |
| console5-3 | A mailed item was on no page of its recipient | No view read the mailbox | The player's page has it, and a provenance labels its player and mail |
| console5-4 | A stopped world showed nodes up, a write rate and "Conserved" | Only the header knew the overview's age | A sticky banner, grey panels, no rates, and the age instead of each claim |
| console5-5 | A drop of auctions was "0 of 0" | Only fixed-price copies were counted | Both kinds are |
| console5-6 | A suspended auction "closes in 0 s" | Search results lack `suspended`, and the test faked it | The owner of each due listing is asked. The test now fakes only that answer |
| console5-7 | An item and the drops were unknown while the first region was isolated | They were read through that region | They are also read through each missing region, and the most complete answer is shown |
| console5-8 | The outage did not name the voter that a cell with a demoted node needs | It counted nodes | It counts the voters of the most advanced replica (`TestOutageBesideADemotedNodeNamesTheVoterThatItNeeds`) |
| console5-9 | The map's labels were 4 px high on a phone | The map shrank without limit | It has a least width, and scrolls |
| console5-11 | A fee read as charged twice; a refusal spoke of a drop; a signed-out tab said "may take effect"; a price of 0 matched all; "Conserved on 0 shards"; an error about microseconds; unlabelled references | Wording, and missing checks | Each is reworded or checked before sending |
