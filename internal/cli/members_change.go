package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

type proposeFlags struct {
	joiningPaths                       []string
	leaving, reinstated                []uint
	period, maxTimeError, maxRoundTrip time.Duration
	epochLength                        uint32
	lifetime                           time.Duration
	format                             *formatFlags
	sites                              *siteFlag
}

func newProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose --node URL --genesis FILE --out FILE [--join FILE]... [--leave ID]... [--reinstate ID]...",
		Short: "Write a change of the member set for the owners to approve",
		Long: `Write a change for the node's current member set. Nothing is signed or sent. The change stays valid while
firms rotate their keys, and ends when it expires or another change takes effect.`,
		Example: "  laketon members propose --node http://127.0.0.1:7001 --genesis genesis.json --join zenith/member.json --leave 3 --out change.json",
		Args:    cobra.NoArgs,
	}
	var options proposeFlags
	nodeFlags, output, flags := addClientFlags(command), AddOutputFlag(command), command.Flags()
	outputFile := output.AddFileFlag("new `FILE` for the change")
	flags.StringArrayVar(&options.joiningPaths, "join", nil, "member.json `FILE` of a firm that joins")
	flags.UintSliceVar(&options.leaving, "leave", nil, "`ID` of a member that leaves")
	flags.UintSliceVar(&options.reinstated, "reinstate", nil, "`ID` of a member whose conviction ends")
	flags.DurationVar(&options.period, "period", 0, "new slot length")
	flags.DurationVar(&options.maxTimeError, "max-time-error", 0, "new bound on certified time")
	flags.Uint32Var(&options.epochLength, "epoch-length", 0, "new number of batches in an epoch")
	flags.DurationVar(&options.lifetime, "expires-in", 14*24*time.Hour, "time that owners have to approve and submit")
	addRoundTripFlag(command, &options.maxRoundTrip, "; raises the time bound to fit, unless --max-time-error is set")
	options.format, options.sites = addFormatFlags(command, "unchanged", "unchanged, except that an upgrade to version 3 raises it toward 3"), addSiteFlag(command)
	RequireFlags(command, "out")
	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, name := range []string{"period", "max-time-error", "epoch-length"} {
			if flag := flags.Lookup(name); flag.Changed && strings.TrimSuffix(flag.Value.String(), "s") == "0" {
				return fmt.Errorf("--%s=%s, expected a positive value", name, flag.Value)
			}
		}
		verifier, report, err := nodeFlags.fetchMemberSet(command)
		if err != nil {
			return err
		}
		change, err := options.buildChange(verifier)
		if err != nil {
			return err
		}
		description, err := describeChange(verifier, change, options.maxRoundTrip)
		if err != nil {
			return err
		}
		description += describeSharedAddresses(report, change)
		result := document.NewChange(&protocol.ApprovedChange{Change: *change})
		if err := outputFile.createFile(document.EncodeIndented(result), 0o644); err != nil {
			return err
		}
		return output.PrintResult(result, "%s\nwrote %s; it needs approvals by %d owners", description, outputFile, verifier.QuorumSize)
	}
	return command
}

func (options *proposeFlags) buildChange(verifier *protocol.Verifier) (*protocol.Change, error) {
	if options.lifetime <= 0 {
		return nil, fmt.Errorf("--expires-in=%s, expected a positive duration, such as 72h", options.lifetime)
	}
	current := verifier.MemberSet.Parameters
	parameters, err := options.buildParameters(current)
	if err != nil {
		return nil, err
	}
	change := &protocol.Change{NetworkID: verifier.NetworkID, ChangeCounter: verifier.MemberSet.ChangeCounter, ExpiryUnixMillis: time.Now().Add(options.lifetime).UnixMilli()}
	if parameters != current || len(*options.sites) > 0 {
		change.Parameters = &parameters
	}
	if change.Leaving, err = convertMemberIDs(verifier.MemberSet, "--leave", options.leaving); err != nil {
		return nil, err
	}
	if change.Reinstated, err = convertMemberIDs(verifier.MemberSet, "--reinstate", options.reinstated); err != nil {
		return nil, err
	}
	for _, path := range options.joiningPaths {
		member, err := loadDocument(path, document.ParseMember)
		if err != nil {
			return nil, err
		}
		change.Joining = append(change.Joining, protocol.Applicant{MemberRecord: member.MemberRecord, AddressRecord: member.AddressRecord})
	}
	change.Sites, err = options.buildSiteAssignments(verifier.MemberSet, change)
	return change, err
}

// buildSiteAssignments returns the sites that differ from those of the members that stay in set or join it under change.
func (options *proposeFlags) buildSiteAssignments(set *protocol.MemberSet, change *protocol.Change) (assignments []protocol.SiteAssignment, err error) {
	members := slices.DeleteFunc(slices.Clone(set.Members), func(member protocol.Member) bool { return slices.Contains(change.Leaving, member.ID) })
	for index, applicant := range change.Joining {
		members = append(members, protocol.Member{ID: set.NextMemberID + protocol.MemberID(index), MemberRecord: applicant.MemberRecord})
	}
	memberNames := make([]string, len(members))
	for index, member := range members {
		memberNames[index] = member.Name
	}
	sitesByName, err := options.sites.parseSites(change.GetFormat(), memberNames)
	for _, member := range members {
		if site, isListed := sitesByName[member.Name]; isListed && site != member.Site {
			assignments = append(assignments, protocol.SiteAssignment{Member: member.ID, Site: site})
		}
	}
	return assignments, err
}

// buildParameters leaves current unchecked unless a flag concerns it.
func (options *proposeFlags) buildParameters(current protocol.Parameters) (protocol.Parameters, error) {
	if options.period == 0 && options.maxTimeError == 0 && options.epochLength == 0 && options.maxRoundTrip == 0 && !options.format.isAnyChanged() {
		return current, nil
	}
	next := config.ParameterOptions{
		Period: cmp.Or(options.period, current.GetPeriod()), MaxRoundTrip: options.maxRoundTrip,
		EpochLength: cmp.Or(options.epochLength, current.EpochLength), SealLag: current.SealLag, Format: current.Format, MaxBatchMiB: current.MaxBatchMiB,
	}
	format := protocol.FormatV1
	if current.Format != protocol.FormatV1 || options.format.isChanged("format-version") && options.format.version != format.String() {
		format = protocol.FormatV2
		// The members stay as far apart as the current parameters state or imply.
		next.MaxRoundTrip = cmp.Or(next.MaxRoundTrip, config.ComputeSupportedRoundTrip(current))
	}
	next.MaxTimeError = cmp.Or(options.maxTimeError, max(time.Duration(current.MaxTimeErrorMillis)*time.Millisecond, config.ComputeTimeBound(format, options.maxRoundTrip)))
	// A default lead follows the period and the round trip. Any other is kept.
	if current.Format != protocol.FormatV1 && current.RoundLeadMillis != current.UpgradeFormat(current.MaxRoundTripMillis).RoundLeadMillis {
		next.RoundLead = new(current.GetRoundLead())
	}
	if current.Format >= protocol.FormatV3 && current != current.UpgradeToVersion3(current.SealLag) {
		next.MaxRoundLead = new(current.GetMaxRoundLead())
	}
	return options.format.buildParameters(next)
}

func convertMemberIDs(set *protocol.MemberSet, flagName string, values []uint) (ids []protocol.MemberID, err error) {
	for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
		if value >= uint(set.NextMemberID) || set.FindMember(protocol.MemberID(value)) == nil {
			return nil, fmt.Errorf("%s=%d, expected the id of a current member (see 'laketon members list')", flagName, value)
		}
		ids = append(ids, protocol.MemberID(value))
	}
	return ids, nil
}

// describeChange validates change against verifier's member set, and states all that it does.
func describeChange(verifier *protocol.Verifier, change *protocol.Change, maxRoundTrip time.Duration) (string, error) {
	next, err := verifier.BuildNextSet(change, nil)
	if err == nil {
		_, err = verifier.NewSuccessor(next)
	}
	if err == nil {
		err = checkChangeCanWork(verifier.MemberSet, next, change, maxRoundTrip)
	}
	if err != nil {
		return "", MarkRefusal(err)
	}
	set := verifier.MemberSet
	lines := []string{fmt.Sprintf("change %s\n  expires    %s", change.ComputeHash(), document.FormatTime(change.ExpiryUnixMillis))}
	for index, applicant := range change.Joining {
		if err := applicant.AddressRecord.Validate(); err != nil {
			return "", MarkRefusal(err)
		}
		lines = append(lines, fmt.Sprintf("  joins      %d %q at %s, owner key %x", int(set.NextMemberID)+index, applicant.Name, applicant.AddressRecord.Address, applicant.OwnerKey[:]))
	}
	for _, id := range change.Leaving {
		lines = append(lines, fmt.Sprintf("  leaves     %d %q", id, set.FindMember(id).Name))
	}
	for _, id := range change.Reinstated {
		lines = append(lines, fmt.Sprintf("  reinstates %d %q", id, set.FindMember(id).Name))
	}
	for _, assignment := range change.Sites {
		lines = append(lines, fmt.Sprintf("  locates    %d %q at site %q", assignment.Member, next.FindMember(assignment.Member).Name, assignment.Site))
	}
	if next.Parameters.Format != set.Parameters.Format {
		lines = append(lines, fmt.Sprintf(
			"  upgrades   to format version %s, permanently: clients and verifiers of earlier releases refuse all later batches", next.Parameters.Format))
	}
	if next.Parameters.SealLag != set.Parameters.SealLag {
		lines = append(lines, fmt.Sprintf("  raises     the seal lag to %d, permanently: a batch without a seal is void one slot later", next.Parameters.SealLag))
	}
	if next.Parameters.HasGateway() && !set.Parameters.HasGateway() {
		lines = append(lines, "  requires   gateways, permanently: a seal without proof of availability is refused")
	}
	return strings.Join(append(lines, "", formatValueChanges(set, next), ""), "\n"), nil
}

// checkChangeCanWork refuses what is valid in the protocol, but what no owner should sign.
func checkChangeCanWork(current, next *protocol.MemberSet, change *protocol.Change, maxRoundTrip time.Duration) error {
	if change.ExpiryUnixMillis <= time.Now().UnixMilli() {
		return fmt.Errorf("the change expired at %s by this machine's clock", document.FormatTime(change.ExpiryUnixMillis))
	}
	if change.Parameters != nil || maxRoundTrip != 0 {
		if err := config.CheckParameters(next.Parameters, maxRoundTrip); err != nil {
			return err
		}
	}
	var staying, joining []participant
	for _, member := range next.Members {
		if member.ID < current.NextMemberID {
			staying = append(staying, participant{Member: member})
		} else {
			joining = append(joining, participant{member, change.Joining[len(joining)].AddressRecord.Address})
		}
	}
	return cmp.Or(membership.CheckJoiningKeys(current, change), checkParticipants(staying, joining))
}

// describeSharedAddresses only warns, because a member could announce a joiner's address in order to block its admission.
func describeSharedAddresses(report *document.Membership, change *protocol.Change) (text string) {
	for _, applicant := range change.Joining {
		for _, held := range report.Addresses {
			if normalizeAddress(held.Address) == normalizeAddress(applicant.AddressRecord.Address) && !slices.Contains(change.Leaving, held.Member) {
				text += fmt.Sprintf("\nwarning: member %d also announces the address of %q; the change waits until that firm's own node answers there", held.Member, applicant.Name)
			}
		}
	}
	return text
}
