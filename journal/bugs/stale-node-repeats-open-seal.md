# A stale node called a repeated seal open

Found by a model reading the API. A repeated `PUT` of a seal got 200 with `open` from a stale node, although the batch could long be void. A `GET` got 503.

**Cause.** The handler returned a known seal before it checked for staleness.

**Fix.** A stale node answers 503 to the leader's request unless the seal is final.

**Test.** `api.StaleNodeDoesNotCallRepeatedSealOpen`.

**Cost.** None.
