// Package floor measures the parts of the least wait that a run's machines allow. Once in each period, every probe
// sends a datagram to every probe, and then does one member's unavoidable work. Package check combines the parts.
package floor

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
)

// Command is the subcommand for which this executable must call [RunProbe], with the JSON file of a [Config].
const Command = "floor-probe"

const (
	// datagramSize is that of a vote. The first eight bytes hold the round and the sender.
	datagramSize = 128
	// tripTimeout is how long a round's record waits for its datagrams.
	tripTimeout = 3 * time.Second
	// resolution keeps the history small.
	resolution = 100 * time.Microsecond
	// signatureCheckCount is the number of pairing checks from the votes to a client: one at the member, and one at the client.
	signatureCheckCount = 2
)

// copyOffsets are the send times of a datagram's copies, which mask independent loss and a burst.
var copyOffsets = []time.Duration{0, 5 * time.Millisecond, 35 * time.Millisecond}

// Config describes one probe.
type Config struct {
	// Addresses holds the UDP address of each probe. Index is this one's, which listens on ListenAddress.
	Addresses     []string
	Index         int
	ListenAddress string
	// Filter applies to the probe's socket.
	Filter wan.Filter
	// Round i measures for the slot that starts i periods after Start.
	Start      time.Time
	Period     time.Duration
	RoundCount int
	// SyncFile is a new file on the members' disk.
	SyncFile         string
	HistoryDirectory string
}

// getSendTime lies a third of a period into the slot, so that the probe and the delivery of the certificate do not compete.
func (config *Config) getSendTime(round int) time.Time {
	return config.Start.Add(time.Duration(round)*config.Period + config.Period/3)
}

type probe struct {
	Config
	socket      *net.UDPConn
	peers       []*net.UDPAddr
	syncFile    *os.File
	verifier    *protocol.Verifier
	certificate *protocol.SignedStatement
	history     *history.Writer

	// mutex guards samples, which holds the rounds that are not yet written.
	mutex   sync.Mutex
	samples map[int]*history.Probe
}

// RunProbe measures from the next round on, and returns once ctx has ended.
func RunProbe(ctx context.Context, config Config) (err error) {
	network := testnet.New(protocol.MinMemberCount, 0, protocol.GetDefaultParameters())
	p := &probe{Config: config, verifier: network.Verifier, samples: make(map[int]*history.Probe)}
	p.certificate = network.BuildChain(1, nil)[0].BuildCommit()
	if err := p.openSocket(); err != nil {
		return fmt.Errorf("open the socket of probe %d: %w", config.Index, err)
	}
	var receiver sync.WaitGroup
	receiver.Go(p.receiveDatagrams)
	defer receiver.Wait()
	defer func() { err = errors.Join(err, p.socket.Close()) }()
	if p.syncFile, err = os.Create(config.SyncFile); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.syncFile.Close()) }()
	if p.history, err = history.CreateWriter(config.HistoryDirectory, "floor"); err != nil {
		return err
	}
	// The first sync allocates the block, which a vote log has done in advance.
	if err = p.performWork(); err == nil {
		err = p.runRounds(ctx)
	}
	if ctx.Err() != nil || err == nil {
		<-ctx.Done()
		err = nil
	}
	p.writeSamples(time.Now())
	return errors.Join(err, p.history.Close())
}

func (p *probe) openSocket() error {
	for _, address := range p.Addresses {
		peer, err := net.ResolveUDPAddr("udp", address)
		if err != nil {
			return err
		}
		p.peers = append(p.peers, peer)
	}
	attachFilter, err := p.Filter.CompileProgram()
	if err != nil {
		return err
	}
	listener := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error { return attachFilter(socket) }}
	socket, err := listener.ListenPacket(context.Background(), "udp", p.ListenAddress)
	if err == nil {
		p.socket = socket.(*net.UDPConn)
	}
	return err
}

func (p *probe) runRounds(ctx context.Context) error {
	firstRound := 0
	for firstRound < p.RoundCount && time.Now().After(p.getSendTime(firstRound)) {
		firstRound++
	}
	datagram := make([]byte, datagramSize)
	binary.BigEndian.PutUint32(datagram[4:], uint32(p.Index))
	for round := firstRound; round < p.RoundCount; round++ {
		binary.BigEndian.PutUint32(datagram, uint32(round))
		for _, offset := range copyOffsets {
			if err := devnet.SleepFor(ctx, time.Until(p.getSendTime(round).Add(offset))); err != nil {
				return err
			}
			for _, peer := range p.peers {
				_, _ = p.socket.WriteToUDP(datagram, peer) // A failed send is a lost packet.
			}
		}
		startedAt := time.Now()
		if err := p.performWork(); err != nil {
			return err
		}
		workDuration := max(time.Since(startedAt).Round(resolution), resolution)
		p.updateSample(round, func(sample *history.Probe) { sample.WorkMicros = workDuration.Microseconds() })
		p.writeSamples(time.Now().Add(-tripTimeout))
	}
	return nil
}

func (p *probe) performWork() error {
	for range signatureCheckCount {
		if err := p.verifier.VerifyQuorum(p.certificate); err != nil {
			return err
		}
	}
	if _, err := p.syncFile.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(history.ReadClock())), 0); err != nil {
		return err
	}
	return atomicfile.SyncData(p.syncFile)
}

// receiveDatagrams returns once the socket is closed.
func (p *probe) receiveDatagrams() {
	datagram := make([]byte, datagramSize)
	for {
		byteCount, err := p.socket.Read(datagram)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		round, sender := int(binary.BigEndian.Uint32(datagram)), int(binary.BigEndian.Uint32(datagram[4:]))
		if byteCount != datagramSize || round < 0 || round >= p.RoundCount || sender < 0 || sender >= len(p.peers) {
			continue
		}
		trip := max(time.Since(p.getSendTime(round)), 0).Round(resolution)
		p.updateSample(round, func(sample *history.Probe) {
			if sample.TripMicros[sender] == history.LostTrip {
				sample.TripMicros[sender] = trip.Microseconds()
			}
		})
	}
}

func (p *probe) updateSample(round int, update func(*history.Probe)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.samples[round] == nil {
		p.samples[round] = &history.Probe{Index: p.Index, Round: round, TripMicros: slices.Repeat([]int64{history.LostTrip}, len(p.peers))}
	}
	update(p.samples[round])
}

// writeSamples ends the rounds that were due before cutoff. It drops those in which this probe did not run.
func (p *probe) writeSamples(cutoff time.Time) {
	var due []*history.Probe
	p.mutex.Lock()
	for round, sample := range p.samples {
		if p.getSendTime(round).Before(cutoff) {
			due = append(due, sample)
			delete(p.samples, round)
		}
	}
	p.mutex.Unlock()
	for _, sample := range due {
		if sample.WorkMicros > 0 {
			p.history.WriteRecord(history.Record{At: history.NewInstant(p.getSendTime(sample.Round)), Probe: sample})
		}
	}
}
