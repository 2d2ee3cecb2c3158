# An independent check of entries

Found by a model that wrote none of the code. It ran producers against real processes under faults, on both data planes.

- [A key of another application let a request overtake](../bugs/shared-key-lets-request-overtake.md).
- [An entry that got 410 became final](../bugs/refused-entry-of-leaving-firm-becomes-final.md).
