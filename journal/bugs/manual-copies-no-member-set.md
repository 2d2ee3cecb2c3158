# The manual gave a signer and a standby no `member.set`

Found by a model reading the manual.

- **Symptom.** After its steps, only the first node had the file. Until they had stored a handover, the signer and the standby were as open to retired keys as [a node that has lost it](first-handover-wins.md). That forgery was not run.
- **Cause.** The steps were older than the file.
- **Fix.** Both steps copy it if it exists. On real processes, a signer and a standby that were set up so after a handover voted and failed over.
- **Test.** `cli.DocumentedSignerAndStandbyGetSetNumberFile` runs the steps, and fails without the fix.
