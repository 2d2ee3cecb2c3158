package catchup

import (
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/pacemaker"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// maxQueuedCount bounds one peer's messages that wait for verification. Its oldest one gives way.
const maxQueuedCount = 4

// Received is a [wire.Certificate], a [wire.ComplaintCertificate] or a [wire.Chain] from Sender.
type Received struct {
	Sender *local.Peer
	Body   wire.Body
	// IsExpected is set if Sender is a collector, or the coordinator of this or an adjacent round.
	IsExpected bool
}

// getPriority puts expected senders first, because every faulty member can cause one failed check before it is an offender.
// Then come commit certificates: a member that is late needs neither the prepare certificate nor its own commit vote.
func (received Received) getPriority() (priority int) {
	if certificate, isCertificate := received.Body.(*wire.Certificate); isCertificate && certificate.Type == protocol.TypeCommit {
		priority = 1
	}
	if received.IsExpected {
		priority += 2
	}
	return priority
}

// lane verifies one message at a time, so the further copies of a certificate cost nothing.
type lane struct {
	queue []Received
	// running is nil while the lane is idle.
	running *Received
}

// Intake verifies the certificates that peers send. Each check either moves this member or exposes an offender, so anyone may send them.
type Intake struct {
	member    *local.Member
	pacemaker *pacemaker.Pacemaker
	// handleVerified takes each valid message. chain is empty for a complaint certificate.
	handleVerified func(received Received, chain verify.Chain)
	// A chain may take many checks, so it has its own lane.
	certificates, chains lane
	wait                 openBatchWait
}

// NewIntake returns the intake of member.
func NewIntake(member *local.Member, timers *pacemaker.Pacemaker, handleVerified func(Received, verify.Chain)) *Intake {
	return &Intake{member: member, pacemaker: timers, handleVerified: handleVerified}
}

// IsVerifying reports whether a single certificate from an expected sender is being verified.
func (intake *Intake) IsVerifying() bool {
	return intake.certificates.running != nil && intake.certificates.running.IsExpected
}

// HandleMessage queues received if it holds something new.
func (intake *Intake) HandleMessage(received Received) {
	m, target := intake.member, &intake.certificates
	switch body := received.Body.(type) {
	case *wire.Certificate:
		m.AttachHeader(body.Header)
	case *wire.Chain:
		if target = &intake.chains; len(body.Certificates) > 2*maxSyncCertificateCount {
			return
		}
		for index := range body.Certificates {
			m.AttachHeader(body.Certificates[index].Header)
		}
		intake.NoteChain(body)
	}
	if intake.buildJob(received) == nil {
		return
	}
	var indexes []int
	for index, held := range target.queue {
		if held.Sender == received.Sender {
			indexes = append(indexes, index)
		}
	}
	if target.queue = append(target.queue, received); len(indexes) >= maxQueuedCount {
		target.queue = slices.Delete(target.queue, indexes[0], indexes[0]+1)
	}
}

// buildJob returns nil unless received holds something new.
func (intake *Intake) buildJob(received Received) verify.Job {
	m := intake.member
	if m.IsOffender(received.Sender) {
		return nil
	}
	switch body := received.Body.(type) {
	case *wire.Certificate:
		if m.IsNew(&body.Statement) {
			return &verify.ChainJob{Verifier: m.Verifier, Certificates: []*wire.Certificate{body}}
		}
	case *wire.ComplaintCertificate:
		if intake.pacemaker.IsComplaintNew(body.Complaint) {
			return &verify.ComplaintJob{Verifier: m.Verifier, Certificate: body}
		}
	case *wire.Chain:
		if job := m.SelectNew(body); job != nil {
			return job
		}
	}
	return nil
}

// StartJobs gives each idle lane its next job.
func (intake *Intake) StartJobs() {
	for _, current := range []*lane{&intake.certificates, &intake.chains} {
		for current.running == nil && len(current.queue) > 0 {
			index := 0
			for other, queued := range current.queue {
				if queued.getPriority() > current.queue[index].getPriority() {
					index = other
				}
			}
			next := current.queue[index]
			current.queue = slices.Delete(current.queue, index, index+1)
			if job := intake.buildJob(next); job != nil {
				current.running = &next
				intake.member.StartJob(job, func() { intake.finishJob(current, next, job) })
			}
		}
	}
}

func (intake *Intake) finishJob(current *lane, received Received, job verify.Job) {
	var chain verify.Chain
	var isValid bool
	switch job := job.(type) {
	case *verify.ChainJob:
		chain, isValid = job.GetResult()
	case *verify.ComplaintJob:
		isValid = job.IsValid
	}
	if current.running = nil; !isValid {
		intake.member.MarkOffender(received.Sender)
		return
	}
	intake.handleVerified(received, chain)
	// The rest of a chain may belong to the member set that its start has led to.
	intake.HandleMessage(received)
}
