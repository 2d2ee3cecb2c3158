package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

type genesisResult struct {
	File        string              `json:"file"`
	Fingerprint protocol.Hash       `json:"fingerprint"`
	MemberCount int                 `json:"member_count"`
	QuorumSize  int                 `json:"quorum_size"`
	StartTime   string              `json:"start_time"`
	Parameters  protocol.Parameters `json:"parameters"`
}

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "genesis --out FILE [--start-time TIME] MEMBER.json...",
		Short: "Build a network's genesis from its members' files",
		Long: `Genesis validates the members and parameters, writes the genesis, and prints them with its fingerprint.
The start time defaults to the present millisecond, so each run founds another network. The same members,
parameters and --start-time give the same bytes in any order and on any machine, so every other firm
builds its own copy with the printed --start-time and compares fingerprints. Never reuse the start time
of a rehearsal. It never replaces a different file.`,
		Example: "  laketon genesis --out acme/genesis.json members/*.json",
		Args: func(_ *cobra.Command, memberFiles []string) error {
			if count := len(memberFiles); count < protocol.MinMemberCount || count > protocol.MaxMemberCount {
				return fmt.Errorf("memberFileCount=%d, expected %d to %d: pass every firm's member.json", count, protocol.MinMemberCount, protocol.MaxMemberCount)
			}
			return nil
		},
	}
	output := AddOutputFlag(command)
	outputFile := output.AddFileFlag("genesis `file` to write")
	startTime := command.Flags().String("start-time", "", "RFC 3339 `time`, with a zone, at which the first slot starts (default: now)")
	parameterValues := addParameterFlags(command)
	sites := addSiteFlag(command)
	RequireFlags(command, "out")
	command.RunE = func(_ *cobra.Command, memberFiles []string) error {
		startTimeUnixMillis, err := parseStartTime(*startTime)
		if err != nil {
			return err
		}
		parameters, err := parameterValues.buildParameters()
		if err != nil {
			return err
		}
		members, err := loadMembers(memberFiles)
		if err != nil {
			return err
		}
		memberNames := make([]string, len(members))
		for index, member := range members {
			memberNames[index] = member.Name
		}
		sitesByName, err := sites.parseSites(parameters.Format, memberNames)
		if err != nil {
			return err
		}
		genesis := document.NewGenesisWithSites(startTimeUnixMillis, parameters, members, sitesByName)
		trust, err := genesis.NewTrustStore()
		if err != nil {
			return MarkRefusal(err)
		}
		participants := make([]participant, len(genesis.Members))
		for index, address := range genesis.ListAddresses() {
			participants[index] = participant{trust.GetGenesis().MemberSet.Members[index], address.Address}
		}
		if err := checkParticipants(nil, participants); err != nil {
			return MarkRefusal(err)
		}
		if err := outputFile.WriteContent(writeGenesisFile, document.EncodeIndented(genesis)); err != nil {
			return err
		}
		result := genesisResult{outputFile.Path, genesis.NetworkID, len(members), protocol.ComputeQuorumSize(len(members)), document.FormatTime(startTimeUnixMillis), parameters}
		return output.PrintResult(result, "genesis of %d members, with a quorum of %d, starting at %s\n\n%s\n\n%s\n\nevery firm builds this genesis with --start-time %[3]s\nfingerprint %[6]s",
			result.MemberCount, result.QuorumSize, result.StartTime, formatParticipants(participants), formatValues(&trust.GetGenesis().MemberSet), result.Fingerprint)
	}
	return command
}

func parseStartTime(text string) (int64, error) {
	if text == "" {
		return time.Now().UnixMilli(), nil
	}
	timeUnixMillis, err := document.ParseTime(text)
	if err != nil || timeUnixMillis < 0 {
		return 0, fmt.Errorf("--start-time=%q, expected an RFC 3339 time with a zone, from 1970 on, such as 2027-01-04T09:00:00Z", text)
	}
	return timeUnixMillis, nil
}

func loadMembers(paths []string) ([]*document.Member, error) {
	members := make([]*document.Member, len(paths))
	for index, path := range paths {
		var err error
		if members[index], err = loadDocument(path, document.ParseMember); err != nil {
			return nil, err
		}
	}
	return members, nil
}

// writeGenesisFile creates the file at path, unless it already holds content.
func writeGenesisFile(path string, content []byte) error {
	err := atomicfile.CreateFile(path, content, 0o644)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if existing, err := config.ReadDocumentFile(path); err != nil || bytes.Equal(existing, content) {
		return err
	}
	return fmt.Errorf("%s already exists with other content: pass its --start-time, --format-version and parameters to check it, or choose another --out", path)
}
