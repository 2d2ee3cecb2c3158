package sim

import "laketon.example/laketon/internal/protocol"

// getSealLag returns the seal lag of the member set of batch, or that of the current set if batch is not committed.
func (o *oracle) getSealLag(batch uint64) uint64 {
	if batch > o.getCommittedCount() {
		return uint64(o.getCurrentVerifier().MemberSet.Parameters.SealLag)
	}
	return uint64(o.getParameters(o.chain[batch].header).SealLag)
}

// listOutcomes returns the outcomes that header states, by batch. That of a void batch is nil.
func (o *oracle) listOutcomes(header *protocol.Header) map[uint64]*protocol.Hash {
	outcomes, sealLag := make(map[uint64]*protocol.Hash), uint64(o.getParameters(header).SealLag)
	if header.Batch > sealLag || header.SealDigest != nil {
		outcomes[header.Batch-sealLag] = header.SealDigest
	}
	for index, digest := range header.EarlySeals {
		if digest != nil {
			outcomes[header.Batch-1-uint64(index)] = digest
		}
	}
	return outcomes
}

// checkSeals checks that header keeps each outcome of parent that its seal lag covers, and that each new outcome is justified.
func (o *oracle) checkSeals(header, parent *protocol.Header) {
	parameters, inherited, actual := o.getParameters(header), o.listOutcomes(parent), o.listOutcomes(header)
	sealLag := uint64(parameters.SealLag)
	if header.RaisesSealLag {
		o.simulation.counts["raised seal lag"]++
	}
	o.checkSealMarks(header, parent)
	for distance := uint64(1); distance <= protocol.MaxSealLag; distance++ {
		batch := header.Batch - distance
		expected, wasFinal := inherited[batch]
		digest, isFinal := actual[batch]
		if distance == sealLag && digest != nil {
			o.simulation.counts["recorded seal"]++
		}
		switch {
		case wasFinal && distance <= sealLag:
			if !isFinal || (digest == nil) != (expected == nil) || digest != nil && *digest != *expected {
				o.reportViolation(PropertySeal, "batch=%d records digest=%v for batch %d, expected %v, which is already final",
					header.Batch, digest, batch, expected)
			}
		case !isFinal:
		case distance >= header.Batch:
			o.reportViolation(PropertySeal, "batch=%d records a seal at distance=%d, expected none before batch 1", header.Batch, distance)
		case digest == nil:
			if o.isBlockingSet(header, func(anchor takenAnchor) bool { return anchor.hasSeal }) {
				o.reportViolation(PropertySeal, "batch=%d voids a timely seal", header.Batch)
			}
		case distance == 1:
			o.checkSealedDigest(parent, *digest)
		default:
			o.checkSealedDigest(o.chain[batch].header, *digest)
		}
		if distance == protocol.MaxSealLag || header.EarlySeals[distance-1] == nil {
			continue
		}
		o.simulation.counts["early seal"]++
		if !wasFinal && distance > 1 {
			o.simulation.counts["early seal of an older batch"]++
		}
		if distance >= sealLag || parameters.Format < protocol.FormatV3 && sealLag != 2 {
			o.reportViolation(PropertySeal, "batch=%d has an early seal at distance=%d, expected none with version=%s sealLag=%d",
				header.Batch, distance, parameters.Format, sealLag)
		}
	}
}

// checkSealMarks derives the marks from which streams select their events, without [protocol.Verifier.DeriveChild].
func (o *oracle) checkSealMarks(header, parent *protocol.Header) {
	parameters := o.getParameters(header)
	isRaised := parameters.SealLag > o.getParameters(parent).SealLag
	var expected uint8
	for batch := range o.listOutcomes(parent) {
		if distance := header.Batch - batch; distance <= uint64(parameters.SealLag) && parameters.Format >= protocol.FormatV3 {
			expected |= 1 << (distance - 1)
		}
	}
	// The due batch of a raise is marked also if it precedes batch 1.
	if isRaised {
		expected |= 1 << (parameters.SealLag - 1)
	}
	if header.RepeatedSeals != expected || header.RaisesSealLag != isRaised {
		o.reportViolation(PropertySeal, "batch=%d has repeatedSeals=%#b raisesSealLag=%t, expected %#b and %t",
			header.Batch, header.RepeatedSeals, header.RaisesSealLag, expected, isRaised)
	}
}

func (o *oracle) checkSealedDigest(sealed *protocol.Header, digest protocol.Hash) {
	if o.simulation.members[sealed.Leader].isHonest() && !o.seals[sealed.BuildSealStatement(digest)] {
		o.reportViolation(PropertySeal, "batch=%d is recorded with digest=%s, which leader=%d did not seal", sealed.Batch, digest, sealed.Leader)
	} else {
		o.checkAvailability(sealed, digest)
	}
}
