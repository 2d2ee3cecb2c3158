// Package sim runs a cluster of the product's consensus engines and signers on a
// simulated network, clock and disk. One [Scenario] gives one sequence of events.
//
// A run has two phases. In the first, faults are drawn from the seed. In the
// second, only the lying members remain faulty, and every honest member must
// obtain new certificates within a bound. In both, an oracle that shares no code
// with the engine checks every statement and certificate.
package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/sim/model"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// Result summarizes a run.
type Result struct {
	// Digest covers every message and fault, with its time.
	Digest protocol.Hash
	// Counts tallies events by name, and lies by "behaviour " and its name.
	Counts map[string]int
	// RecoveryTime runs from the end of the faults until every honest member had made progress.
	RecoveryTime time.Duration
}

// Violation is a broken promise.
type Violation struct {
	Property Property
	Time     time.Duration
	Detail   string
}

func (violation *Violation) Error() string {
	return fmt.Sprintf("violation of %s at time=%s: %s", violation.Property, violation.Time, violation.Detail)
}

// Simulation is one run. It is not safe for concurrent use.
type Simulation struct {
	// Trace, if set, receives a line for each message, fault and delivered certificate.
	Trace io.Writer

	scenario Scenario
	random   *rand.Rand
	// now is the true time since the genesis.
	now       time.Duration
	queue     eventQueue
	digest    hash.Hash
	counts    map[string]int
	violation *Violation
	// actions holds the latest result of any engine, which saves an allocation.
	actions consensus.Actions
	// verificationNanos accumulates the costs of a meteredScheme.
	verificationNanos atomic.Int64

	verifier *protocol.Verifier
	trust    *protocol.TrustStore
	// members is indexed by member id.
	members []*member
	network network
	limits  Limits
	// sharedCoreBusyUntil is the end of the queued work under Limits.IsCoreShared.
	sharedCoreBusyUntil time.Duration
	oracle              *oracle
	coalition           coalition
	owners              owners
	isHealed            bool
	// disturbedUntil is the end of the latest fault at or between honest members.
	disturbedUntil time.Duration
	// onDelivery, if set, is called for each certificate that an honest member delivers.
	onDelivery func(*member, *protocol.Header)
	// onTimeRequest, if set, is called when a time request is answered or times out.
	onTimeRequest func(m *member, latency time.Duration, isAnswered bool)
}

// New returns a simulation whose members are about to start.
func New(scenario Scenario) *Simulation {
	s := &Simulation{
		scenario: scenario,
		random:   rand.New(rand.NewPCG(scenario.Seed, 1)),
		digest:   sha256.New(),
		counts:   make(map[string]int),
		network:  network{conditions: scenario.Network},
	}
	for index, keys := range s.generateKeys() {
		s.members = append(s.members, s.newMember(protocol.MemberID(index), keys, s.verifier.MemberSet.Members[index].MemberRecord))
	}
	s.appointLiars()
	s.addApplicants()
	s.oracle = newOracle(s)
	for _, m := range s.members {
		s.schedule(s.drawDuration(s.getPeriod()), m.ensureProcess)
	}
	return s
}

func (s *Simulation) generateKeys() (keys []signer.Keys) {
	if s.scenario.IsRealCryptography {
		curves := testnet.New(s.scenario.MemberCount, byte(s.scenario.Seed), s.scenario.Parameters)
		s.verifier, s.trust = curves.Verifier, curves.Trust
		for _, memberKeys := range curves.Keys {
			keys = append(keys, memberKeys)
		}
		return keys
	}
	genesis, verifier, modelKeys := model.NewNetwork(s.random, s.scenario.MemberCount, testnet.StartTimeUnixMillis, s.scenario.Parameters)
	if s.scenario.HasCancellingKeys {
		set := &genesis.MemberSet
		binary.BigEndian.PutUint64(set.Members[1].VoteKey[:], -binary.BigEndian.Uint64(set.Members[0].VoteKey[:]))
		modelKeys = model.NewScheme(set)
		verifier = protocol.NewVerifierWithScheme(genesis, set, model.Scheme(modelKeys))
	}
	if topology := &s.scenario.Network.Topology; s.scenario.Parameters.Format != protocol.FormatV1 && topology.getMaxRoundTrip() > 0 {
		for index := range genesis.MemberSet.Members {
			id := protocol.MemberID(index)
			if index < s.scenario.MisstatedSiteCount {
				id++
			}
			genesis.MemberSet.Members[index].Site = topology.getSiteName(id)
		}
		verifier = protocol.NewVerifierWithScheme(genesis, &genesis.MemberSet, verifier.Scheme)
	}
	if s.scenario.CoreCount > 0 {
		verifier = protocol.NewVerifierWithScheme(genesis, &genesis.MemberSet, meteredScheme{verifier.Scheme, &s.verificationNanos})
	}
	s.verifier, s.trust = verifier, protocol.NewTrustStoreWithVerifier(genesis, verifier)
	for _, memberKeys := range modelKeys {
		keys = append(keys, memberKeys)
	}
	return keys
}

// Run executes both phases. The error, if any, is the first [Violation].
func (s *Simulation) Run() (Result, error) {
	faultInjector{s}.scheduleFault()
	s.scheduleMemberChanges()
	s.scheduleUpgrades()
	s.scheduleAmendments()
	s.scheduleMove()
	s.monitorStalls(stallMonitor{})
	remaining := s.scenario.FaultDuration - s.now
	for range s.scenario.LongShutdownCount {
		part := s.drawDuration(remaining)
		s.runFor(part)
		s.runUntil(0, func() bool { s.shutDownCluster(longShutdownDuration); return true })
		remaining -= part
	}
	s.runFor(remaining)
	recoveryTime := s.checkProgress()
	if s.scenario.AreProofsShared {
		s.checkEvidence()
		s.checkNoCensorship()
		s.checkRetention()
	}
	for _, m := range s.members {
		for _, p := range m.processes {
			p.countLies()
		}
	}
	result := Result{Digest: protocol.Hash(s.digest.Sum(nil)), Counts: s.counts, RecoveryTime: recoveryTime}
	if s.violation != nil {
		return result, s.violation
	}
	return result, nil
}

func (s *Simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// runUntil executes events until isDone, a violation or the timeout, and reports whether isDone ended it.
func (s *Simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	defer func() {
		if cause := recover(); cause != nil {
			s.reportViolation(PropertyNoPanic, "%v\n%s", cause, debug.Stack())
		}
	}()
	end := s.now + max(0, timeout)
	for s.violation == nil {
		if isDone() {
			return true
		}
		next, isDue := s.queue.popEvent(end)
		if !isDue {
			s.now = end
			break
		}
		if s.now = next.time; next.run != nil {
			next.run()
		} else {
			next.receiver.receiveFrame(next.transmission, (*process).receiveMessage)
		}
	}
	return false
}

func (s *Simulation) schedule(delay time.Duration, run func()) {
	s.queue.pushEvent(event{time: s.now + max(0, delay), run: run})
}

func (s *Simulation) reportViolation(property Property, format string, arguments ...any) {
	if s.violation == nil {
		s.violation = &Violation{Property: property, Time: s.now, Detail: fmt.Sprintf(format, arguments...)}
	}
}

// recordEvent counts an event of member id and adds it to the digest.
func (s *Simulation) recordEvent(name string, id protocol.MemberID, content []byte) {
	s.counts[name]++
	s.digest.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(name), uint64(s.now)), uint32(id)))
	s.digest.Write(content)
	if s.Trace != nil && content == nil {
		s.writeTrace(id, "%s", name)
	}
}

func (s *Simulation) writeTrace(id protocol.MemberID, format string, arguments ...any) {
	_, _ = fmt.Fprintf(s.Trace, "%10.4f member=%d %s\n", s.now.Seconds(), id, fmt.Sprintf(format, arguments...))
}

func (s *Simulation) getPeriod() time.Duration { return s.scenario.Parameters.GetPeriod() }

// drawDuration returns a uniform duration from 0 to limit.
func (s *Simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *Simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *Simulation) drawHash() (value protocol.Hash) {
	binary.BigEndian.PutUint64(value[:], s.random.Uint64())
	return value
}

// requireSuccess panics on an error that only a bug can cause. The run reports the panic with its seed.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
