# A retried TypeScript watch never left a silent node

- **Found by** a model testing the [retry of watches](retried-watch-times-out.md). A watch of 30 s lost its node after 10 s, and its second node was then paused. It ended as `unknown` after 40 s, although two nodes served. Promise CL-20.
- **Cause.** The retry had a shorter `wait_ms`, but the attempt timeout of the whole wait, which ended after the call's.
- **Fix.** Each attempt's timeout follows from the wait that it sends. After a timeout only a watch's margin grows.
- **Cost.** None.
- **Test.** "a retried watch leaves a silent node 1 s after its remaining wait".
