# fixes13c-2: a new key reset the archive's settings

- **Found by** a tester, a model, on real processes.
- **How it showed.** Standbys were off, and the retention was 48 h instead of 720 h.
- **Cause.** Without the authority's file, `enable` started from the defaults.
- **Fix.** It starts from the previous settings, and replaces only the key and the location.
- **Test.** `TestNewKeyKeepsTheSettingsAndRetiresTheLocationOfMovedNodes`.
- **Cost.** None.
