package metrics

import (
	"path/filepath"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
)

// scrape emits the samples of one scrape.
type scrape chan<- prometheus.Metric

// addGauge emits a sample. labelPairs alternates names and values.
func (samples scrape) addGauge(name, help string, value float64, labelPairs ...string) {
	samples.addSample(prometheus.GaugeValue, name, help, value, labelPairs)
}

func (samples scrape) addCounter(name, help string, value uint64, labelPairs ...string) {
	samples.addSample(prometheus.CounterValue, name, help, float64(value), labelPairs)
}

func (samples scrape) addSample(valueType prometheus.ValueType, name, help string, value float64, labelPairs []string) {
	labels := make(prometheus.Labels)
	for index := 0; index < len(labelPairs); index += 2 {
		labels[labelPairs[index]] = labelPairs[index+1]
	}
	samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), valueType, value)
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

// Describe implements [prometheus.Collector]. It describes nothing, because the series depend on the node's state.
func (*Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector]. It does not involve the voting loop.
func (metrics *Collector) Collect(samples chan<- prometheus.Metric) {
	metrics.collectMembers(samples)
	metrics.collectStatus(samples)
	metrics.collectConvictions(samples)
	metrics.collectEvidence(samples)
	metrics.collectStorage(samples)
	metrics.collectLinks(samples)
}

func (metrics *Collector) collectStatus(samples scrape) {
	status, verifier := metrics.Status.GetStatus(), metrics.Trust.GetLatestVerifier()
	parameters := verifier.MemberSet.Parameters
	samples.addGauge("laketon_state", "Always 1. The labels are the state and reason of /v1/status.", 1, "state", string(status.State), "reason", status.Reason)
	samples.addGauge("laketon_round", "The current round.", float64(status.Round))
	samples.addGauge("laketon_batch", "The latest certified batch.", float64(status.Batch))
	samples.addGauge("laketon_certificate_age_seconds", "Time since this node verified a new certificate, or since it started.", metrics.GetCertificateAge().Seconds())
	samples.addGauge("laketon_coordinating", "1 while this member coordinates the current round.", convertFlag(status.Coordinator == status.Member))
	samples.addGauge("laketon_standing_out", "1 while this member stands out of the leader lottery.", convertFlag(metrics.IsStandingOut()))
	samples.addGauge("laketon_members", "Members in the current set.", float64(verifier.GetMemberCount()))
	samples.addGauge("laketon_quorum_size", "Votes that a certificate needs.", float64(verifier.QuorumSize))
	samples.addGauge("laketon_fault_limit", "Members that may be faulty.", float64(protocol.ComputeFaultLimit(verifier.GetMemberCount())))
	samples.addGauge("laketon_period_seconds", "The length of a slot.", parameters.GetPeriod().Seconds())
	samples.addGauge("laketon_max_time_error_seconds", "The bound on the error of a certified time.", float64(parameters.MaxTimeErrorMillis)/1000)
	samples.addGauge("laketon_clock_offset_seconds", "How far this node's clock is ahead of its peers' median.", metrics.Status.GetSnapshot().ClockOffset.Seconds())
	samples.addGauge("laketon_second_process_reports", "Peers that have reported another process with this member's key in the last 10 minutes.", float64(metrics.countSecondProcessReports()))
}

func (metrics *Collector) collectConvictions(samples scrape) {
	convictedCount, isConvicted := 0, false
	if header := metrics.latestHeader.Load(); header != nil {
		convictedCount = header.Convicted.CountMembers()
		if verifier, err := metrics.Trust.FindVerifier(header.MemberSetHash); err == nil {
			index, isMember := verifier.MemberSet.FindIndex(metrics.Self)
			isConvicted = isMember && header.Convicted.Contains(index)
		}
	}
	samples.addGauge("laketon_convicted_members", "Members that the latest header convicts.", float64(convictedCount))
	samples.addGauge("laketon_self_convicted", "1 if the latest header convicts this member.", convertFlag(isConvicted))
}

func (metrics *Collector) collectStorage(samples scrape) {
	samples.addGauge("laketon_archive_missing_batches", "Retained batches that the archive lacks.", float64(metrics.Archive.CountMissingBatches()))
	samples.addGauge("laketon_archive_write_failing", "1 from a failed write of the archive until one succeeds.", convertFlag(metrics.IsArchiveFailing()))
	for file, timer := range map[string]*core.SyncTimer{"vote_log": metrics.VoteLogSync, "archive": metrics.ArchiveSync} {
		samples.addGauge("laketon_sync_pending_seconds", "The age of the durable write in progress, or 0.", timer.GetPendingDuration().Seconds(), "file", file)
	}
	paths := map[string]string{"data_dir": metrics.Config.DataDirectory}
	if metrics.Config.Signer == nil {
		paths["vote_log_file"] = filepath.Dir(metrics.Config.VoteLogFile)
	}
	for setting, path := range paths {
		// A file system that cannot be read reports no space.
		var fileSystem syscall.Statfs_t
		_ = syscall.Statfs(path, &fileSystem)
		samples.addGauge("laketon_disk_available_bytes", "Free space on the file system of a configured path.", float64(fileSystem.Bavail)*float64(fileSystem.Bsize), "setting", setting)
		samples.addGauge("laketon_disk_size_bytes", "The size of the file system of a configured path.", float64(fileSystem.Blocks)*float64(fileSystem.Bsize), "setting", setting)
	}
}

func (metrics *Collector) collectMembers(samples scrape) {
	health := metrics.SurveyMembers()
	margin := health.VoterCount - metrics.Trust.GetLatestVerifier().QuorumSize
	samples.addGauge("laketon_quorum_margin", "Members with a recent verified vote that still report that they can vote, this one included, minus the quorum size.", float64(margin))
	const help = "Members that report an archive with every batch."
	samples.addGauge("laketon_archive_members", help, float64(health.CompleteHistoryCount), "history", "complete")
}

func (metrics *Collector) collectLinks(samples scrape) {
	statistics := metrics.Links.Network.GetStatistics()
	samples.addGauge("laketon_linked_peers", "Peers with a link.", float64(statistics.LinkedPeerCount))
	samples.addGauge("laketon_datagram_peers", "Linked peers with which datagrams pass in both directions.", float64(statistics.DatagramPeerCount))
	samples.addGauge("laketon_datagram_blocked_peers", "Linked peers that support datagrams and answer none.", float64(statistics.DatagramBlockedPeerCount))
	samples.addCounter("laketon_peer_sent_datagrams_total", "Frames sent as datagrams.", statistics.DatagramsSent)
	samples.addCounter("laketon_peer_received_datagrams_total", "Frames received as datagrams.", statistics.DatagramsReceived)
	samples.addCounter("laketon_peer_rejected_datagrams_total", "Datagrams that were unauthentic, replayed or over budget.", statistics.DatagramsRejected)
	samples.addCounter("laketon_peer_sent_bytes_total", "Payload bytes sent to peers.", statistics.BytesSent)
	samples.addCounter("laketon_peer_received_bytes_total", "Payload bytes received from peers.", statistics.BytesReceived)
	samples.addCounter("laketon_peer_dropped_frames_total", "Frames dropped because a peer was down or its queue was full.", statistics.FramesDropped)
	samples.addCounter("laketon_peer_refused_handshakes_total", "Inbound connections that did not authenticate.", statistics.HandshakesRefused)
	samples.addCounter("laketon_peer_throttled_reads_total", "Pauses imposed on peers that exceeded their receive budget.", statistics.ReadsThrottled)
}

func (metrics *Collector) collectEvidence(samples scrape) {
	statistics := metrics.Evidence.GetStatistics()
	samples.addGauge("laketon_accused_members", "Members against which this node holds a proof.", float64(statistics.AccusedCount))
	samples.addGauge("laketon_self_accused", "1 if this node holds a proof against its own member.", convertFlag(statistics.IsSelfAccused))
	samples.addGauge("laketon_evidence_statements", "Entries of the evidence table: signed statements that may become half of a proof.", float64(statistics.RecordCount))
	samples.addGauge("laketon_evidence_table_bytes", "Bytes in use in the evidence table.", float64(statistics.UsedSize))
	samples.addGauge("laketon_evidence_table_limit_bytes", "Bytes that evidence_max_bytes allows the evidence table to use.", float64(statistics.LimitSize))
	samples.addCounter("laketon_evidence_early_evictions_total", "Entries under a day old that a full quota has displaced.", uint64(statistics.EarlyEvictionCount))
	samples.addCounter("laketon_evidence_table_resets_total", "Damaged evidence tables that were rebuilt from their intact entries.", uint64(statistics.DamageCount))
	samples.addCounter("laketon_evidence_checks_total", "Signature checks for evidence.", uint64(statistics.CheckCount))
	samples.addCounter("laketon_evidence_sent_frames_total", "Frames sent on the evidence lane.", uint64(statistics.FrameCount))
	samples.addCounter("laketon_evidence_sent_bytes_total", "Bytes sent on the evidence lane.", uint64(statistics.ByteCount))
}
