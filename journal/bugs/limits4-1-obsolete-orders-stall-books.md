# limits4-1: a frozen vendor's orders stopped the shard's other books

- **Found by** a tester, a model, on real processes.
- **Symptom.** One order that had to pass 500,000 obsolete ones delayed the other books by 3 s.
- **Cause.** It kept the head of the queue while it spent each entry's budget. An order was also charged by its quantity, not by the orders that it examined.
- **Fix.** The queue has each book's first order, and a chain of the others. From version 5 a book's next turn follows the work that its last one took. Moving only the blocked order back in one heap would have let its successors pass it.
- **Test.** `TestObsoleteOrdersDelayNoOtherBook`.
