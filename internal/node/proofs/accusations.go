package proofs

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
)

// handleProofs passes the machine's proofs to the writer, and to clients and the engine once they are durable.
func (service *Service) handleProofs(output *evidence.Output) {
	if output.HasProofChange {
		service.writer.queueProofs(service.machine.ListProofs())
	}
	if service.awaitsProofSync {
		service.awaitsProofSync = false
		channels.SendSignal(service.writer.urgent)
	}
	service.withdrawAccusations(output.Released)
	// The successor of a machine repeats its accusations.
	for index := range output.Proofs {
		output.Proofs[index].Accused = slices.DeleteFunc(output.Proofs[index].Accused, service.config.Accused.IsAccused)
	}
	// A restriction ends with the process, so it need not wait.
	for _, proof := range output.Proofs {
		for _, id := range proof.Accused {
			service.config.Admission.AddAccused(id, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
		}
	}
	durable := service.writer.getDurableProofs()
	if output.HasProofChange || service.hasUnsavedProof {
		service.publishRetained(durable)
	}
	service.unpublished = slices.DeleteFunc(append(service.unpublished, output.Proofs...), func(proof evidence.Proof) bool {
		if len(proof.Accused) > 0 && durable[proof.Evidence] {
			service.publishAccusation(proof)
		}
		return len(proof.Accused) == 0 || durable[proof.Evidence]
	})
	service.publishProvisional(durable)
	isFailing, isSlow := service.writer.getFault()
	service.config.ReportWriteFault(isFailing && len(service.unpublished) > 0, isSlow && len(service.unpublished) > 0)
}

func (service *Service) withdrawAccusations(released []protocol.MemberID) {
	service.config.Accused.WithdrawEvidence(released)
	for _, id := range released {
		service.config.Admission.RemoveAccused(id)
	}
	for index := range service.unpublished {
		proof := &service.unpublished[index]
		proof.Accused = slices.DeleteFunc(proof.Accused, func(id protocol.MemberID) bool { return slices.Contains(released, id) })
	}
}

func (service *Service) publishRetained(durable map[*protocol.Evidence]bool) {
	var retained []*protocol.Evidence
	proofs := service.machine.ListProofs()
	for _, proof := range proofs {
		if durable[proof.Evidence] {
			retained = append(retained, proof.Evidence)
		}
	}
	service.config.Accused.SetRetainedProofs(retained)
	service.hasUnsavedProof = len(retained) < len(proofs)
}

// requestProvedAge returns nil without a provisional proof, because each request keeps the node stamping nonces.
func (service *Service) requestProvedAge() *time.Duration {
	if len(service.machine.ListProvisionalProofs()) == 0 {
		return nil
	}
	age, isProved := service.config.RequestProvedAge()
	if !isProved {
		return nil
	}
	return &age
}

func (service *Service) publishProvisional(durable map[*protocol.Evidence]bool) {
	provisional := make(map[*protocol.Evidence][]protocol.MemberID)
	for _, proof := range service.machine.ListProvisionalProofs() {
		if durable[proof.Evidence] {
			provisional[proof.Evidence] = proof.Accused
		}
	}
	if !maps.EqualFunc(provisional, service.provisional, slices.Equal) {
		service.provisional = provisional
		service.config.Accused.SetProvisionalProofs(provisional)
	}
}

func (service *Service) publishAccusation(proof evidence.Proof) {
	service.config.Logger.Warn("members signed conflicting statements", "accused", proof.Accused, "first", proof.Evidence.First.Statement, "second", proof.Evidence.Second.Statement)
	service.config.Accused.PublishEvidence(proof.Evidence, proof.Accused)
	service.config.Engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) {
		for _, id := range proof.Accused {
			engine.AddConviction(now, id, proof.Evidence)
		}
	})
}
