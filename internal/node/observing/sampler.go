package observing

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/observation"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// requestsPerPeer is how often each peer is asked for its clock and releases in one interval.
	requestsPerPeer = 4
	// maxRoundTrip bounds the error of a clock sample, which is half its round trip.
	maxRoundTrip = time.Second
)

// memberSamples holds one member's samples of one interval.
type memberSamples struct {
	Sums, Counts [observation.ColumnRelease]float64
	Releases     [2]observation.Release
}

type intervalSamples struct {
	Interval observation.Interval
	Members  map[protocol.MemberID]memberSamples
}

type request struct {
	nonce  uint64
	sentAt time.Duration
}

func (service *Service) addSampleLocked(id protocol.MemberID, column observation.Column, value float64) {
	samples := service.current.Members[id]
	samples.Sums[column] += value
	samples.Counts[column]++
	service.current.Members[id] = samples
}

func convertToShare(isSet bool) float64 {
	if isSet {
		return observation.FullShare
	}
	return 0
}

// RecordVote takes the result of one sampled round for member id.
func (service *Service) RecordVote(id protocol.MemberID, hasVoted bool) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	service.addSampleLocked(id, observation.ColumnVoteShare, convertToShare(hasVoted))
}

// RecordTrace attributes the wait of a batch to the coordinator of its first round, unless this node was paused or no quorum was present.
func (service *Service) RecordTrace(trace *explain.Trace) {
	verifier := service.config.Trust.GetLatestVerifier()
	presentCount := verifier.GetMemberCount()
	for _, ids := range trace.Missing {
		presentCount -= len(ids)
	}
	if trace.Batch > 1 && trace.PausedMillis == 0 && presentCount >= verifier.QuorumSize {
		service.mutex.Lock()
		defer service.mutex.Unlock()
		service.addSampleLocked(trace.Rounds[0].Coordinator, observation.ColumnWaitMillis, float64(trace.WaitMillis))
	}
}

// HandleMessage takes a message that a link has authenticated as sent by from. Admission bounds the rate of requests.
func (service *Service) HandleMessage(from protocol.MemberID, body wire.Body) {
	switch body := body.(type) {
	case *wire.ReleaseRequest:
		releases, clock := service.releases.Load(), wire.ClockReply{Nonce: body.Nonce, UnixNanos: service.config.ReadClock().UnixNanos}
		service.config.SendMessage(&wire.Message{Body: &wire.ReleaseReply{ClockReply: clock, Release: string(releases[0]), StagedRelease: string(releases[1])}}, from)
	case *wire.ReleaseReply:
		now := service.config.ReadClock()
		service.mutex.Lock()
		defer service.mutex.Unlock()
		if sent, isAwaited := service.requests[from]; isAwaited && sent.nonce == body.Nonce {
			delete(service.requests, from)
			service.setReleasesLocked(from, [2]observation.Release{observation.Release(body.Release), observation.Release(body.StagedRelease)})
			if roundTrip := now.Monotonic - sent.sentAt; roundTrip <= maxRoundTrip {
				service.addSampleLocked(from, observation.ColumnClockOffsetMillis, (float64(body.UnixNanos)-float64(now.UnixNanos)+float64(roundTrip/2))/1e6)
			}
		}
	}
}

func (service *Service) setReleasesLocked(id protocol.MemberID, releases [2]observation.Release) {
	samples := service.current.Members[id]
	samples.Releases = releases
	service.current.Members[id] = samples
}

// sampleMembers does nothing at a node with fewer than f links, such as a standby, whose view says nothing about the others.
func (service *Service) sampleMembers(tickCount int) {
	config, members := &service.config, service.config.Trust.GetLatestVerifier().MemberSet.Members
	var peers []protocol.MemberID
	for index := range members {
		if id := members[index].ID; id != config.Self && config.IsLinked(id) {
			peers = append(peers, id)
		}
	}
	if len(peers) < protocol.ComputeFaultLimit(len(members)) {
		return
	}
	service.mutex.Lock()
	for index := range members {
		id := members[index].ID
		service.addSampleLocked(id, observation.ColumnLinkedShare, convertToShare(id == config.Self || config.IsLinked(id)))
	}
	service.addSampleLocked(config.Self, observation.ColumnClockOffsetMillis, 0)
	service.setReleasesLocked(config.Self, *service.releases.Load())
	sent, recipients := request{rand.Uint64(), config.ReadClock().Monotonic}, []protocol.MemberID(nil)
	for range min(len(peers), requestsPerPeer*len(peers)/tickCount+1) {
		service.requestCount++
		id := peers[(service.requestCount+int(config.Self))%len(peers)]
		service.requests[id], recipients = sent, append(recipients, id)
	}
	service.mutex.Unlock()
	config.SendMessage(&wire.Message{Body: &wire.ReleaseRequest{ClockRequest: wire.ClockRequest{Nonce: sent.nonce}}}, recipients...)
}

// buildObservation lists the valid releases, the most frequent first. The others count as unknown.
func (samples *intervalSamples) buildObservation(self protocol.MemberID, verifier *protocol.Verifier) observation.Observation {
	counts := make(map[observation.Release]int)
	for _, member := range samples.Members {
		for _, release := range member.Releases {
			if release.IsValid() {
				counts[release]++
			}
		}
	}
	releases := slices.SortedFunc(maps.Keys(counts), func(a, b observation.Release) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	releases = releases[:min(len(releases), observation.MaxReleaseCount)]
	rows := make([]observation.Row, verifier.GetMemberCount())
	for index := range rows {
		member, row := samples.Members[verifier.MemberSet.Members[index].ID], &rows[index]
		for column := range row {
			row[column] = observation.Unknown
		}
		for column, count := range member.Counts {
			if count > 0 {
				row[column] = int32(min(max(math.Round(member.Sums[column]/count), -math.MaxInt32), math.MaxInt32))
			}
		}
		for offset, release := range member.Releases {
			if releaseIndex := slices.Index(releases, release); releaseIndex >= 0 {
				row[int(observation.ColumnRelease)+offset] = int32(releaseIndex)
			}
		}
	}
	return observation.Observation{Interval: samples.Interval, Observer: self, MemberSetHash: verifier.MemberSetHash, Releases: releases, Cells: observation.EncodeRows(rows)}
}
