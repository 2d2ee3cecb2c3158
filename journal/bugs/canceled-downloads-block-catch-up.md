# Canceled downloads kept a gateway from catching up

Found by a model testing the gateway under stress.

- **How it showed:** two liars requested a batch in turns and canceled. A restarted gateway then stayed `catching-up`, because each bulk answer waited two minutes.
- **Cause:** `rate.Limiter` returns no tokens for a canceled wait once a later reservation exists, so the debt grew with each request.
- **Fix:** a wait is always completed, inside the peer's slot, so each peer has at most one reservation, now of 64 KiB instead of 1 MiB. A canceled request reserves an eighth of its answer, which bounds the disk reads that it causes. The limiter for certificates had the same mistake.
- **Test:** `gateway.CanceledDownloadsDoNotDelayOtherPeers`.
- **Cost:** a hedged request that loses uses an eighth of its size from the bulk rate.
