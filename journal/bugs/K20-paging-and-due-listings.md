# K20: an auction that moves between pages, and a due listing that reads as open

Closed without a change: both are the documented behavior, and each alternative breaks a promise.

- Only a listing that keeps its position is promised to appear once. In descending order, an auction that a bid has moved above the page position
  belongs to a page that was already returned. Showing it on a later page breaks the order, and showing its earlier state breaks the token of a
  session that has read the bid. In ascending order both appearances are true at their time; to omit the second, every index node would need every
  auction's earlier prices.
- A listing is open until its shard settles it, and its escrow still holds the goods. A read cannot predict the result, because a freeze that arrives
  first turns a sale into a cancellation, so the history would go backwards. No request is accepted after `closes_at`, and one that is rejected has
  settled the listing, so no session sees it open after it has seen it closed.
