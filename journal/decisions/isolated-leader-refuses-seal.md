# A leader without peers refuses a seal

Found by a model that reran the reproduction of an earlier bug, in which all other nodes stop and the leader then accepts a seal. It now gets 503, so the script never ended.

**No promise is broken.** A restart voids no *stored* seal, and this one is neither signed nor acknowledged. A node [stops signing](../../docs/concepts/how-it-works.md#silence) once a quorum has no link to it, because another machine of its member may then have had witnesses.
It can seal again when a quorum confirms its log. Until its links close, as when its peers are paused, it still stores and acknowledges the seal.

The reproduction now pauses the other nodes for the request and then kills them, so that the leader again holds the only copy.
