# review4-2: the container image reached no HTTPS bucket

- **Found by** a tester, a model.
- **How it showed.** `x509: certificate signed by unknown authority`.
- **Cause.** The image had only the binary.
- **Fix.** It has the build stage's root certificates.
- **Test.** `TestDeploymentFilesAllowAnArchive` reads the file. No image was built.
- **Cost.** None.
