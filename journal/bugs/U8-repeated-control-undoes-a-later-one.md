# U8: a control without `control_version` that was repeated through another region undid a later one

- **Found by** a model reading the documents.
- **Cause.** A key belongs to its player. The repetition names a player of another region, so it was a new request there, and got a new version.
- **Fix**, from version 5. No control can have two versions. That of a UUIDv7 key is the key's date, under every player. With another key the shard still chooses, but only the default player may send it,
  so it has one log. A key that predates the value which it would replace is `invalid_argument`, with that version in the message. Among keys of one millisecond, "off" prevails ([fixes13b-1](fixes13b-1-control-has-two-versions.md)).
- **Tests.** `TestSwitchWithoutControlVersionThatIsRepeatedInAnotherRegionUndoesNothing`, `TestSwitchThatIsRepeatedBehindACutUndoesNothing`, `TestDropControlThatIsRepeatedInAnotherRegionUndoesNothing`.
- **Cost.** A program with other keys must set `control_version` to use another region. A caller whose clock is behind the last opposite change gets an error, and must set it too.

| Option | Why not |
| --- | --- |
| A digest of the key in each broadcast, and a repetition ranks as its first execution | Designed, not built. Behind a cut, which is why a program repeats, the second region has not heard of the first execution. It would switch trading on, against an operator's "off" on its own side, until the heal |
| The key's date only under other players, and the shard's choice under the default one | Built first. A control that starts in another region and is repeated under the default player still undid a later one |
| The key's date, and `ok` with `superseded_by` if that is too low | An earlier attempt. A caller whose clock is behind would get `ok` for an "off" without effect |
| Refuse every control without `control_version` | Exact too, but it breaks every program, and the clients cannot derive a version from a key that the caller has chosen |

Some refusal is necessary: an isolated region has the same input for a new "on" and for a repeated one, unless the request has a date.
