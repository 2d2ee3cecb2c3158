package check

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// recording is a history with its run and its verified documents.
type recording struct {
	*history.History
	run   *history.Run
	trust *protocol.TrustStore
	// parameters and period are those of the genesis.
	parameters protocol.Parameters
	period     time.Duration
	isLiar     map[protocol.MemberID]bool
	// observed holds the times at which each honest member had a subscriber.
	observed map[protocol.MemberID]spans
	// end is the last instant at which any member was observed.
	end       history.Instant
	documents []verifiedDocument
}

func newRecording(recorded *history.History) (*recording, error) {
	c := &recording{History: recorded, isLiar: make(map[protocol.MemberID]bool), observed: make(map[protocol.MemberID]spans)}
	if err := c.readRun(); err != nil {
		return nil, err
	}
	for _, record := range c.Records {
		if record.Observed != nil {
			c.end = record.At
			for _, member := range record.Observed.Members {
				if !c.isLiar[member] {
					c.observed[member] = append(c.observed[member], span{record.Observed.Start, record.At}).mergeSpans()
				}
			}
		}
	}
	c.verifyDocuments()
	return c, nil
}

// readRun accepts copies of one run record, because each machine of a run may write it.
func (c *recording) readRun() error {
	for _, record := range c.Records {
		if record.Run == nil {
			continue
		}
		if c.run != nil && (c.run.Start != record.Run.Start || !bytes.Equal(c.run.Genesis, record.Run.Genesis)) {
			return fmt.Errorf("file %s describes a second run, expected the files of one", c.Files[record.FileIndex])
		}
		c.run = record.Run
	}
	if c.run == nil {
		return errors.New("no file describes the run, expected the history of the process that started it")
	}
	genesis, err := document.ParseGenesis(c.run.Genesis)
	if err != nil {
		return err
	}
	if c.trust, err = genesis.NewTrustStore(); err != nil {
		return err
	}
	c.parameters, c.period = genesis.Parameters, genesis.Parameters.GetPeriod()
	for _, member := range c.run.Byzantine {
		c.isLiar[member] = true
	}
	for index := range c.run.Expectations {
		err = errors.Join(err, c.run.Expectations[index].Validate(c.run.Duration))
	}
	return err
}

func (c *recording) listObservedMembers() []protocol.MemberID {
	return slices.Sorted(maps.Keys(c.observed))
}

func (c *recording) listGenesisMembers() (members []protocol.MemberID) {
	for _, member := range c.trust.GetGenesis().MemberSet.Members {
		members = append(members, member.ID)
	}
	return members
}

// listPolledMembers returns the honest members whose accused a client asked for.
func (c *recording) listPolledMembers() []protocol.MemberID {
	isPolled := make(map[protocol.MemberID]bool)
	for _, record := range c.Records {
		if record.Answer != nil && record.Answer.Kind == history.RequestAccused && !c.isLiar[record.Answer.Member] {
			isPolled[record.Answer.Member] = true
		}
	}
	return slices.Sorted(maps.Keys(isPolled))
}

// formatInstant returns instant as an offset into the run.
func (c *recording) formatInstant(instant history.Instant) string {
	return fmt.Sprintf("%.3fs", instant.Sub(c.run.Start).Seconds())
}

// getWindow returns the part of the run between two offsets.
func (c *recording) getWindow(from, to history.Duration) span {
	return span{c.run.Start.Add(time.Duration(from)), c.run.Start.Add(time.Duration(to))}
}

func (c *recording) getVerifier(header *certifiedHeader) *protocol.Verifier {
	verifier, _ := c.trust.FindVerifier(header.MemberSetHash) // The header's certificate has passed verification.
	return verifier
}

func (c *recording) getParameters(header *protocol.Header) protocol.Parameters {
	verifier, _ := c.trust.FindVerifier(header.MemberSetHash) // The header's certificate has passed verification.
	return verifier.MemberSet.Parameters
}

func (c *recording) getTimeBound(header *protocol.Header) time.Duration {
	return time.Duration(c.getParameters(header).MaxTimeErrorMillis)*time.Millisecond + clockTolerance
}

func (c *recording) listConvicted(header *certifiedHeader) []protocol.MemberID {
	return c.getVerifier(header).MemberSet.ListIDs(header.Convicted)
}

// getSite returns the name of the site of member, or "" in a run without sites.
func (c *recording) getSite(member protocol.MemberID) string {
	if int(member) >= len(c.run.Sites) {
		return ""
	}
	return c.run.Sites[member]
}

func (c *recording) findHost(member protocol.MemberID) int {
	return int(member) % max(c.run.HostCount, 1)
}
