package sim

import (
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/sim/model"
	"laketon.example/laketon/internal/protocol"
)

// storerKey identifies the one shard that an honest member's gateway stores for a batch.
type storerKey struct {
	member protocol.MemberID
	batch  uint64
}

// collectAvailability acts as the gateways among which the leader of header disperses digest. It needs the model.
// A lying storer signs every digest of a lying leader. It withholds its signature from an honest one, or sometimes forges it.
// A lying leader disperses to as few honest storers as the threshold allows, or to one fewer.
func (s *Simulation) collectAvailability(header *protocol.Header, digest protocol.Hash) *protocol.Availability {
	verifier := s.oracle.verifiers[header.MemberSetHash]
	if !verifier.MemberSet.Parameters.HasGateway() {
		return nil
	}
	keys, message := model.NewScheme(verifier.MemberSet), protocol.GatewayStorage.BuildMessage(verifier.NetworkID, header.Batch, digest)
	isLeaderLying, maxShareCount := s.members[header.Leader].isLiar, len(keys)
	if isLeaderLying {
		maxShareCount = protocol.ComputeStorerThreshold(len(keys)) - pickOne(s.random, 0, 0, 0, 1)
	}
	var shares []protocol.MemberShare
	for index, member := range verifier.MemberSet.Members {
		if s.members[member.ID].isLiar && isLeaderLying {
			shares = append(shares, protocol.MemberShare{SignerIndex: index, Share: keys[index].SignVote(message)})
		} else if s.members[member.ID].isLiar && s.random.IntN(4*len(keys)) == 0 {
			shares = append(shares, protocol.MemberShare{SignerIndex: index, Share: keys[index].SignVote(nil)})
		}
	}
	for _, index := range s.random.Perm(len(keys)) {
		key := storerKey{verifier.MemberSet.Members[index].ID, header.Batch}
		if _, hasStored := s.oracle.storedDigests[key]; !hasStored && !s.members[key.member].isLiar && s.hasGateway(key.member) && len(shares) < maxShareCount {
			s.oracle.storedDigests[key] = digest
			shares = append(shares, protocol.MemberShare{SignerIndex: index, Share: keys[index].SignVote(message)})
		}
	}
	availability, _ := verifier.AggregateAvailability(header.Batch, digest, shares)
	return availability
}

func (s *Simulation) hasGateway(id protocol.MemberID) bool {
	return int(id) >= s.scenario.AbsentGatewayCount
}

// signForGateway acts as the gateway of p, which asks for a signature in each batch.
func (p *process) signForGateway(header *protocol.Header) {
	if s := p.simulation; s.oracle.verifiers[header.MemberSetHash].MemberSet.Parameters.HasGateway() && s.hasGateway(p.id) {
		p.postEvent(func(consensus.Instant) {
			if _, err := p.engine.AdmitGatewayStatement(protocol.GatewayStatement{Kind: protocol.GatewayRun, Batch: header.Batch}); err != nil {
				s.counts["refused gateway statement"]++
			}
		})
	}
}

// checkAvailability requires that enough honest members store digest, a seal of sealed, to rebuild it after the tolerated losses.
func (o *oracle) checkAvailability(sealed *protocol.Header, digest protocol.Hash) {
	set, storerCount := o.verifiers[sealed.MemberSetHash].MemberSet, 0
	if !set.Parameters.HasGateway() {
		return
	}
	for _, member := range set.Members {
		if stored, hasStored := o.storedDigests[storerKey{member.ID, sealed.Batch}]; hasStored && stored == digest {
			storerCount++
		}
	}
	if expected := protocol.ComputeDataShardCount(len(set.Members)) + protocol.ComputeShardLossLimit(len(set.Members)); storerCount < expected {
		o.reportViolation(PropertySeal, "batch=%d is sealed with digest=%s and honestStorerCount=%d, expected at least %d", sealed.Batch, digest, storerCount, expected)
	}
}
