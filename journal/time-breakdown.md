# Where the time goes

## Questions for real machines

1. At the full scale on 18 machines, are the machines busy, slow in the tail, or waiting, and for what? How far is that from the hardware's limit?
2. What saturates first when the same machines get up to five times that load?

One machine of 32 cores cannot hold that load's nodes and generators, and has no real links.
