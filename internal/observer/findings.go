package observer

import (
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
)

// verifyProof returns the verifier of the member set in which proof is valid.
func (s *store) verifyProof(proof *protocol.Evidence) (*protocol.Verifier, error) {
	verifier, err := s.trust.FindVerifier(proof.First.MemberSetHash)
	if err == nil {
		_, err = verifier.VerifyEvidence(proof)
	}
	return verifier, err
}

// addProof stores verified evidence if it accuses a member that no stored proof of its member set does.
func (s *store) addProof(proof *protocol.Evidence) {
	// A reinstatement must first withdraw the earlier proof.
	s.followHandovers()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.appendProof(proof, s.hasLostHandover()) {
		s.saveFindings()
	}
}

// appendProof needs requiresConviction while a handover is lost, because expired keys would count as current.
func (s *store) appendProof(proof *protocol.Evidence, requiresConviction bool) (isAppended bool) {
	verifier, err := s.trust.FindVerifier(proof.First.MemberSetHash)
	if err != nil {
		return false
	}
	added := slices.DeleteFunc(verifier.MemberSet.ListIDs(proof.ComputeAccused()), func(id protocol.MemberID) bool {
		return !s.isAdmissible(verifier, id) || requiresConviction && !s.isConvicted(verifier, id) || slices.ContainsFunc(s.findings.Proofs, func(held evidence.Proof) bool {
			return held.Evidence.First.MemberSetHash == verifier.MemberSetHash && slices.Contains(held.Accused, id)
		})
	})
	if len(added) > 0 {
		s.findings.Proofs = append(s.findings.Proofs, evidence.Proof{Evidence: proof, Accused: added})
	}
	return len(added) > 0
}

func (s *store) recordFork(fork *archive.ForkError) {
	s.isForked.Store(true)
	s.logger.Error("fork detected: two valid certificates contradict each other; no further certificate is served", "error", fork)
	s.findings.Fork = &evidence.Fork{First: *fork.Stored, Second: *fork.Received}
	// Two commits of one round also identify the members that signed both.
	proof := protocol.NewEvidence(fork.Stored.BuildCommit(), fork.Received.BuildCommit())
	if _, err := s.verifyProof(proof); err == nil {
		s.appendProof(proof, false)
	}
	s.saveFindings()
	s.feed.NotifyArchiveChanged()
}

func (s *store) saveFindings() {
	err := s.handovers.Sync()
	if err == nil {
		err = evidencelog.SaveFindings(s.stateFiles, s.directory, s.findings)
	}
	if err != nil {
		s.reportFailure(fmt.Errorf("store evidence: %w", err))
	}
	s.updateAccused()
}

// isAdmissible reports whether a proof in verifier's member set counts against id. Retired keys may have leaked, and a source
// can withhold the handover that retires them, so without a conviction a recent header must show that they have not expired.
func (s *store) isAdmissible(verifier *protocol.Verifier, id protocol.MemberID) bool {
	latest := s.latest.Load()
	if latest == nil {
		return false
	}
	head := &latest.Header
	// No header follows a fork.
	isRecent := s.isForked.Load() || time.Since(time.UnixMilli(head.TimeUnixMillis)) <= protocol.RetentionTime
	return isRecent && !protocol.IsTermExpired(s.trust.GetTerm(verifier), head) || s.isConvicted(verifier, id)
}

// isConvicted requires a latest certificate.
func (s *store) isConvicted(verifier *protocol.Verifier, id protocol.MemberID) bool {
	return evidence.HasConvicted(s.trust, &s.latest.Load().Header, verifier, id)
}

// updateAccused derives the accused members and the missing proofs from the stored proofs.
func (s *store) updateAccused() {
	handovers := s.trust.ListHandovers()
	s.handoverCount = len(handovers)
	isAccused, retained := make(map[protocol.MemberID]bool), make([]*protocol.Evidence, 0, len(s.findings.Proofs))
	for _, proof := range s.findings.Proofs {
		verifier, err := s.trust.FindVerifier(proof.Evidence.First.MemberSetHash)
		if err != nil {
			continue
		}
		var added []protocol.MemberID
		for _, id := range proof.Accused {
			if s.trust.FindReinstatement(id, verifier.MemberSet.Number) == 0 && s.isAdmissible(verifier, id) {
				if isAccused[id] = true; !s.accused.IsAccused(id) {
					added = append(added, id)
				}
			}
		}
		if retained = append(retained, proof.Evidence); len(added) > 0 {
			s.accused.PublishEvidence(proof.Evidence, added)
		}
	}
	s.accused.SetRetainedProofs(retained)
	if latest := s.latest.Load(); latest != nil {
		s.missingProofCount.Store(uint64(len(audit.ListMissingProofs(handovers, retained, &latest.Header))))
	}
	s.accused.WithdrawEvidence(slices.DeleteFunc(s.accused.ListAccused(), func(id protocol.MemberID) bool { return isAccused[id] }))
}
