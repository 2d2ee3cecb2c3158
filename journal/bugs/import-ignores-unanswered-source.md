# One failed request let `import` store a forged handover

Suspected by a model testing `import`, and reproduced with a proxy. Without `member.set`, the honest source answered its first request for handovers with 502. `import` stored the other source's handover of retired keys, called the honest source invalid and exited 0.

**Cause.** Only the sources that answered that one request were compared.

**Fix.** Each source gets three attempts. If one still fails, and another has handovers beyond both its own and the pinned one, `import` stores nothing and exits 1.

**Test.** `observer.ImportStoresNoUnpinnedHandoverIfSourceFailsToAnswer`.

**Cost.** An unreachable source delays an import by two more attempts. It already caused exit status 1, and now also keeps the others' history from being stored if that has unpinned handovers.
