# A late report replaced the draining record of a later process

Found by a model reading the rules for reports, and reproduced with gateways on a fake chain.

- **How it showed:** a directory had moved, and its gateway was cut off just before it reported for its former address. A new gateway there took entries, was superseded and crashed. The report then arrived, and the firm's latest gateway overtook those entries.
- **Cause:** peers keep one secondary record for each address, that of the latest batch. The report relied on the peers' answers from the start of its process, however old those were.
- **Fix:** a gateway signs a report for another one only directly after enough peers have answered again. A process that has taken entries by then is in those answers, and the report is dropped. Any other one signs its draining record after the report.
- **Rejected:** ordering an address's records by their processes. Ranks at one address need not ascend, so peers could replace records in a cycle. [A later fix](former-gateway-reports-for-successor.md) only refuses such a report, which cannot.
- **Test:** `gateway.LateReportReplacesNoDrainingRecordOfLaterProcess`, which failed without the fix.
- **Cost:** one more request to each peer for a report, which waits while too few answer.
