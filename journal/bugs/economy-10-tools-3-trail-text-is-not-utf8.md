# economy-10, tools-3: text that is not UTF-8 made the trail unreadable

**Found by** a model testing the economy's rules (`binary_key_breaks_trail.py`), and a model testing the operator's tools (`tools-3.py`).

**Symptom.** After an operator's mint under a key of raw bytes, or a `catalog update` from a UTF-16 file, that page of the trail failed forever.

**Cause.** The gRPC codec does not validate strings, and the trail stores the request as it was sent. The ignored `attributes` of a debit had the same path.
Everything else that a write stores as text, its reason, attributes and limit group, is validated, and a key is otherwise stored as a hash.

**Fix.** A node converts every string of the request before it is stored, and again when it serves a page, for the records that exist. Text with a byte order mark is decoded, and any other invalid byte becomes `\xNN`.
Rejecting such requests was not chosen: it would break callers whose keys work, and their retries.

**Cost.** One more encoding of each operator's request.

**Tests.** `TestRequestIsStoredInTheTrailAsUTF8`, `TestTrailShowsStoredTextThatIsNotUTF8`.
