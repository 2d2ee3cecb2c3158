package node

import (
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	// headQueryCount members are asked at once, because a third may not answer.
	headQueryCount = 3
	// The interval between queries is a quarter of the time without a batch, within these limits.
	minHeadQueryInterval = 200 * time.Millisecond
	maxHeadQueryInterval = 2 * time.Second
)

// headWatcher lets a standby find out that the network certifies batches without the holder of the lease.
// It sends nothing while the signer gets a batch in every slot.
type headWatcher struct {
	trust      *protocol.TrustStore
	membership *membershipService

	batch                uint64
	batchAt, nextQueryAt time.Time
}

func (watcher *headWatcher) watchProgress(status remote.Status) {
	now := time.Now()
	if status.Progress.Batch != watcher.batch || watcher.batchAt.IsZero() {
		watcher.batch, watcher.batchAt, watcher.nextQueryAt = status.Progress.Batch, now, now.Add(getPeriod(watcher.trust)+minHeadQueryInterval/2)
	}
	if now.Before(watcher.nextQueryAt) {
		return
	}
	watcher.nextQueryAt = now.Add(min(max(now.Sub(watcher.batchAt)/4, minHeadQueryInterval), maxHeadQueryInterval))
	request := codec.Encode(&wire.HeadRequest{AfterBatch: watcher.batch})
	for _, address := range watcher.sampleAddresses() {
		go func() {
			encoded, err := transport.SendQuery(status.Session.Lifetime, address, watcher.trust.GetLatestVerifier().NetworkID, request)
			if certificate := new(protocol.LeaderCertificate); err == nil && codec.Decode(encoded, certificate) == nil {
				status.Session.ShowCertificate(certificate)
			}
		}()
	}
}

func (watcher *headWatcher) sampleAddresses() (addresses []string) {
	defer watcher.membership.lockManager()()
	members := watcher.trust.GetLatestVerifier().MemberSet.Members
	for _, index := range rand.Perm(len(members)) {
		if id := members[index].ID; id != watcher.membership.identity.id && len(addresses) < headQueryCount {
			addresses = append(addresses, watcher.membership.manager.GetAddress(id))
		}
	}
	return addresses
}
