# review4-6: a directory archive worked only for the user who enabled it

- **Found by** a tester, a model.
- **How it showed.** Nodes of another user got `permission denied`.
- **Cause.** Directories had mode 0700 and files 0600, and the systemd unit made every other path read-only.
- **Fix.** Each gets the owner, group and permissions of the location. The unit allows `/mnt/sunreach-archive`; it was not run under systemd.
- **Test.** `TestObjectsGetTheAccessOfTheLocation`, `TestDeploymentFilesAllowAnArchive`.
- **Cost.** Whoever may read the location can read the objects, which are encrypted.
