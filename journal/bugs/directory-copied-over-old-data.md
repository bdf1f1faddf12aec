# A restore's directory that was copied over the old one looked damaged

- **Found by** a tester, a model, on real processes.
- **How it showed.** After a copy as by `rsync -a`, no node served, and `status` said that all replicas were damaged.
- **Cause.** The files of two stores were mixed, and the manual said only to copy.
- **Fix.** Each data directory has an empty file that names its epoch and node, and a node that finds two exits with the cause and changes nothing. The manual says to move the old directory away. A directory that only c57a456f has run has no such file. A list of the new store's files would cover that too, but would refuse a directory that an earlier binary had run since.
- **Test.** `TestDirectoryThatWasCopiedOverAnotherIsRefused`.
- **Cost.** Two listings of a small directory at each start.
