package observation_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observation"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// buildHour returns the records of the first observerCount members, stamped stampDelay after the hour with the given index.
func buildHour(network *testnet.Network, hourIndex, observerCount int, stampDelay time.Duration, buildRow func(observer, member int) observation.Row) []*observation.Record {
	records := signHour(network, hourIndex, observerCount, buildRow)
	stampRecords(network, records, stampDelay)
	return records
}

func signHour(network *testnet.Network, hourIndex, observerCount int, buildRow func(observer, member int) observation.Row) []*observation.Record {
	verifier := network.Verifier
	interval := observation.Interval{StartUnixMillis: verifier.StartTimeUnixMillis + int64(hourIndex)*3_600_000, DurationMillis: 3_600_000}
	records := make([]*observation.Record, observerCount)
	for observer := range records {
		rows := make([]observation.Row, verifier.GetMemberCount())
		for member := range rows {
			rows[member] = buildRow(observer, member)
		}
		record := &observation.Record{Observation: observation.Observation{
			Interval: interval, Observer: protocol.MemberID(observer), MemberSetHash: verifier.MemberSetHash,
			Releases: []observation.Release{"v1", "v2", "v3"}, Cells: observation.EncodeRows(rows),
		}}
		hash := record.Observation.ComputeHash()
		record.Signature = network.Keys[observer].SignIdentity(protocol.BuildUploadMessage(verifier.NetworkID, hash))
		record.Receipt.Leaf = observation.BuildLeaf(hash, record.Signature)
		records[observer] = record
	}
	return records
}

// stampRecords gives records one header, whose time is stampDelay after the interval of the first.
func stampRecords(network *testnet.Network, records []*observation.Record, stampDelay time.Duration) {
	interval, leafHashes := records[0].Observation.Interval, make([]protocol.Hash, len(records))
	for index, record := range records {
		leafHashes[index] = record.Receipt.Leaf.ComputeHash()
	}
	tree := protocol.NewTree(leafHashes)
	stampsTree := protocol.NewStampsTree([]protocol.Hash{tree.GetRoot()})
	certificate := network.BuildChain(1, func(header *protocol.Header) {
		header.StampsRoot, header.TimeUnixMillis = stampsTree.GetRoot(), interval.GetEnd().Add(stampDelay).UnixMilli()
	})[0]
	for index, record := range records {
		record.Receipt.Paths, record.Receipt.Certificate = protocol.PathChain{tree.BuildPath(index), stampsTree.BuildPath(0)}, *certificate
	}
}

func encodeRecords(records []*observation.Record) (content []byte) {
	for _, record := range records {
		content = observation.Framing.AppendRecord(content, codec.Encode(record))
	}
	return content
}

var maxTime = time.Unix(1<<40, 0)

func buildReport(t *testing.T, network *testnet.Network, records []*observation.Record) *observation.Report {
	var collection observation.Collection
	require.NoError(t, collection.AddFile(bytes.NewReader(encodeRecords(records)), time.Time{}, maxTime))
	report, err := collection.BuildReport(t.Context(), network.Trust)
	require.NoError(t, err)
	return report
}

func buildHonestRow(observer, member int) observation.Row {
	noise := int32(rand.NewPCG(uint64(observer), uint64(member)).Uint64() % 11)
	return observation.Row{9900 + 10*noise, 9000 + 10*noise, noise - 5, 40 + noise, 0, 2}
}

func TestByzantineObserversMoveNoCellOutsideHonestRange(t *testing.T) {
	network := testnet.New(300, 1, protocol.GetDefaultParameters())
	records := buildHour(network, 0, 199, 0, func(observer, member int) observation.Row {
		row := buildHonestRow(observer, member)
		if observer < 99 {
			return [2]observation.Row{{0, 0, -1e9, 0, 1, 1}, {10000, 10000, 1e9, 1e9, 1, 1}}[member%2]
		} else if observer == 198 && member == 0 {
			row[observation.ColumnWaitMillis] = observation.Unknown
		}
		return row
	})
	report := buildReport(t, network, records)
	require.Equal(t, "unknown", report.Members[0].WaitMillis.String())
	require.Equal(t, map[observation.Release]int{"v1": 300, "v3": 300}, report.ReadyCounts)
	for _, member := range report.Members[1:] {
		for limits, cell := range map[[2]float64]observation.Cell{{99, 100}: member.LinkedPercent, {90, 91}: member.VotesPercent, {-5, 5}: member.ClockOffsetMillis, {40, 50}: member.WaitMillis} {
			actual, err := strconv.ParseFloat(cell.String(), 64)
			require.NoError(t, err)
			require.True(t, limits[0] <= actual && actual <= limits[1], "member=%d actual=%f limits=%v", member.ID, actual, limits)
		}
	}
	report = buildReport(t, network, slices.Concat(records[:198], records[:198], buildHour(network, 0, 99, time.Minute, buildHonestRow)))
	require.Equal(t, []int{0, 1}, []int{report.IntervalCount, report.UnknownIntervalCount}, "copies and second observations must not count")
	require.Zero(t, buildReport(t, network, records[:99]).UnknownIntervalCount, "faulty members alone must add no interval")
}

func TestInvalidRecordDoesNotCount(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	for name, corruptRecord := range map[string]func(*observation.Record){
		"observer": func(record *observation.Record) { record.Observation.Observer = 3 },
		"cell":     func(record *observation.Record) { record.Observation.Cells[0] ^= 2 },
		"header":   func(record *observation.Record) { record.Receipt.Certificate.Header.TimeUnixMillis++ },
		"path":     func(record *observation.Record) { record.Receipt.Paths = record.Receipt.Paths[1:] },
		"early":    func(record *observation.Record) { *record = *buildHour(network, 0, 3, -time.Second, buildHonestRow)[2] },
		"late":     func(record *observation.Record) { *record = *buildHour(network, 0, 3, 25*time.Hour, buildHonestRow)[2] },
		"range": func(record *observation.Record) {
			*record = *buildHour(network, 0, 3, 0, func(int, int) observation.Row { return observation.Row{observation.ColumnRelease: 3} })[2]
		},
		"signer": func(record *observation.Record) {
			forger := testnet.New(4, 1, protocol.GetDefaultParameters())
			forger.Keys[3] = forger.Keys[0]
			*record = *buildHour(forger, 0, 4, 0, buildHonestRow)[3]
		},
	} {
		records := buildHour(network, 0, 3, 0, buildHonestRow)
		require.Equal(t, 1, buildReport(t, network, records).IntervalCount)
		corruptRecord(records[2])
		report := buildReport(t, network, records)
		require.Equal(t, []int{0, 1}, []int{report.IntervalCount, report.InvalidRecordCount}, name)
	}
}

func TestCSVAveragesHoursAndKeepsNamesAsText(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	report := buildReport(t, network, slices.Concat(
		buildHour(network, 1, 3, 0, func(int, int) observation.Row {
			return observation.Row{5000, observation.Unknown, -3, observation.Unknown, 1, 2}
		}),
		buildHour(network, 0, 3, 0, func(int, int) observation.Row { return observation.Row{10000, 9950, -2, observation.Unknown, 0, 1} })))
	report.Members[0].Name = `=1+1,"x"`
	var actual strings.Builder
	require.NoError(t, report.WriteCSV(&actual))
	require.Contains(t, actual.String(), "\n"+`0,"'=1+1,""x""",75,99.5,-2.5,unknown,v2,v3,2,2`+"\n")
}

func FuzzBuildReport(f *testing.F) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	f.Add(encodeRecords(buildHour(network, 0, 2, 0, buildHonestRow)))
	f.Fuzz(func(t *testing.T, content []byte) {
		var collection observation.Collection
		_ = collection.AddFile(bytes.NewReader(content), time.Time{}, maxTime)
		report, err := collection.BuildReport(t.Context(), network.Trust)
		require.NoError(t, err)
		require.Zero(t, report.IntervalCount)
	})
}

func TestRecordsOfOnlyAnIntervalAreNotIndexed(t *testing.T) {
	content := observation.Framing.AppendRecord(nil, codec.Encode(&observation.Interval{StartUnixMillis: 1}))
	err := new(observation.Collection).AddFile(bytes.NewReader(content), time.UnixMilli(0), time.UnixMilli(2))
	require.ErrorContains(t, err, "byteCount=13, expected at least")
}
