package members

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// disputeFileName exists in the data directory while digestComparison.isUnresolved is set.
const disputeFileName = "handovers.disputed"

// disputeWriteInterval separates the attempts to write or remove that file.
const disputeWriteInterval = 250 * time.Millisecond

// HasStoredDispute reports whether the node of dataDirectory has an unresolved dispute of its handovers.
func HasStoredDispute(dataDirectory string) bool {
	_, err := os.Lstat(filepath.Join(dataDirectory, disputeFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// digestComparison finds a handover that retired keys have forged to an authentic member set. That set's hash does not
// cover its handover, so its certificates and links work with either one. Only its members can tell which they trust.
type digestComparison struct {
	trust *protocol.TrustStore
	self  protocol.MemberID
	// digests is indexed by member set number.
	digests []protocol.Hash
	// dissenters and supporters hold the members of the set dissentSetNumber whose latest digest for that set differed and matched.
	dissenters, supporters map[protocol.MemberID]struct{}
	dissentSetNumber       uint32
	// isDisputedByHolder is set at a standby whose lease holder is disputed, or trusts other handovers.
	isDisputedByHolder bool
	// isUnresolved is set from a dispute until too few members are left to dispute the handovers, so a start, takeover or handover does not end it.
	isUnresolved bool
	// mayHolderResolve is set if a holder's page has begun the dispute in this process. An undisputed page may otherwise be older than the dispute.
	mayHolderResolve bool
	sends            []consensus.Send
}

// computeDigest requires that the trust store has the member set setNumber.
func (c *digestComparison) computeDigest(setNumber uint32) protocol.Hash {
	if c.digests == nil {
		c.digests = make([]protocol.Hash, 1)
	}
	for number := uint32(len(c.digests)); number <= setNumber; number++ {
		headerHash := c.trust.GetHandover(number).Certificate.Header.ComputeHash()
		c.digests = append(c.digests, sha256.Sum256(slices.Concat(c.digests[number-1][:], headerHash[:])))
	}
	return c.digests[setNumber]
}

// sendDigest queues the digest for the latest member set, unless that is the genesis set.
func (c *digestComparison) sendDigest(recipients ...protocol.MemberID) {
	if number := c.trust.GetLatestVerifier().MemberSet.Number; number > 0 && len(recipients) > 0 {
		c.sends = append(c.sends, consensus.Send{To: recipients, Message: &wire.Message{Body: &wire.HandoverDigest{SetNumber: number, Digest: c.computeDigest(number)}}})
	}
}

func (c *digestComparison) takeSends() (sends []consensus.Send) {
	sends, c.sends = c.sends, nil
	return sends
}

// addDigest ignores a digest for a later set, because this node sends its own on reaching that set and gets a reply.
func (c *digestComparison) addDigest(from protocol.MemberID, received *wire.HandoverDigest) {
	latest := c.trust.GetLatestVerifier()
	if received.SetNumber > latest.MemberSet.Number {
		return
	}
	expected := c.computeDigest(received.SetNumber)
	if !received.IsReply {
		reply := &wire.HandoverDigest{SetNumber: received.SetNumber, Digest: expected, IsReply: true}
		c.sends = append(c.sends, consensus.Send{To: []protocol.MemberID{from}, Message: &wire.Message{Body: reply}})
	}
	if received.SetNumber != latest.MemberSet.Number || received.SetNumber == 0 || latest.MemberSet.FindMember(from) == nil {
		return
	}
	if c.dissentSetNumber != received.SetNumber {
		c.dissenters, c.supporters, c.dissentSetNumber = make(map[protocol.MemberID]struct{}), make(map[protocol.MemberID]struct{}), received.SetNumber
	}
	added, removed := c.supporters, c.dissenters
	if received.Digest != expected {
		added, removed = removed, added
	}
	added[from] = struct{}{}
	delete(removed, from)
	c.mayHolderResolve = false
	c.isUnresolved = c.isDisputed() || c.isUnresolved && !c.isConfirmed()
}

// isConfirmed reports whether the members of the latest set that have not confirmed the handovers are too few to dispute them.
// One honest supporter is not enough, because the same forgery may have misled it.
func (c *digestComparison) isConfirmed() bool {
	set, unconfirmedCount := c.trust.GetLatestVerifier().MemberSet, 0
	for _, member := range set.Members {
		if _, isSupporter := c.supporters[member.ID]; member.ID != c.self && (!isSupporter || c.dissentSetNumber != set.Number) {
			unconfirmedCount++
		}
	}
	return unconfirmedCount <= protocol.ComputeFaultLimit(len(set.Members))
}

// isDisputed reports whether the dissenters of the latest member set are more than can be faulty.
// A later handover ends that, because the keys that it retires may have been among them.
func (c *digestComparison) isDisputed() bool {
	latest := c.trust.GetLatestVerifier()
	return c.dissentSetNumber == latest.MemberSet.Number && len(c.dissenters) > protocol.ComputeFaultLimit(latest.GetMemberCount())
}

// DigestVerdict is the result of a lease holder's comparison with the other members.
type DigestVerdict struct {
	// Neither is set while too few members have answered, as at a holder that has just taken over.
	IsDisputed, IsConfirmed bool
}

// setHolderDigest takes nil if no other node holds the lease. A digest for a later set is compared by a call after this node has reached it.
func (c *digestComparison) setHolderDigest(digest *wire.HandoverDigest, verdict DigestVerdict) {
	c.isDisputedByHolder = digest != nil &&
		(verdict.IsDisputed || digest.SetNumber <= c.trust.GetLatestVerifier().MemberSet.Number && digest.Digest != c.computeDigest(digest.SetNumber))
	c.mayHolderResolve = c.mayHolderResolve && c.isUnresolved || c.isDisputedByHolder && !c.isUnresolved
	isConfirmed := c.mayHolderResolve && verdict.IsConfirmed && digest != nil && digest.SetNumber == c.trust.GetLatestVerifier().MemberSet.Number
	c.isUnresolved = c.isDisputedByHolder || c.isDisputed() || c.isUnresolved && !isConfirmed
}

// ExportDigest returns the digest for the latest member set, and the result of its comparison.
func (service *Service) ExportDigest() (*wire.HandoverDigest, DigestVerdict) {
	defer service.lockManager()()
	number := service.trust.GetLatestVerifier().MemberSet.Number
	verdict := DigestVerdict{IsDisputed: service.digests.isUnresolved, IsConfirmed: service.digests.isConfirmed()}
	return &wire.HandoverDigest{SetNumber: number, Digest: service.digests.computeDigest(number)}, verdict
}

// SetHolderDigest gives a standby the result of ExportDigest at the holder of the lease. A nil digest discards the previous one.
func (service *Service) SetHolderDigest(digest *wire.HandoverDigest, verdict DigestVerdict) {
	defer service.lockManager()()
	service.digests.setHolderDigest(digest, verdict)
	service.reportDispute()
}

// loadDispute precedes the first answer of the API.
func (service *Service) loadDispute() error {
	_, err := service.stateFiles.ReadFile(service.getDisputePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	service.digests.isUnresolved = true
	service.reportDispute()
	return err
}

func (service *Service) getDisputePath() string {
	return filepath.Join(service.identity.config.DataDirectory, disputeFileName)
}

// storeDispute makes the file match isHistoryDisputed. After an error, advanceManager calls it again at nextDisputeWrite.
func (service *Service) storeDispute() {
	var err error
	isDisputed := service.isHistoryDisputed.Load()
	if isDisputed {
		err = service.stateFiles.WriteFile(service.getDisputePath(), nil, 0o644)
	} else {
		err = service.stateFiles.RemoveFile(service.getDisputePath())
	}
	if err != nil && !service.hasDisputeWriteFailed {
		service.logger.Error("the next start would not know whether the handovers are disputed; retrying", "is_disputed", isDisputed, "error", err)
	}
	service.hasDisputeWriteFailed, service.nextDisputeWrite = err != nil, service.clock.ReadMonotonic()+disputeWriteInterval
	if err != nil {
		channels.SendSignal(service.events.Wake)
	}
}

// reportDispute reports no fork to the peers, because that would count towards halting them.
func (service *Service) reportDispute() {
	isDisputed := service.digests.isUnresolved || service.digests.isDisputedByHolder
	if service.isHistoryDisputed == nil || service.isHistoryDisputed.Swap(isDisputed) == isDisputed {
		return
	}
	if service.engine.WakeLoop(); isDisputed {
		service.logger.Error("more members than can be faulty, or this member's lease holder, dispute the handovers, so this node serves no certificates: its history may be forged with retired keys. "+
			"Compare member.set with other members'. If it differs, delete the data directory, the vote log, the votes.* files beside it and the restart marker, and restore member.set from a trusted member",
			"member_set", service.digests.dissentSetNumber, "members", slices.Sorted(maps.Keys(service.digests.dissenters)), "is_disputed_by_holder", service.digests.isDisputedByHolder)
	}
	service.storeDispute()
}
