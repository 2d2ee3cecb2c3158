package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var listedAddress, observedAddress = netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")

// pathDriver runs a pathState on a simulated clock, against a peer that responds at one address.
type pathDriver struct {
	*pathState
	now               time.Time
	respondingAddress netip.AddrPort
	roundTrip         time.Duration
	isInUse           bool
}

func newPathDriver(respondingAddress netip.AddrPort) *pathDriver {
	return &pathDriver{newPathState(listedAddress, time.Millisecond, time.Second), time.Unix(0, 0), respondingAddress, time.Millisecond, false}
}

// advanceClock returns the number of probes sent within duration.
func (driver *pathDriver) advanceClock(duration time.Duration) (probeCount int) {
	for range duration / monitorInterval {
		driver.now = driver.now.Add(monitorInterval)
		probes, _ := driver.advanceState(driver.now, driver.isInUse)
		probeCount += len(probes)
		for _, probe := range probes {
			if probe.address == driver.respondingAddress {
				driver.handleResponse(driver.now, probe.challenge, driver.roundTrip)
			}
		}
	}
	return probeCount
}

func TestProbeConfirmedPathOnlyWhileInUse(t *testing.T) {
	driver := newPathDriver(listedAddress)
	require.Equal(t, 1, driver.advanceClock(time.Hour))
	require.Equal(t, &listedAddress, driver.destination.Load())
	driver.isInUse = true
	require.Equal(t, 12, driver.advanceClock(time.Minute))
}

func TestLoseDatagramsAfterConsecutiveUnansweredProbes(t *testing.T) {
	driver := newPathDriver(listedAddress)
	driver.advanceClock(time.Minute)
	driver.isInUse, driver.respondingAddress = true, netip.AddrPort{}
	driver.advanceClock(maxUnansweredCount * monitorInterval)
	require.NotNil(t, driver.destination.Load())
	driver.advanceClock(monitorInterval)
	require.Nil(t, driver.destination.Load())
	driver.isInUse = false
	require.InDelta(t, 450, driver.advanceClock(time.Hour), 10)
	driver.respondingAddress = listedAddress
	driver.advanceClock(maxProbeInterval)
	require.NotNil(t, driver.destination.Load())
}

func TestConfirmAddressOnlyByItsOwnChallenge(t *testing.T) {
	driver := newPathDriver(netip.AddrPort{})
	driver.handleResponse(driver.now, challenge{}, 0)
	require.Nil(t, driver.destination.Load())
	probes := driver.handleProbe(driver.now, observedAddress)
	require.Equal(t, observedAddress, probes[1].address)
	driver.handleProbe(driver.now, netip.MustParseAddrPort("127.0.0.1:3"))
	driver.handleResponse(driver.now, probes[1].challenge, 0)
	require.Nil(t, driver.destination.Load(), "the challenge was sent to another address")
}

func TestRefreshNATMappingOfIdlePath(t *testing.T) {
	driver := newPathDriver(observedAddress)
	driver.handleProbe(driver.now, observedAddress)
	require.Equal(t, 2*4, driver.advanceClock(4*natRefreshInterval))
	require.Equal(t, &observedAddress, driver.destination.Load())
	_, isSettled := driver.advanceState(driver.now, false)
	require.False(t, isSettled)
}

func TestRoundTripWithoutDatagramsFollowsTheKernel(t *testing.T) {
	path := newPathState(listedAddress, 80*time.Millisecond, time.Second)
	for _, expected := range []time.Duration{time.Millisecond, 200 * time.Millisecond} {
		path.setTCPRoundTrip(expected)
		actual, _ := path.getMeasurements()
		require.Equal(t, expected, actual)
	}
}

func TestRoundTripFollowsRouteChangeButNotOutlier(t *testing.T) {
	driver := newPathDriver(listedAddress)
	driver.setTCPRoundTrip(100 * time.Microsecond) // A local proxy ends the TCP connection.
	for _, step := range []struct{ sample, duration, expected time.Duration }{
		{300 * time.Millisecond, 3 * monitorInterval, 100 * time.Microsecond},
		{time.Millisecond, time.Minute, time.Millisecond},
		{80 * time.Millisecond, confirmationLifetime + 3*monitorInterval, 80 * time.Millisecond},
		{-time.Hour, confirmationLifetime, 100 * time.Microsecond},
	} {
		driver.isInUse, driver.roundTrip = true, step.sample
		driver.advanceClock(step.duration)
		actual, _ := driver.getMeasurements()
		require.Equal(t, step.expected, actual)
	}
}

// countPaddedProbes advances the clock by duration. respond returns the round trip of a probe, or 0 if it is lost.
func (driver *pathDriver) countPaddedProbes(duration time.Duration, respond func(candidate) time.Duration) (paddedCount int) {
	for range duration / monitorInterval {
		driver.now = driver.now.Add(monitorInterval)
		probes, _ := driver.advanceState(driver.now, true)
		for _, probe := range probes {
			if probe.isPadded {
				paddedCount++
			}
			if roundTrip := respond(probe); roundTrip > 0 {
				if probe.isPadded {
					driver.confirmPadding(probe.challenge)
				}
				driver.handleResponse(driver.now, probe.challenge, roundTrip)
			}
		}
	}
	return paddedCount
}

func TestCongestedPathGetsFewPaddedProbes(t *testing.T) {
	driver := newPathDriver(listedAddress)
	driver.paddingInterval = time.Minute
	require.Equal(t, 10, driver.countPaddedProbes(10*time.Minute, func(candidate) time.Duration {
		return time.Duration(1+driver.now.Unix()%7) * 100 * time.Millisecond
	}))
	require.NotNil(t, driver.destination.Load())
	require.LessOrEqual(t, driver.countPaddedProbes(10*time.Minute, func(candidate) time.Duration { return 0 }), 1)
}

func TestSizeLimitBlocksPathUntilItEnds(t *testing.T) {
	driver := newPathDriver(listedAddress)
	driver.paddingInterval = confirmationLifetime
	for _, isLimited := range []bool{false, true, true, false} {
		respond := func(probe candidate) time.Duration {
			if isLimited && probe.isPadded {
				return 0
			}
			return time.Millisecond
		}
		driver.countPaddedProbes(20*time.Second, respond)
		for range 3 * maxProbeInterval / monitorInterval {
			_, isBlocked := driver.getMeasurements()
			require.Equal(t, isLimited, isBlocked)
			require.Equal(t, isLimited, driver.destination.Load() == nil)
			driver.countPaddedProbes(monitorInterval, respond)
		}
	}
}
