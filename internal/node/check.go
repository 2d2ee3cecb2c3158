package node

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/node/observing"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/storage/handoverlog"
)

const (
	minAvailableByteCount  = 1 << 30
	minCertificateLifetime = 14 * 24 * time.Hour
)

// Verdict is the outcome of one check.
type Verdict string

// The verdicts. A node starts despite a warning.
const (
	VerdictOK      Verdict = "ok"
	VerdictWarning Verdict = "warning"
	VerdictFailed  Verdict = "failed"
)

// CheckResult is one finding of [CheckSetup].
type CheckResult struct {
	Subject string  `json:"subject"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
}

// warningError is the result of a check with VerdictWarning.
type warningError struct{ error }

func newWarning(format string, arguments ...any) error {
	return warningError{fmt.Errorf(format, arguments...)}
}

// selectWorstError returns the first failure in errs, or else the first warning.
func selectWorstError(errs ...error) error {
	for _, err := range errs {
		if err != nil && !errors.As(err, new(warningError)) {
			return err
		}
	}
	return cmp.Or(errs...)
}

// setupChecker runs the steps of a start that write nothing.
type setupChecker struct {
	*node
	results []CheckResult
	// latestTime is the certified time of the latest stored batch, or zero.
	latestTime time.Time
	// listenAddresses holds the checked addresses by their setting.
	listenAddresses map[string]*net.TCPAddr
}

// runCheck reports whether check did not fail.
func (c *setupChecker) runCheck(subject string, check func() (detail string, err error)) bool {
	detail, err := check()
	result := CheckResult{subject, VerdictOK, detail}
	if errors.As(err, new(warningError)) {
		result.Verdict, result.Detail = VerdictWarning, err.Error()
	} else if err != nil {
		result.Verdict, result.Detail = VerdictFailed, err.Error()
	}
	c.results = append(c.results, result)
	return result.Verdict != VerdictFailed
}

// CheckSetup examines what [Run] would use. It writes no file and contacts nobody, so the node may be running.
func CheckSetup(configuration *config.Config) []CheckResult {
	c := checkMemberFiles(configuration)
	c.runCheck("credentials", c.checkCredentials)
	if configuration.Signer != nil {
		c.checkChannel(configuration.Signer.Channel)
	}
	c.checkListenAddress("peer_listen_address", configuration.PeerListenAddress)
	c.checkListenAddress("api_listen_address", configuration.APIListenAddress)
	c.checkListenAddress("privileged_listen_address", configuration.PrivilegedListenAddress)
	c.checkListenAddress("metrics_listen_address", configuration.MetricsListenAddress)
	if c.trust != nil {
		c.runCheck("limits", c.checkLimits)
	}
	return c.results
}

// CheckSignerSetup is [CheckSetup] for a signer.
func CheckSignerSetup(configuration *config.SignerConfig) []CheckResult {
	c := checkMemberFiles(&config.Config{
		GenesisFile: configuration.GenesisFile, DataDirectory: configuration.DataDirectory, KeyFile: configuration.KeyFile,
		VoteLogFile: configuration.VoteLogFile, Unlocker: configuration.Unlocker, IsJoining: true,
	})
	c.checkChannel(configuration.Channel)
	c.checkListenAddress("listen_address", configuration.ListenAddress)
	return c.results
}

func checkMemberFiles(configuration *config.Config) *setupChecker {
	c := &setupChecker{node: newNode(configuration, Environment{}), listenAddresses: map[string]*net.TCPAddr{}}
	if c.runCheck("genesis", c.checkGenesis) {
		if configuration.Signer == nil && c.runCheck("keys", c.checkKeys) {
			if c.identity.GetOnlineKeys() != nil {
				c.runCheck("vote log", c.checkVoteLog)
			} else if err := signer.CheckLogNetwork(c.getVerifier().NetworkID, configuration.GetVoteLogPaths()); err != nil {
				c.results = append(c.results, CheckResult{"vote log", VerdictFailed, err.Error()})
			}
		}
		c.runCheck("history", c.checkHistory)
		c.runCheck("clock", c.checkClock)
	}
	c.runCheck("data_dir", func() (string, error) { return checkDataDirectory(configuration.DataDirectory) })
	// A node with a remote signer keeps member.set and the copy of its proofs in that directory.
	c.runCheck("vote_log_file", func() (string, error) { return checkDirectory(filepath.Dir(configuration.VoteLogFile), false) })
	return c
}

func (c *setupChecker) checkGenesis() (string, error) {
	genesis, trust, err := config.LoadTrustStore(c.config.GenesisFile)
	if err != nil {
		return "", err
	}
	handovers, err := handoverlog.Open(c.config.DataDirectory, trust)
	if err != nil {
		return "", err
	}
	minSetNumber, err := handovers.LoadSetNumber(filepath.Dir(c.config.VoteLogFile))
	if err != nil {
		return "", err
	}
	c.trust, c.identity = trust, members.NewIdentity(c.config, trust)
	setNumber := c.getVerifier().MemberSet.Number
	detail := fmt.Sprintf("fingerprint %s; member set %d has %d members", genesis.NetworkID, setNumber, c.getVerifier().GetMemberCount())
	if err := handovers.SetNumberReadError; err != nil {
		return "", newWarning("%s; %v, so the stored handovers count instead", detail, err)
	}
	if setNumber < minSetNumber {
		return "", newWarning("%s; %s names member set %d, so the member votes only once it has fetched that handover", detail, handoverlog.SetNumberFileName, minSetNumber)
	}
	return detail, nil
}

func (c *setupChecker) checkKeys() (string, error) {
	err := c.identity.FindMember()
	if errors.Is(err, members.ErrNotMember) && c.identity.MayAwaitAdmission() {
		return "", cmp.Or(c.checkApplicantKeys(), newWarning("no known member set has the keys in %s, so the node waits until one does", c.config.KeyFile))
	} else if err != nil {
		return "", err
	}
	if set := c.getVerifier().MemberSet; c.identity.FindMemberKeys(set) == nil {
		if member := set.FindMember(c.identity.ID); member != nil && c.identity.FindKeys(member.IdentityKey) != nil {
			return "", fmt.Errorf("%s is damaged: vote_seed or ticket_seed of key_sequence=%d does not give the key in member set %d; restore the file or rotate the keys", c.config.KeyFile, member.KeySequence, set.Number)
		}
		return "", newWarning("member set %d has none of the keys in %s: member %d has left or rotated its keys", set.Number, c.config.KeyFile, c.identity.ID)
	}
	return fmt.Sprintf("member %d", c.identity.ID), nil
}

func (c *setupChecker) checkVoteLog() (string, error) {
	const consequence = "so the node votes only once a quorum of other members does"
	var copies [2]signer.File
	paths := c.config.GetVoteLogPaths()
	if err := cmp.Or(signer.CheckLogKind(paths[0]), signer.CheckLogKind(paths[1])); err != nil {
		return "", err
	}
	for index, path := range paths {
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) < signer.LogFileSize {
			return "", newWarning("%s is missing or truncated, %s", path, consequence)
		} else if err = cmp.Or(err, checkWritable(path)); err != nil {
			return "", err
		}
		copies[index] = signer.MemoryFile(content)
	}
	log, err := signer.Open(c.getVerifier().NetworkID, nil, copies, signer.Options{OwnerKey: c.identity.OwnerKey})
	if err != nil {
		return "", signer.DescribeLogError(err, paths)
	}
	if log.IsLost() {
		return "", newWarning("unless the node is writing it, the log is damaged, %s", consequence)
	}
	return "it is complete, and belongs to this member and network", nil
}

func (c *setupChecker) checkHistory() (string, error) {
	detail, err := c.checkArchive()
	return detail, selectWorstError(c.checkForkAndDispute(), err)
}

func (c *setupChecker) checkForkAndDispute() error {
	// LoadFindings takes any error of the fork's file as a sign that it exists.
	directory := filepath.Join(c.config.DataDirectory, evidencelog.DirectoryName)
	if err := unix.Access(directory, unix.X_OK); errors.Is(err, fs.ErrPermission) {
		return newWarning("%s is not readable: %w", directory, err)
	}
	if findings, err := evidencelog.LoadFindings(nil, c.config.DataDirectory); err != nil {
		return warningError{err}
	} else if findings.Fork != nil {
		return errors.New("the node has recorded a fork, and stays halted")
	}
	// Only a running node can resolve a dispute, so this is no failure.
	if members.HasStoredDispute(c.config.DataDirectory) {
		return newWarning("the handovers are disputed, so the node serves no certificates until the members confirm them; compare member.set with other members'")
	}
	return nil
}

func (c *setupChecker) checkArchive() (string, error) {
	directory := filepath.Join(c.config.DataDirectory, archive.DirectoryName)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return "no archive yet", nil
	}
	stored, err := archive.Open(directory, archive.Options{NetworkID: c.getVerifier().NetworkID, ReadOnly: true, RetainedBatchCount: c.config.RetainedBatchCount})
	if err != nil {
		return "", err
	}
	defer func() { _ = stored.Close() }()
	if latest, err := stored.ReadCertificate(stored.GetLatestBatch()); err == nil {
		c.latestTime = time.UnixMilli(latest.Header.TimeUnixMillis)
	}
	overflow, err := c.readOverflowLog()
	if err != nil {
		return "", err
	}
	if count := len(overflow.Certificates); count > 0 {
		return "", newWarning("a full, slow or failing disk left %d batches in the overflow log, up to batch %d; run the node with a working disk and free space to archive them", count, overflow.Certificates[count-1].Header.Batch)
	}
	if count := stored.CountMissingBatches(); count > 0 {
		return "", newWarning("the archive lacks %d batches, which the node requests from its peers", count)
	}
	return fmt.Sprintf("the latest stored batch is %d", stored.GetLatestBatch()), nil
}

func (c *setupChecker) checkClock() (string, error) {
	maxError := time.Duration(c.getVerifier().MemberSet.Parameters.MaxTimeErrorMillis) * time.Millisecond
	if lead := time.Until(c.latestTime); lead > 2*maxError {
		return "", fmt.Errorf("the clock is %s behind the latest stored batch, expected at most %s", lead.Round(time.Millisecond), 2*maxError)
	}
	return checkClockSynchronization()
}

func checkWritable(path string) error {
	if err := unix.Access(path, unix.W_OK); err != nil {
		return fmt.Errorf("%s is not writable: %w", path, err)
	}
	return nil
}

// checkDataDirectory also examines what operators copy into directory from a backup or another node, often as root.
func checkDataDirectory(directory string) (string, error) {
	for _, name := range []string{handoverlog.FileName, archive.DirectoryName, members.ApprovedChangesDirectoryName, observing.DirectoryName, evidencelog.DirectoryName} {
		if err := checkWritable(filepath.Join(directory, name)); errors.Is(err, fs.ErrPermission) {
			return "", fmt.Errorf("%w; give %s to the node's user with chown -R", err, directory)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	detail, err := checkDirectory(directory, true)
	return detail, selectWorstError(checkApprovedChanges(directory), err)
}

func checkApprovedChanges(directory string) error {
	approvedPath := filepath.Join(directory, members.ApprovedChangesDirectoryName)
	names, _ := fs.Glob(os.DirFS(approvedPath), "*.json") // The pattern is valid.
	for _, name := range names {
		if err := unix.Access(filepath.Join(approvedPath, name), unix.R_OK); errors.Is(err, fs.ErrPermission) {
			return newWarning("%s in %s is not readable, so its approvals count as lost; give %s to the node's user with chown -R", name, approvedPath, directory)
		}
	}
	return nil
}

func checkDirectory(directory string, isCreatedAtStart bool) (string, error) {
	err := checkWritable(directory + "/.")
	if errors.Is(err, fs.ErrNotExist) && isCreatedAtStart {
		return checkDirectory(filepath.Dir(directory), true)
	}
	var usage unix.Statfs_t
	if err = cmp.Or(err, unix.Statfs(directory, &usage)); err != nil {
		return "", err
	}
	availableByteCount := usage.Bavail * uint64(usage.Bsize)
	if availableByteCount < minAvailableByteCount {
		return "", newWarning("%s has %d MiB available, expected at least %d", directory, availableByteCount>>20, minAvailableByteCount>>20)
	}
	return fmt.Sprintf("%s is writable, with %d GiB available", directory, availableByteCount>>30), nil
}

func (c *setupChecker) checkCredentials() (string, error) {
	if err := c.credentials.loadFiles(); err != nil || c.config.APICertificateFile == "" {
		return "the API uses plain HTTP", err
	}
	return checkExpiry(c.credentials.certificate.Load())
}

func (c *setupChecker) checkChannel(channel config.Channel) {
	c.runCheck("signer channel", func() (string, error) {
		certificate, err := channel.CheckCertificates()
		if errors.Is(err, config.ErrPeerHostUnknown) {
			return "", newWarning("%s", err)
		} else if err != nil {
			return "", err
		}
		return checkExpiry(certificate)
	})
}

func checkExpiry(certificate *tls.Certificate) (string, error) {
	detail := "the TLS certificate's validity ends at " + certificate.Leaf.NotAfter.Format(time.RFC3339)
	switch lifetime := time.Until(certificate.Leaf.NotAfter); {
	case lifetime < 0:
		return "", errors.New(detail)
	case lifetime < minCertificateLifetime:
		return "", newWarning("%s", detail)
	}
	return detail, nil
}

// addListenAddress refuses an address that overlaps that of an earlier setting. A wildcard covers both IP versions.
func (c *setupChecker) addListenAddress(setting, address string) error {
	added, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || added.Port == 0 {
		return err
	}
	isWildcard := func(ip net.IP) bool { return ip == nil || ip.IsUnspecified() }
	for otherSetting, other := range c.listenAddresses {
		if other.Port == added.Port && (other.IP.Equal(added.IP) && other.Zone == added.Zone || isWildcard(other.IP) || isWildcard(added.IP)) {
			return fmt.Errorf("%s overlaps %s=%s, expected a port of its own", address, otherSetting, other)
		}
	}
	c.listenAddresses[setting] = added
	return nil
}

func (c *setupChecker) checkListenAddress(setting, address string) {
	if address == "" {
		return
	}
	c.runCheck(setting, func() (string, error) {
		if err := c.addListenAddress(setting, address); err != nil {
			return "", err
		}
		listener, err := net.Listen("tcp", address)
		if errors.Is(err, unix.EADDRINUSE) {
			return "", newWarning("%s is in use, which is expected only while this configuration runs", address)
		} else if err != nil {
			return "", err
		}
		return address + " is free", listener.Close()
	})
}

func (c *setupChecker) checkLimits() (string, error) {
	fileLimit := descriptors.ReadLimit()
	budget, err := descriptors.ComputeBudget(fileLimit, c.getVerifier().GetMemberCount())
	return fmt.Sprintf("the open file limit of %d admits %d API connections", fileLimit, budget.ClientCount), err
}

// checkApplicantKeys compares the newest keys with the member file, if that lists them.
func (c *setupChecker) checkApplicantKeys() error {
	if err := c.identity.GetNewestKeys().CheckApplicant(nil, false); !errors.Is(err, config.ErrApplicantUnknown) {
		return err
	}
	return nil
}
