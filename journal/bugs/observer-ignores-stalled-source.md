# An observer copied nothing from a stalled source

Found by a model testing observers.

**Symptom.** It held no batch, and reported 0 missing.

**Cause.** A stalled source refuses an empty list of accused members, which ended the attempt before its latest batch was stored.

**Fix.** The latest batch is fetched by itself, through the status. An empty backup counts as 1 missing.

**Test.** `observer.ObserverCopiesFromStalledSource`.

**Cost.** Two more requests for each connection to a source.
