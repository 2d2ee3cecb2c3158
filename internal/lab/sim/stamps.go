package sim

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/stamp"
	"laketon.example/laketon/internal/wire"
)

// maxStampIntervalPeriods bounds the time between two requests to one member.
const maxStampIntervalPeriods = 5

// stampClients makes time requests to the product's stamp pool, as a node's clients do.
type stampClients struct {
	*stamp.Pool
	process *process
	waiting []*stampRequest
}

type stampRequest struct {
	stamp.Request
	leaf protocol.StampLeaf
	// committedCount is the number of batches that were committed anywhere before the request.
	committedCount uint64
	requestedAt    time.Duration
}

func (p *process) startStampClients() *stampClients {
	clients := &stampClients{process: p, Pool: stamp.NewPool(stamp.Config{DrawSalt: p.simulation.drawHash, WakeEngine: p.scheduleWake})}
	clients.scheduleRequest()
	return clients
}

// CutTree implements [consensus.StampSource], and shows the oracle each root.
func (clients *stampClients) CutTree(batch uint64) (root *protocol.Hash, isCarrying bool) {
	if root, isCarrying = clients.Pool.CutTree(batch); root != nil {
		observed := &clients.process.observed
		observed.stampRoots = append(observed.stampRoots, stampRoot{batch, *root})
	}
	return root, isCarrying
}

func (clients *stampClients) scheduleRequest() {
	p, s := clients.process, clients.process.simulation
	p.runAfter(s.drawDuration(cmp.Or(s.scenario.MaxStampInterval, maxStampIntervalPeriods*s.getPeriod())), func() {
		clients.scheduleRequest()
		// Every client uses one nonce, so that only the pool can make an answer fresh.
		request := &stampRequest{leaf: protocol.NewNonceLeaf([]byte{1}), committedCount: s.oracle.getCommittedCount(), requestedAt: s.now}
		var err error
		request.Request, err = clients.AddLeaves(request.leaf)
		requireSuccess(err)
		clients.waiting = append(clients.waiting, request)
		isAnswerRequired := s.scenario.AreStampsGuaranteed && p.isHonest() && p.status.State == consensus.StateVoting
		timeout := cmp.Or(s.scenario.StampWait, s.scenario.Parameters.GetStampTimeout())
		p.runAfter(timeout, func() { clients.expireRequest(request, timeout, isAnswerRequired) })
	})
}

func (clients *stampClients) expireRequest(request *stampRequest, timeout time.Duration, isAnswerRequired bool) {
	p, s := clients.process, clients.process.simulation
	index := slices.Index(clients.waiting, request)
	if index < 0 {
		return
	}
	clients.waiting = slices.Delete(clients.waiting, index, index+1)
	clients.CancelRequest(request.Request)
	if s.onTimeRequest != nil {
		s.onTimeRequest(p.member, timeout, false)
	}
	// A silent liar sends no stamp root, so it refuses every request of its own clients.
	if p.isHonest() {
		s.counts["refused time request"]++
	}
	if isAnswerRequired {
		s.reportViolation(PropertyStamp, "member=%d has no receipt after timeout=%s and %d further batches",
			p.id, timeout, s.oracle.getCommittedCount()-request.committedCount)
	}
}

func (clients *stampClients) handleCommits(commits []consensus.Commit) {
	if len(commits) > 0 {
		clients.performOutput(clients.HandleCommits(route.ListStampCommits(commits)))
	}
}

func (clients *stampClients) handleMessage(from protocol.MemberID, body wire.Body) {
	output, _ := clients.HandleMessage(from, body)
	clients.performOutput(output)
}

// performOutput sends nothing for a liar, which therefore carries no root.
func (clients *stampClients) performOutput(output stamp.Output) {
	p := clients.process
	if !p.isHonest() {
		output.Sends, output.Proofs = nil, nil
	}
	for _, send := range slices.Concat(output.Sends, output.Proofs) {
		receivers := []protocol.MemberID{send.To}
		if send.SampleSize > 0 {
			receivers = nil
			for _, index := range p.simulation.random.Perm(len(p.simulation.members)) {
				if id := protocol.MemberID(index); id != p.id && len(receivers) < send.SampleSize {
					receivers = append(receivers, id)
				}
			}
			p.simulation.counts["carry request"] += len(receivers)
		}
		p.sendMessages([]consensus.Send{{To: receivers, Message: &wire.Message{Body: send.Body}}})
	}
	for _, group := range output.Covered {
		group.PublishInclusion()
	}
	if len(output.Covered) > 0 {
		clients.waiting = slices.DeleteFunc(clients.waiting, clients.checkReceipt)
	}
}

// checkReceipt reports whether request is answered, and checks the answer.
func (clients *stampClients) checkReceipt(request *stampRequest) bool {
	select {
	case <-request.GetPublished():
	default:
		return false
	}
	p, s, inclusion := clients.process, clients.process.simulation, request.GetInclusion()
	receipt := protocol.Receipt{Leaf: request.leaf, Paths: append(protocol.PathChain{request.BuildPath(0)}, inclusion.Paths...), Certificate: *inclusion.Certificate}
	if batch := receipt.Certificate.Header.Batch; receipt.VerifyInclusion() != nil || batch <= request.committedCount {
		s.reportViolation(PropertyStamp, "member=%d gave a receipt in batch=%d, expected valid paths and a batch after %d", p.id, batch, request.committedCount)
	}
	if s.onTimeRequest != nil {
		s.onTimeRequest(p.member, s.now-request.requestedAt, true)
	}
	if s.counts["receipt"]++; len(receipt.Paths) > 3 {
		s.counts["carried receipt"]++
	}
	return true
}
