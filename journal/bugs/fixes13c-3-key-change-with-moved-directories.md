# fixes13c-3: a new key left no record or marker if the nodes' directories were moved

- **Found by** a tester, a model, on real processes.
- **How it showed.** A restore with the earlier file exited with 0, and had 1 of 21 gold.
- **Cause.** `enable` found no earlier file, and took that for a first `enable`.
- **Fix.** Each change also writes `authority/archive.last.toml`. A world whose last change was by an earlier release has none, so `enable` warns if it finds no file and a node's directory is gone.
- **Test.** `TestNewKeyKeepsTheSettingsAndRetiresTheLocationOfMovedNodes`.
- **Cost.** A second file with the key. A first `enable` with moved directories prints that warning too.
