package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
)

// parameterFlags are the flags that genesis and devnet share.
type parameterFlags struct {
	options config.ParameterOptions
	format  *formatFlags
}

func addParameterFlags(command *cobra.Command) *parameterFlags {
	values, defaults, flags := new(parameterFlags), protocol.GetDefaultParameters(), command.Flags()
	values.format = addFormatFlags(command, protocol.DefaultFormat.String(), "2, or 3 in format version 3")
	options := &values.options
	options.Format = protocol.DefaultFormat
	flags.DurationVar(&options.Period, "period", defaults.GetPeriod(), "length of a slot, which has at most one batch")
	flags.DurationVar(&options.MaxTimeError, "max-time-error", 0, "bound on the error of a certified time (default: half the period)")
	flags.Uint32Var(&options.EpochLength, "epoch-length", defaults.EpochLength, "`number` of batches with one seed and coordinator order")
	addRoundTripFlag(command, &options.MaxRoundTrip, "; sizes the defaults of --max-time-error and --round-lead (default: 80ms, or less to fit them)")
	return values
}

func (values *parameterFlags) buildParameters() (protocol.Parameters, error) {
	return values.format.buildParameters(values.options)
}

func addRoundTripFlag(command *cobra.Command, value *time.Duration, effect string) {
	command.Flags().DurationVar(value, "max-round-trip", 0, "longest round trip between two members, which the parameters must support"+effect)
}

// formatFlags select the format version, and the parameters that depend on it.
type formatFlags struct {
	isChanged            func(flagName string) bool
	version              string
	roundLead            time.Duration
	maxRoundLead         time.Duration
	maxBatchMiB, sealLag uint32
}

func addFormatFlags(command *cobra.Command, defaultVersion, defaultSealLag string) *formatFlags {
	flags := command.Flags()
	values := &formatFlags{isChanged: flags.Changed}
	flags.StringVar(&values.version, "format-version", "",
		"`version` of the signed formats, 1 to 3; clients of earlier releases read only up to 1 or 2 (default: "+defaultVersion+")")
	flags.Uint32Var(&values.sealLag, "seal-lag", 0,
		"`number` of batches from a batch to the header that can void it; a change in format version 3 can raise it by 1 (default: "+defaultSealLag+")")
	flags.DurationVar(&values.maxRoundLead, "max-round-lead", 0,
		"limit to which a slow network raises the round lead, in format version 3 (default: 500ms more, and at most 1.8 periods)")
	flags.DurationVar(&values.roundLead, "round-lead", 0, "how long before its slot a batch is prepared, or 0 to start at the slot (default: sized for --max-round-trip)")
	flags.Uint32Var(&values.maxBatchMiB, "max-batch-mib", 0, "`size` limit of a gateway batch, up to 64; once it is above 0, only gateways can seal, permanently")
	return values
}

func (values *formatFlags) isAnyChanged() bool {
	return slices.ContainsFunc([]string{"format-version", "seal-lag", "round-lead", "max-round-lead", "max-batch-mib"}, values.isChanged)
}

// buildParameters overrides options with the flags that were passed. options.SealLag is 0 for a new network.
func (values *formatFlags) buildParameters(options config.ParameterOptions) (parameters protocol.Parameters, err error) {
	previousFormat := options.Format
	if values.isChanged("format-version") {
		if options.Format, err = protocol.ParseFormat(values.version); err != nil {
			return parameters, fmt.Errorf("--format-%w", err)
		}
	}
	switch defaultLag := options.Format.GetDefaultSealLag(); {
	case values.isChanged("seal-lag"):
		options.SealLag = values.sealLag
	case options.SealLag == 0:
		options.SealLag = defaultLag
	case previousFormat < protocol.FormatV3 && options.Format >= protocol.FormatV3 && options.SealLag < defaultLag:
		options.SealLag++
	}
	if values.isChanged("max-round-lead") {
		if options.Format < protocol.FormatV3 {
			return parameters, fmt.Errorf("--max-round-lead=%s with format version %s, expected --format-version 3", values.maxRoundLead, options.Format)
		}
		options.MaxRoundLead = &values.maxRoundLead
	}
	if values.isChanged("round-lead") {
		options.RoundLead = &values.roundLead
	}
	if values.isChanged("max-batch-mib") {
		options.MaxBatchMiB = values.maxBatchMiB
	}
	if options.Format == protocol.FormatV1 && (values.roundLead != 0 || options.MaxBatchMiB != 0) {
		return parameters, fmt.Errorf("--round-lead=%s --max-batch-mib=%d, expected 0 for both, or --format-version 2", values.roundLead, options.MaxBatchMiB)
	}
	return options.BuildParameters()
}

// siteFlag holds values of the form NAME=SITE.
type siteFlag []string

func addSiteFlag(command *cobra.Command) *siteFlag {
	return (*siteFlag)(command.Flags().StringArray("site", nil, "`NAME=SITE` gives that member a label that it shares with the members near it, such as london"))
}

// parseSites returns the site of each member name that the flag lists, which must be one of memberNames.
func (values siteFlag) parseSites(format protocol.Format, memberNames []string) (map[string]string, error) {
	sitesByName := make(map[string]string)
	for _, value := range values {
		separatorIndex := strings.LastIndexByte(value, '=')
		name, site := value[:max(separatorIndex, 0)], value[separatorIndex+1:]
		var err error
		if _, isRepeated := sitesByName[name]; isRepeated || !slices.Contains(memberNames, name) {
			err = fmt.Errorf("name=%q, expected NAME=SITE with a member's name, once for each member", name)
		} else if format == protocol.FormatV1 {
			err = fmt.Errorf("version=%s, expected --format-version 2", format)
		}
		if err = cmp.Or(err, protocol.ValidateSite(site)); err != nil {
			return nil, fmt.Errorf("--site=%q: %w", value, err)
		}
		sitesByName[name] = site
	}
	return sitesByName, nil
}
