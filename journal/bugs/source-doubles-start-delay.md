# A faulty source doubled an observer's start delay

Found by a model testing observers.

- **How it showed:** empty pages with `has_more` delayed the start by 10 s.
- **Cause:** a handover that another source had added to the shared trust store counted as this source's progress.
- **Fix:** only the page's own handovers count.
- **Test:** `client.AnotherSourcesHandoverIsNoProgress`.
- **Cost:** none.
